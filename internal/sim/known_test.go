package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

func TestK4_14AHostIsCalledDrainedWhileItsNodeCannotBeKilled(t *testing.T) {
	var drained bool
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
		b.Run(2 * time.Minute)
		for _, h := range testkit.Must(b.leader().Hosts()) {
			drained = drained || h.Name == stuck.Host && h.Nodes == 0 && !stuck.Dead()
		}
	})
	testkit.KnownIssue(t, drained, "that a host counts no node while one still runs is %v", drained)
}

func TestK5_18AHotNodeIsNotRelievedInAPausedRollout(t *testing.T) {
	var cores float64
	quietScenario(t, 4, func(b *testbed) {
		b.depth = 6
		c := b.modelCosts(0.4)
		b.serve(4, "watch: 1h")
		b.deploy("next", fleet.Options{})
		b.await("a canary", time.Minute, func() bool { return b.shareOn(2) > 0 })
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { f.Paused = true; return f, nil })
		b.heat(c, slices.MaxFunc(b.holders(), func(m, n *node) int { return len(b.leasesOf(m)) - len(b.leasesOf(n)) }), 8, 1)
		b.Run(30 * time.Second)
		cores = b.busiest(c)
	})
	testkit.KnownIssue(t, cores > 1, "after 30 s, a node of one core is asked for %.2f, of the fleet's 1.4", cores)
}

// The store takes 2 MB a second, and the flood brings twice that. A rollback moves cells by such a handoff.
func TestK5_26AHandoffWaitsForAFloodOfSmallCommits(t *testing.T) {
	const size = 32 << 10
	var took time.Duration
	playTuned(t, withRoomFor(1<<30), func(s *script) {
		s.queue.Limit(time.Millisecond, time.Second/2e6)
		random := rand.NewChaCha8([32]byte{})
		for i := range 1024 {
			noise := make([]byte, size)
			testkit.Must(random.Read(noise))
			p := patch.Patch{Size: size, Extents: []patch.Extent{{Data: noise}}}
			background(func() error { return s.commitTo(s.a.Context(), s.a.engine, fmt.Sprint("flood", i), p) })
			s.Run(8 * time.Millisecond)
		}
		began := s.Now()
		s.must(s.wait(s.handoff(s.a, s.b)))
		took = s.Now() - began
	})
	testkit.KnownIssue(t, took > 5*time.Second, "the handoff took %v", took)
}
