package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

func TestNothingWaitsForEverForAnEmptiedNodeThatCannotBeKilled(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(1, "")
		b.deploy(clinging, fleet.Options{})
		b.awaitDone("notes", time.Minute)
		usual := b.Fate
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			f := usual(m, random)
			f.Lost = f.Lost || m.Verb == "kill"
			return f
		}
		stuck := b.holders()[0]
		b.drain(stuck.Host, true)
		b.deploy(good, fleet.Options{})
		b.awaitDone("notes", 2*time.Minute)
		for _, h := range testkit.Must(b.leader().Hosts()) {
			if h.Name == stuck.Host && (h.Nodes != 0 || !slices.Equal(h.Unkillable, []string{stuck.Name}) || stuck.Dead()) {
				t.Errorf("the drained host has %d nodes beside %q, and its node is dead: %t", h.Nodes, h.Unkillable, stuck.Dead())
			}
		}
	})
}
