package sim

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/sim/world"
)

// paceLeases makes the store take so long over each write of a lease that a node makes.
func (b *testbed) paceLeases(each time.Duration) {
	quick := b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		fate := quick(m, random)
		if m.Verb == "PUT" && strings.Contains(m.Subject, "leases/") && strings.HasPrefix(m.From.Name, "notes") {
			fate.There += each
		}
		return fate
	}
}

// Ranges never merge, so a fleet that has shrunk has very many on each node. Their leases take longer to move than a node has to exit.
func TestAnEmptiedNodeIsNotGivenUpWhileItMovesItsLeases(t *testing.T) {
	quietScenario(t, 2, func(b *testbed) {
		b.depth = 12
		b.serveMany(1, "watch: 0s")
		b.withoutWills()
		b.paceLeases(1500 * time.Millisecond)
		if took := b.rollOut(2 * time.Minute).Took(); took < 11*time.Second {
			t.Errorf("the rollout has taken only %s", took)
		}
		b.call(func(ctx context.Context, c *controllerProcess) error {
			events, err := c.Events(ctx, "notes", 0)
			for _, e := range events {
				if e.Kind == "lost" {
					t.Error(e.Message)
				}
			}
			return err
		})
	})
}

func TestAnOrderForVeryManyRangesIsGivenTheTimeThatItNeeds(t *testing.T) {
	quietScenario(t, 2, func(b *testbed) {
		b.depth = 12
		b.paceLeases(500 * time.Millisecond)
		b.serveMany(1, "watch: 0s")
		b.set(func() {
			if leases := 1 << b.depth; b.controllerCalls > leases*5/4 {
				t.Errorf("the leader has made %d calls to the store for %d leases, and %d orders to take them", b.controllerCalls, leases, b.sent["acquire"])
			}
		})
	})
}
