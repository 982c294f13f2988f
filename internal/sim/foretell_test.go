package sim

import (
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/sim/world"
)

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
