package plan

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// A node that fills its disk is restoring, which closes the gates. So whatever waits at those must end the rest.
func TestAFleetIsAtRestOnlyWhileNoStepIsWanted(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*scene)
		want   bool
	}{
		"nothing to do":     {func(*scene) {}, true},
		"a move just ended": {func(s *scene) { s.Settled = now }, false},
		"a new release":     {func(s *scene) { s.deploy(fleet.Release{}) }, false},
		"too many nodes":    {func(s *scene) { s.Record.Spec.Nodes = fleet.Nodes{Min: 2, Max: 2} }, false},
		"too few nodes":     {func(s *scene) { s.Record.Spec.Nodes = fleet.Nodes{Min: 6, Max: 6} }, false},
		"a drained host":    {func(s *scene) { s.Hosts[1].Drained = true }, false},
	} {
		s := steady(4, 4)
		s.Settled = now - time.Minute
		for _, n := range s.Nodes {
			n.Report.Storage.Restoring = 412
		}
		if c.change(s); s.plan().AtRest != c.want {
			t.Errorf("with %s, AtRest is %v", name, !c.want)
		}
	}
}
