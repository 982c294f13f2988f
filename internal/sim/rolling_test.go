package sim

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

// Besides what each of these tests expects, the audit in freshness.go judges every step.

// delay makes the answers to some messages take longer.
func (b *testbed) delay(by time.Duration, which func(world.Message) bool) {
	usual := b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		fate := usual(m, random)
		if which(m) {
			fate.Back += by
		}
		return fate
	}
}

func isHandoff(m world.Message) bool { return m.Verb == "handoff" }

// beginRollout deploys, and returns just after the order of a step in the middle. The node that it returns has had its step.
func (b *testbed) beginRollout() (bystander *node) {
	b.t.Helper()
	b.deploy("good2", fleet.Options{})
	b.awaitHandoffs(5)
	holders := b.holders()
	return holders[len(holders)-1]
}

// awaitHandoffs returns as soon as so many more have been ordered.
func (b *testbed) awaitHandoffs(more int) {
	b.t.Helper()
	want := b.handoffs() + more
	if !b.RunUntil(time.Minute, func() bool { return b.handoffs() >= want }) {
		b.t.Fatalf("the rollout has stopped at %+v", b.record().Progress.Rollout)
	}
}

// The leader makes no plan while it gathers the answers that follow a step, though the step's claim may just have changed the record.
func TestTheStatusCanBeReadAtEveryMomentOfARollout(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.fullSize(12, "watch: 0s", slowStore)
		b.deploy("good2", fleet.Options{})
		if !b.RunUntil(time.Minute, func() bool { return b.status("notes").Done }) {
			t.Errorf("the rollout has not ended: %+v", b.status("notes"))
		}
	})
}

func TestNoStepFollowsASilentFailure(t *testing.T) {
	for _, nodes := range []int{19, 20, 60} {
		t.Run("", func(t *testing.T) {
			quietScenario(t, 4, func(b *testbed) {
				b.serveMany(nodes, "watch: 0s")
				bystander := b.beginRollout()
				for range 3 {
					b.Run(5 * time.Millisecond) // It has answered any question that came with the step.
					if steps := b.stepsAfterSilence(bystander, 400*time.Millisecond); steps > 0 {
						t.Errorf("%d steps followed the silence of one of %d nodes", steps, nodes)
					}
					b.awaitHandoffs(3)
				}
				b.awaitEnd(time.Minute)
			})
		})
	}
}

func TestEveryStepWaitsForTheFarthestHost(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.serveMany(40, "watch: 0s")
		b.distance("h0", 80*time.Millisecond)
		if trace := b.rollOut(time.Minute); trace.Took() < time.Duration(trace.Steps)*80*time.Millisecond {
			t.Errorf("the rollout took %s, and %s", trace.Took(), trace.MeanStep())
		}
	})
}

func TestSlowStepsStopAtASilentNode(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.serveMany(40, "watch: 0s")
		b.delay(300*time.Millisecond, isHandoff)
		bystander := b.beginRollout()
		b.Run(5 * time.Millisecond)
		if steps := b.stepsAfterSilence(bystander, time.Second); steps > 0 {
			t.Errorf("%d steps began after a node fell silent", steps)
		}
	})
}

// The successors' answers are the slowest.
func TestAStepWaitsForThePartiesToTheLast(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.serveMany(40, "watch: 0s")
		b.delay(400*time.Millisecond, isHandoff)
		b.delay(30*time.Millisecond, func(m world.Message) bool { return m.Verb == "report" && strings.Contains(m.To.Name, "-r2-") })
		if trace := b.rollOut(time.Minute); partNamed(trace.Parts, "reports").Took < time.Duration(trace.Steps)*15*time.Millisecond {
			t.Errorf("%s", trace.MeanStep())
		}
	})
}

// The host has a node that is on the new release already, so moving that one is no step of the rollout.
func TestADrainInMidRolloutWaitsForEveryNode(t *testing.T) {
	testkit.Slow(t)
	quietScenario(t, 20, func(b *testbed) {
		b.serveMany(80, "watch: 0s")
		bystander := b.beginRollout()
		b.delay(30*time.Millisecond, func(m world.Message) bool { return m.Verb == "report" && m.To.Host == bystander.Host })
		b.call(func(ctx context.Context, c *controllerProcess) error { return c.Drain(ctx, bystander.Host, true) })
		if !b.RunUntil(time.Second, func() bool { return b.record().Progress.Claim.Purpose == fleet.ForDrain }) {
			t.Error("the rollout's steps have kept the host from being drained")
		}
		b.awaitEnd(time.Minute)
	})
}

func TestASlowSaveOfTheRecordHoldsUpNoStep(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.serveMany(40, "watch: 0s")
		b.delay(40*time.Millisecond, func(m world.Message) bool { return m.Subject == fleet.Key(fleetName) })
		// A step takes 26 ms, and a save 60. The step that leaves the canary waits for its own.
		trace := b.rollOut(time.Minute)
		// -short goes with the race detector, which shuffles goroutines, so that a few more steps may meet a save.
		if !testing.Short() && partNamed(trace.Parts, "claim").Took > 5*time.Millisecond*time.Duration(trace.Steps) {
			t.Error(trace.MeanStep())
		}
		if steps := b.record().Progress.Rollout.Steps; steps != 40 {
			t.Errorf("the record counts %d steps", steps)
		}
	})
}

func TestAPauseStopsStepsThatAreAheadOfTheirClaims(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.serveMany(40, "watch: 0s")
		b.delay(60*time.Millisecond, func(m world.Message) bool { return m.Subject == fleet.Key(fleetName) })
		b.beginRollout()
		b.update(fleetName, fleet.Order{Seen: b.record().Seen()}.Pause)
		before := b.handoffs()
		b.Run(3 * time.Second)
		if steps := b.record().Progress.Rollout.Steps; b.handoffs() != before || steps != before {
			t.Errorf("%d steps had begun when the pause was saved. Now %d have, and the record counts %d", before, b.handoffs(), steps)
		}
	})
}
