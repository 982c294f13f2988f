package node

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

// removal is an edit that takes a safeguard out, and the test that must then fail.
type removal struct{ safeguard, old, new, test string }

// failWithout checks only that each edit still applies and compiles, unless -mutants is given.
func failWithout(t *testing.T, removals []removal) {
	var cases []mutant.Case
	for _, m := range removals {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.old, New: m.new}, Package: packageOf(t, m.test), Test: m.test})
	}
	mutant.MustFail(t, cases)
}

// packageOf returns the directory, this one or one in it, that has a test.
func packageOf(t *testing.T, test string) string {
	for _, pattern := range []string{"*_test.go", "*/*_test.go"} {
		files, _ := filepath.Glob(pattern) // The pattern is well formed.
		for _, file := range files {
			source, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			if bytes.Contains(source, []byte("\nfunc "+test+"(")) {
				return "./" + filepath.Dir(file)
			}
		}
	}
	t.Fatalf("there is no %s", test)
	return ""
}

func TestARehearsalMissesFaultsWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"the first sample of each route and status", "!slices.Contains(route.statuses, s.status)", "len(route.statuses) == 0", "TestASmallBudgetStillFindsARareRouteAndARareStatus"},
		{"telling schemas apart by their statements", "digest.Sum(nil)", "sha256.New().Sum(nil)", "TestACellWithASchemaOfItsOwnHasItsOwnTrial"},
		{"sparing only a cell that has room", "cell.Bytes > t.fits[schema]", "t.fits[schema] == 0", "TestACellWithoutRoomHasItsOwnTrial"},
		{"a trial speaks for others only if it touched no row", "!s.SchemaOnly()", "false", "TestAMigrationThatMayDependOnRowsIsTriedInEveryCell"},
		{"another look at a range that is ordered again", "sameVisit && slices.Contains(f.order.Ranges, r)", "f.ranges[r] != nil", "TestARangeThatIsOrderedAgainPassesOnlyAfterAnotherLook"},
		{"a new id for a schema that has changed", " && same(atSchemaCookie)", "", "TestACellWithASchemaOfItsOwnHasItsOwnTrial"},
		{"a schema's id that follows each commit", "c.schemaID = d.SchemaID", "if c.schemaID == 0 { c.schemaID = d.SchemaID }", "TestAHandoffLooksAtASchemaThatHasJustChanged"},
		{"App.Check in every cell", "known.Checks", "false", "TestCheckVisitsEveryCellWhateverTheMigration"},
	})
}

func TestAnAnswerAndItsCommitDisagreeWithoutEachSafeguard(t *testing.T) {
	const test = "TestATransactionHasOneReleaseThoughItsNodeIsRenumbered"
	failWithout(t, []removal{
		{"a commit has its transaction's release", "b.stamp(release,", "b.stamp(b.number.get(),", test},
		{"an answer has its transaction's release", "c.View.stamp", "c.Program.Stamp()", test},
	})
}

func TestOtherWorkCrowdsOutRequestsWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"work that is due gives way to requests", "w.requestsWait && !w.rested", "false", "TestTimersGoOnWhileRequestsOverloadTheNode"},
		{"a request waits behind only one job of another class", "class == Request", "true", "TestABurstOfMailHasNoRequestOfItsRecipientRefused"},
	})
}

func TestOtherWorkIsStarvedWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"timers and other work share the backlog's time", "b.timersLead <= 0", "true", "TestALetterDoesNotWaitForABurstOfTimersToEnd"},
		{"a job waits for the processor only once", "t.backlog != nil", "false", "TestOneCellsTimersGetTheirShareBehindALongLineOfRequests"},
	})
}
