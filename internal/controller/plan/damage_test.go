package plan

import "testing"

func TestDamageHoldsNoRollback(t *testing.T) {
	damaged := func() *scene {
		s := rolling()
		s.Record.Releases[1].RollbackTo = 1
		s.node("a1").Report.Storage.Damage, s.node("a1").Report.Storage.Restoring = "a hole", 9
		return s
	}
	check(t, damaged, []row{
		{"the damaged node's cells move", func(*scene) {}, next, ""},
		{"once they have been copied", func(s *scene) { clear(s.node("b1").Copies) }, "prepare b1", "b1 is copying from a1"},
		{"a sound node's restoring is awaited", func(s *scene) { s.node("a3").Report.Storage.Restoring = 1 }, "", NoCellsRestoring},
		{"and so is a closed range of the damaged one", func(s *scene) { s.node("a1").Report.Storage.Moving = 1 }, "", AllRangesHeld},
		{"a rollback that is watched waits like a deploy", func(s *scene) { s.Record.Releases[1].Watched = true }, "", "a hole"},
	})
}
