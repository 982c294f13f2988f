package sim

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
)

// An upload is on its way when the cell is erased, and lands 8 s after it was sent, which is within the purge's 10 s.
func TestAnAbandonedUploadThatLandsLateDoesNotOutlastAPurge(t *testing.T) {
	for _, prefix := range []string{"history/", "packs/", "tails/"} {
		for _, then := range []string{"stays", "splits", "splits and moves"} {
			t.Run(prefix+" "+then, func(t *testing.T) {
				play(t, func(s *script) {
					s.tuning.SweepGrace, s.tuning.ExpiryLag = 15*time.Second, 30*time.Second
					if s.tuning.PackAge = time.Hour; prefix == "tails/" {
						s.tuning.PackBytes, s.tuning.KeptBytes = 1<<20, 1<<20
					} else {
						s.tuning.PackBytes, s.tuning.KeptBytes = 0, 0
					}
					first := s.startNode("k", "h9", 1)
					s.Run(time.Second)
					s.must(s.wait(s.handoff(s.a, first)))
					s.say(first, "victim", "private")
					s.say(first, "victim", "changed")
					s.once(first, "PUT", prefix, func(f *world.Fate) { f.There = 8 * time.Second })
					if !s.RunUntil(10*time.Minute, func() bool { return s.count(first, "PUT", prefix) > 0 }) {
						t.Fatal("no upload came due")
					}
					holder, hash := first, keyspace.HashOf("victim")
					if then != "stays" {
						s.split(first, 0)
					}
					if then == "splits and moves" {
						holder = s.b
						s.must(s.wait(s.order(first, func(n remote.Node, o control.Order) error {
							moves := []control.Move{{To: holder.Node, Ranges: []keyspace.Range{keyspace.At(hash, 1)}}}
							return n.Handoff(s.client.Context(), control.HandoffOrder{Order: o, Moves: moves})
						})))
					}
					s.say(holder, "victim", "")
					s.erase(holder, "victim")

					// The rest is what a controller orders.
					flush := func(n *node) { s.must(s.wait(background(func() error { return n.engine.Flush(n.Context(), hash) }))) }
					flush(first)
					s.Run(10 * time.Second)
					s.must(s.wait(background(func() error { return holder.engine.SweepPacks(holder.Context(), hash) })))
					flush(first)
					flush(holder)
					if name, data := s.mentions("victim"), s.mentions("private"); len(name)+len(data) > 0 {
						t.Errorf("the purge has ended, and the name is in %v, and the bytes in %v", name, data)
					}
				})
			})
		}
	}
}
