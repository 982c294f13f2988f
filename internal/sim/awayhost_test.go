package sim

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
)

func TestAHostThatMissedAFleetsDeletionIsToldWhenItReturns(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.createFleet("other", "first", 1)
		b.awaitDone("other", 3*time.Second)
		away := b.hosts[0]
		if len(b.nodesWhere(func(n *node) bool { return n.on == away })) > 0 {
			away = b.hosts[1]
		}
		var gone, told atomic.Bool
		gone.Store(true)
		usual := b.Fate
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			fate := usual(m, random)
			if m.To == away.Process && gone.Load() {
				fate.There = time.Hour
			} else if m.To == away.Process && m.Verb == "remove" {
				told.Store(true)
			}
			return fate
		}
		b.Run(10 * time.Second)
		b.update("other", func(f fleet.Fleet) (fleet.Fleet, error) { f.Deleted = true; return f, nil })
		b.await("deletion", 15*time.Second, func() bool { return b.status("other").Name == "" })
		b.replaceControllers()
		b.Run(10 * time.Second)
		gone.Store(false)
		b.await("the order to erase", 20*time.Second, told.Load)
	})
}
