package sim

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
)

func init() {
	m := removal{"a split that another has finished is no conflict", "next.Split && current.Value.Split", "false"}
	mutants, scripted[m.safeguard] = append(mutants, m), "TestANodeGoesOnIfItsSplitIsFinishedForIt"
}

// The answer to the swap that begins the split is lost. Before the node tries again, a reader of the lease finishes the split.
func TestANodeGoesOnIfItsSplitIsFinishedForIt(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 3)
		s.once(s.a, "PUT", lease.Key(keyspace.Root), func(f *world.Fate) { f.LostReply = true })
		split := s.order(s.a, func(n remote.Node, o control.Order) error {
			return n.Split(s.client.Context(), control.SplitOrder{Order: o, Ranges: whole})
		})
		s.Run(100 * time.Millisecond)
		halves, err := lease.Leaves(context.Background(), s.truth(), keyspace.Root)
		if err != nil || len(halves) != 2 || len(split) > 0 {
			t.Fatalf("the split must be under way, and the reader found %d leases and %v", len(halves), err)
		}
		s.must(s.wait(split))
		s.writeMany(s.a, 1)
		s.expect(s.a, 4)
	})
}
