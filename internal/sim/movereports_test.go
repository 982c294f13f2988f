package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/sim/world"
)

// oneFarNode serves a fleet whose only node is 80 ms from its controllers, and rolls it out.
// It returns the time from the order to hand over until the order to retire.
func (b *testbed) oneFarNode() time.Duration {
	b.serveMany(1, "watch: 0s")
	near := b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		if m.Verb == "report" || m.Verb == "handoff" {
			near(m, random)
			return world.Fate{There: 40 * time.Millisecond, Back: 40 * time.Millisecond}
		}
		return near(m, random)
	}
	before := b.handoffs()
	b.deploy("good2", b.record().Newest().Options)
	b.await("the order", time.Minute, func() bool { return b.handoffs() > before })
	return b.await("the old node's retirement", time.Minute, func() (told bool) {
		b.set(func() { told = b.sent["retire"] > 0 })
		return told
	})
}

// The old node is told to retire once both nodes have reported after their move.
func TestTheNodesOfAMoveReportWithItsAnswer(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		if took := b.oneFarNode(); took > 125*time.Millisecond {
			t.Errorf("the order and its append take 104 ms, and the reports were in after %s", took)
		}
	})
}

func TestAnOlderNodeIsAskedAfterItsMove(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.set(func() {
			b.tamper = func(_ *node, r *control.Report) error {
				r.Protocol = 0
				return nil
			}
			b.overhear = func(order control.ReportOrder, _ control.Report) {
				if order.After != nil {
					t.Errorf("%s was asked to hold a question", order.Target)
				}
			}
		})
		if took := b.oneFarNode(); took < 170*time.Millisecond {
			t.Errorf("the order, its append and a report take 184 ms, and the old node was told to retire after %s", took)
		}
	})
}

func TestANodeAsksItsSuccessorBeforeItsStep(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.serveMany(60, "watch: 0s, surge: 30") // Successors are ready well ahead, as in a large fleet.
		b.delay(10*time.Millisecond, func(m world.Message) bool { return m.Verb == "expect" })
		if trace := b.rollOut(time.Minute); partNamed(trace.Parts, "catch_up").Took > 2*time.Millisecond*time.Duration(trace.Steps) {
			t.Errorf("the question takes 12 ms, and %s", trace.MeanStep())
		}
	})
}

// The successor said that it was ready, but that was before a long step.
func TestNoRangeClosesForASuccessorThatHasLongBeenSilent(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.serveMany(40, "watch: 0s")
		b.delay(400*time.Millisecond, isHandoff)
		var heir *node
		b.set(func() {
			b.overhear = func(order control.ReportOrder, _ control.Report) {
				if order.Successor != nil && heir == nil {
					heir = b.nodes[slices.IndexFunc(b.nodes, func(n *node) bool { return n.Name == order.Successor.Name })]
				}
			}
		})
		b.deploy("good2", b.record().Newest().Options)
		b.await("a hint", time.Minute, func() (given bool) {
			b.set(func() { given = heir != nil })
			return given
		})
		b.Run(300 * time.Millisecond)
		heir.Pause(2 * time.Second)
		b.Run(1500 * time.Millisecond)
		if slices.Contains(b.holders(), heir) {
			t.Errorf("%s was given ranges while it was paused", heir.Name)
		}
	})
}
