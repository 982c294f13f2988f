package node

import "testing"

func TestReadsGoWrongWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"a snapshot keeps what a commit overwrites", "b.preserve(c, d.Patch, true)", "", "TestReadsRunBesideEachOtherAndTheWriter"},
		{"a commit changes no block that a snapshot has", "inPlace", "false", "TestReadsRunBesideEachOtherAndTheWriter"},
		{"a snapshot's answer waits for the commits that it shows", "t.cell.neededBy", "0", "TestAReadShowsNoCommitBeforeThatIsSaved"},
		{"an operator's read waits for the commits that it shows", "err == nil", "false", "TestAReadShowsNoCommitBeforeThatIsSaved"},
		{"a purge ends its cell's snapshots", "change.Afresh", "false", "TestAReadGoesOnThroughARestoreButNotAPurgeOrAMove"},
		{"a read migrates its cell in a turn", "c.DB.Migrations() < len(c.App.Migrations)", "false", "TestAReadMakesAndMigratesItsCell"},
		{"a read-only request cannot write", "s.writeRefusal != nil", "false", "TestAReadThatWritesFails"},
		{"a read-only request has no effect", "e.Writes()", "false", "TestAReadThatWritesFails"},
		{"a read that must be recorded takes a turn", "!q.keyed()", "true", "TestARepeatGetsItsRecordedAnswerThoughItIsNowReadOnly"},
		{"a rehearsal asks App.ReadOnly", "said == unasked", "false", "TestARehearsalFindsAWriteInAReadOnlyRequest"},
	})
}

func TestMemosGoWrongWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"an abandoned handler gets no memory of its cell's", "event.Err() != nil", "false", "TestAMemoOutlastsCommitsButNoUndoneTransaction"},
		{"a memo goes with its transaction", "m.lent ||", "", "TestAMemoGoesWithACommitThatIsRefused"},
		{"a change from outside drops a memo", "c.Foreign,", "", "TestAMemoGoesWhenItsCellIsChangedFromOutside"},
		{"readers share a memo only within one commit", "m.commit > commit", "false", "TestReadersShareAMemoOfTheirOwnCommit"},
		{"readers do not share the writer's memos", "ForReaders(v.ctx, v.Tenure(), c.Cell, v.Info().Commit)", "ForWriter(v.ctx, v.Tenure(), c.Cell)", "TestReadersShareAMemoOfTheirOwnCommit"},
	})
}

func TestLimitsArePassedWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"a large value takes a slot as it is read", "int64(len(w.machine.memory()))", "0", "TestFewHandlersHoldLargeValuesAtOnce"},
		{"longer words fill a cell too", "farPast", "false", "TestLongerWordsFillACellWhichCanThenBeDeletedFrom"},
	})
}

func TestCellsShareTooMuchWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"relocating triggers and the actions of foreign keys", "sub != 0", "false", "TestRelocatedStatementsEqualFreshOnes"},
		{"FTS5 hears that the file has changed", `schema != ""`, "false", "TestCellsWhoseTablesLieElsewhereShareAConnection"},
		{"a virtual table's settings are part of its cell's layout", "slices.Contains(p.optionTables, first)", "false", "TestAnOptionThatWasRolledBackReachesNoOtherCell"},
		{"FTS5 forgets the last cell's segments", "next.blueprint.Value().refresh", `""`, "TestCellsThatDriftApartShareAConnection"},
	})
}
