package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
)

// Besides what each of these tests expects, the audit in freshness.go judges every step.

func init() {
	for test, m := range map[string]removal{
		"TestAStepWaitsForThePartiesToTheLast":          {"a report from each party to an order", "case r.BeforeOwnOrder:", "case false:"},
		"TestSlowStepsStopAtASilentNode":                {"the age of rolling evidence", "case r.Age > MaxAge:", "case false:"},
		"TestFewStepsFollowASilentFailure":              {"the moves that rolling evidence allows", "MaxMoves(nodes):", "MaxMoves(nodes)+1:"},
		"TestAnExitEndsRollingEvidence":                 {"no rolling evidence from before an exit", "case r.BeforeExit:", "case false:"},
		"TestABadReportEndsRollingEvidence":             {"no bad report among rolling evidence", "case r.Bad:", "case false:"},
		"TestADrainInMidRolloutWaitsForEveryNode":       {"rolling evidence only for a rollout's steps", "!s.Rolls() && !v.gates.permit(claimAnyStep, &usual)", "false"},
		"TestACanaryThatFollowsAStepWaitsForEveryNode":  {"rolling evidence only past the canary and between stops", " || !step.Allowed()", ""},
		"TestAReportFromTheMiddleOfAMoveIsNotItsAnswer": {"a party's report only counts after its part is done", "p.done && p.succeeded != 0", "p.succeeded != 0"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m), test
	}
}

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

func reportsOf(n *node) func(world.Message) bool {
	return func(m world.Message) bool { return m.Verb == "report" && m.To == n.Process }
}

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

// rolledSteps counts the judgements in which the audit found only rolling evidence.
func (b *testbed) rolledSteps() (count int) {
	for _, c := range b.controllers {
		c.heard.set(func() { count += c.heard.rolled })
	}
	return count
}

func TestOneFarHostDoesNotSetThePaceOfEveryStep(t *testing.T) {
	quietScenario(t, 20, func(b *testbed) {
		b.serveMany(160, "watch: 0s")
		b.distance("h0", 80*time.Millisecond)
		// A step takes 26 ms. The 8 on the far host take 160 ms more, and the first two wait for it.
		if trace := b.rollOut(time.Minute); trace.Took() > 7*time.Second {
			t.Errorf("the rollout took %s, and %s", trace.Took(), trace.MeanStep())
		}
	})
}

func TestFewStepsFollowASilentFailure(t *testing.T) {
	for nodes, most := range map[int]int{19: 0, 20: 1, 60: 3} {
		t.Run("", func(t *testing.T) {
			quietScenario(t, 4, func(b *testbed) {
				b.serveMany(nodes, "watch: 0s")
				bystander := b.beginRollout()
				for range 3 {
					b.Run(5 * time.Millisecond) // It has answered any question that came with the step.
					if steps := b.stepsAfterSilence(bystander, 400*time.Millisecond); steps > most {
						t.Errorf("%d steps followed the silence of one of %d nodes", steps, nodes)
					}
					b.awaitHandoffs(3)
				}
				b.awaitEnd(time.Minute)
				if rolled := b.rolledSteps(); (rolled > 0) != (most > 0) {
					t.Errorf("%d steps of %d nodes went by rolling evidence", rolled, nodes)
				}
			})
		})
	}
}

func TestSlowStepsStopAtASilentNode(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.serveMany(40, "watch: 0s")
		b.delay(300*time.Millisecond, isHandoff)
		bystander := b.beginRollout()
		b.Run(5 * time.Millisecond)
		if steps := b.stepsAfterSilence(bystander, time.Second); steps > 0 {
			t.Errorf("%d steps began more than 250 ms after a node fell silent", steps)
		}
	})
}

// The successors are of an older build, so they are asked after their moves. Their answers are the slowest.
func TestAStepWaitsForThePartiesToTheLast(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.serveMany(40, "watch: 0s")
		b.set(func() {
			b.tamper = func(_ *node, r *control.Report) error {
				r.Protocol = 0
				return nil
			}
		})
		b.delay(400*time.Millisecond, isHandoff)
		b.delay(30*time.Millisecond, func(m world.Message) bool { return m.Verb == "report" && strings.Contains(m.To.Name, "-r2-") })
		if trace := b.rollOut(time.Minute); partNamed(trace.Parts, "reports").Took < time.Duration(trace.Steps)*15*time.Millisecond {
			t.Errorf("%s", trace.MeanStep())
		}
	})
}

// The handoff takes longer than a node holds a question, and the reports travel more slowly than the order's answer.
func TestAReportFromTheMiddleOfAMoveIsNotItsAnswer(t *testing.T) {
	quietScenario(t, 2, func(b *testbed) {
		b.serveMany(1, "watch: 0s")
		b.delay(control.LongestMoveWait+10*time.Millisecond, func(m world.Message) bool { return m.Verb == "expect" })
		b.delay(60*time.Millisecond, func(m world.Message) bool { return m.Verb == "report" })
		before := b.handoffs()
		if trace := b.rollOut(time.Minute); b.handoffs()-before != 1 {
			t.Errorf("one node took %d orders: %s", b.handoffs()-before, trace.Phases)
		}
	})
}

// spare returns a successor that is ready, and whose step is still some way off.
func (b *testbed) spare() *node {
	holders := b.holders()
	spares := b.nodesWhere(func(n *node) bool { return !n.Dead() && n.Release == 2 && !slices.Contains(holders, n) })
	return spares[3]
}

func TestAnExitEndsRollingEvidence(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.serveMany(80, "watch: 0s")
		bystander := b.beginRollout()
		b.Run(5 * time.Millisecond)
		b.spare().kill()
		if steps := b.stepsAfterSilence(bystander, 400*time.Millisecond); steps > 0 {
			t.Errorf("%d steps began after an exit, without a new report from every node", steps)
		}
		b.awaitEnd(time.Minute)
	})
}

// The reports are those of nodes that hold nothing, so they close no gate by themselves.
func TestABadReportEndsRollingEvidence(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.serveMany(80, "watch: 0s")
		b.delay(100*time.Millisecond, isHandoff)
		b.beginRollout()
		b.set(func() {
			b.tamper = func(_ *node, r *control.Report) error {
				if neverHeld := r.Storage.RangesVersion == 1; neverHeld {
					r.Storage.Damage = "a pack is missing"
				}
				return nil
			}
		})
		b.awaitHandoffs(4)
		before := b.rolledSteps()
		if b.awaitHandoffs(3); b.rolledSteps() > before {
			t.Errorf("%d steps went by rolling evidence beside a bad report", b.rolledSteps()-before)
		}
	})
}

// The host has a node that is on the new release already, so moving that one is no step of the rollout.
func TestADrainInMidRolloutWaitsForEveryNode(t *testing.T) {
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

// The next release's first node is ready by the end of a step of the release before.
func TestACanaryThatFollowsAStepWaitsForEveryNode(t *testing.T) {
	quietScenario(t, 40, func(b *testbed) {
		b.serveMany(80, "watch: 0s, surge: 200")
		b.pace.start = time.Millisecond
		b.delay(60*time.Millisecond, reportsOf(b.beginRollout()))
		b.delay(90*time.Millisecond, isHandoff)
		b.awaitHandoffs(2)
		b.deploy("good3", fleet.Options{})
		before := b.rolledSteps()
		if b.awaitHandoffs(2); b.rolledSteps() > before || b.record().Progress.Rollout.Release != 3 {
			t.Errorf("%d steps went by rolling evidence, and the rollout is at %+v", b.rolledSteps()-before, b.record().Progress.Rollout)
		}
	})
}

func TestTheStepThatLeavesAStopWaitsForEveryNode(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.serveMany(40, "watch: 0s, stages: [{percent: 25, manual: true}]")
		bystander := b.beginRollout()
		b.await("the stage", time.Minute, func() bool { return b.shareOn(2) >= 0.25 })
		b.Run(time.Second)
		b.pace.start = time.Second // The next successor is started only after the promotion.
		b.update(fleetName, fleet.Order{Seen: b.record().Seen()}.Promote)
		b.await("the stage to be passed", time.Second, func() bool { return b.record().Progress.Rollout.Passed == 2 })
		b.delay(100*time.Millisecond, reportsOf(bystander))
		before := b.rolledSteps()
		if b.awaitHandoffs(1); b.rolledSteps() > before {
			t.Error("the step that left the stage went by rolling evidence")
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
