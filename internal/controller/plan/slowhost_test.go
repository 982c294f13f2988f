package plan

import (
	"testing"

	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func (s *scene) starve(host int) {
	s.Hosts[host].Slow = slowhost.Verdict{Cause: fleet.SlowProcessor, Vacate: true}
}

func TestASlowHostIsEmptiedInOneStep(t *testing.T) {
	// a1 and a2 share h1, and their successors are ready.
	crowded := func() *scene {
		s := steady(4, 4)
		s.node("a2").Host = "h1"
		s.spare("c1", 1, "a1").Host, s.spare("c2", 1, "a2").Host = "h2", "h3"
		return s
	}
	uncopied := func(s *scene) { clear(s.node("c1").Copies); clear(s.node("c2").Copies) }
	check(t, crowded, []row{
		{"without a copy", func(s *scene) { s.starve(1); uncopied(s) }, "claim drain a1 to c1, claim drain a2 to c2", ""},
	})
}
