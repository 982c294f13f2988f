package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
)

// The controller's call to hand over breaks, and the giver reports before it has closed any range. The heir dies as soon as
// it has been given cells, so the step seems to be void. The simulation objects to a step on reports that are older than a move.
func TestNoStepFollowsAnAbandonedHandoffOnOlderReports(t *testing.T) {
	const ms = time.Millisecond
	for name, broken := range map[string]world.Fate{
		"the order arrives after the report": {There: 20 * ms, Reset: 10 * ms},
		"the order began before the report":  {There: 10 * ms, Reset: 9500 * time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.serve(4, "")
				b.Run(5 * time.Second)
				var givers []*world.Process
				var heir *world.Process
				usual := b.Fate
				b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
					fate := usual(m, random)
					b.set(func() {
						if m.Verb == "handoff" {
							givers = append(givers, m.To)
						}
						// The first step is the canary's, after which the rollout would wait anyway.
						if m.Verb == "handoff" && len(givers) == 2 {
							fate = broken
						}
						if m.Verb == "inherit" && len(givers) > 1 && heir == nil {
							heir = m.To
						}
					})
					return fate
				}
				b.deploy("good", fleet.Options{})
				if !b.RunUntil(10*time.Second, func() bool { return heir != nil }) {
					t.Fatal("no second step was taken")
				}
				b.node(heir.Name).kill()
				b.awaitDone("notes", time.Minute)
				b.expectShare(2, 1)
			})
		})
	}
}

func TestANodeReportsAWithdrawnOrderUntilItHasEnded(t *testing.T) {
	play(t, func(s *script) {
		s.writeMany(s.a, 3)
		s.a.Kill()
		recovery := s.order(s.b, func(n remote.Node, o control.Order) error {
			o.Number = 5 // With no word of the exit, the recovery waits out the read lease.
			return n.Recover(s.client.Context(), control.RecoverOrder{Order: o, Lost: "a", Moves: []control.Move{{To: s.b.Node, Ranges: whole}}})
		})
		s.Run(100 * time.Millisecond)
		if got := s.withdraw(s.b, 4).Storage.Abandoned; got != 0 {
			t.Errorf("a request for a report that is older than the order finds %d abandoned", got)
		}
		if got := s.withdraw(s.b, 5).Storage; got.Abandoned != 1 || len(got.Ranges) > 0 {
			t.Errorf("during the recovery the node reports %+v", got)
		}
		s.must(s.wait(recovery))
		if got := s.withdraw(s.b, 6).Storage; got.Abandoned != 0 || len(got.Ranges) != 1 {
			t.Errorf("after the recovery the node reports %+v", got)
		}
	})
}

// The report that withdraws the order shows a node at rest, so the leader goes on as if no range could move.
func TestANodeRefusesAnOrderThatArrivesAfterItsWithdrawal(t *testing.T) {
	play(t, func(s *script) {
		handOff := func(number uint64) error {
			return s.wait(s.order(s.a, func(n remote.Node, o control.Order) error {
				o.Number = number
				return n.Handoff(s.client.Context(), control.HandoffOrder{Order: o, Moves: []control.Move{{To: s.b.Node, Ranges: whole}}})
			}))
		}
		s.writeMany(s.a, 3)
		s.must(s.wait(s.prepare(s.a, s.b)))
		s.withdraw(s.a, 5)
		if err := handOff(5); err == nil {
			t.Fatal("the withdrawn order was carried out")
		}
		if got := s.withdraw(s.a, 6).Storage; len(got.Ranges) != 1 {
			t.Errorf("after the refusal the node reports %+v", got)
		}
		s.must(handOff(7))
	})
}

// withdraw asks a node for a report, and tells it that no order up to the nonce is waited for.
func (s *script) withdraw(from *node, nonce uint64) (report control.Report) {
	s.t.Helper()
	s.must(s.wait(s.order(from, func(n remote.Node, o control.Order) (err error) {
		report, err = n.Report(s.client.Context(), control.ReportOrder{Order: o, Nonce: nonce, NoneAwaited: true})
		return err
	})))
	return report
}
