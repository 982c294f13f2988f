package plan

import (
	"testing"
	"time"
)

// damage has a node report some that was first met so long after the newest release was made.
func (s *scene) damage(node string, after time.Duration) {
	s.node(node).Report.Storage.Damage, s.node(node).Report.Storage.DamageMet = "a hole", s.Record.Newest().Created.Add(after)
}

func TestOnlyDamageThatIsFirstMetInARolloutHoldsIt(t *testing.T) {
	damaged := func() *scene {
		s := rolling()
		s.Record.Releases[1].Created = s.Wall.Add(-time.Hour)
		s.damage("a1", time.Second)
		return s
	}
	check(t, damaged, []row{
		{"it is new", func(*scene) {}, "", "a hole"},
		{"it is older than the release", func(s *scene) { s.damage("a1", -time.Second) }, next, ""},
		{"the rollout was resumed since", func(s *scene) { s.Record.DamageKnown = s.Wall }, next, ""},
		{"more is met after that", func(s *scene) { s.Record.DamageKnown = s.Wall; s.damage("a3", 2*time.Hour) }, "", "a3: a hole"},
	})
}

func TestDamageHoldsNoRollback(t *testing.T) {
	damaged := func() *scene {
		s := rolling()
		s.Record.Releases[1].RollbackTo = 1
		s.damage("a1", time.Second)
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
