package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/testkit"
)

func TestK4_14ADrainWaitsIfTheReleaseNoLongerStarts(t *testing.T) {
	var stays bool
	scenario(t, 2, func(b *testbed) {
		b.serve(1, "")
		b.set(func() { b.spoil = map[string]string{good: abort} })
		only := b.holders()[0]
		b.drain(only.Host, true)
		b.Run(2 * time.Minute)
		stays = !only.Dead()
	})
	testkit.KnownIssue(t, stays, "that the drained host still runs its node after two minutes is %v", stays)
}

func TestK5_18AHotNodeIsNotRelievedDuringAWatch(t *testing.T) {
	cores := busiestAtACanary(t, false)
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
