package sim

import (
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/mutant"
	"sluice.dev/sluice/internal/protocol/control"
)

// The gate's audit objects to any step for which a node was not heard.
func TestARolloutEndsWithoutASupervisorsRollCall(t *testing.T) {
	for name, harm := range map[string]func(*supervisor){
		"dead":     func(h *supervisor) { h.Kill() },
		"refusing": func(h *supervisor) { h.cluster.set(func() { h.callsNoRoll = true }) },
		"paused":   func(h *supervisor) { h.Pause(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			quietScenario(t, 4, func(b *testbed) {
				b.serveMany(20, "watch: 0s")
				var acquired int
				b.set(func() { acquired = b.sent["acquire"] })
				harm(b.beginRollout().on)
				b.awaitEnd(time.Minute)
				b.set(func() {
					if b.sent["roll"] == 0 || b.sent["acquire"] > acquired {
						t.Errorf("%d roll calls, and %d recoveries from nodes that live", b.sent["roll"], b.sent["acquire"]-acquired)
					}
				})
			})
		})
	}
}

func TestFourTimesTheNodesNeedAtMostEightTimesTheReports(t *testing.T) {
	t.Parallel()
	reportsFor := func(nodes int) (reports int) {
		synctest.Test(t, func(t *testing.T) {
			s := newSimulation(1)
			defer s.End()
			newTestbed(t, s).run(nodes/9, func(b *testbed) {
				b.fullSize(nodes, "watch: 0s", fastStore)
				b.set(func() { b.overhear = func(control.ReportOrder, control.Report) { reports++ } })
				b.rollOut(time.Minute)
			})
		})
		return reports
	}
	if few, many := reportsFor(45), reportsFor(180); many > 8*few {
		t.Errorf("a rollout takes %d full reports of 45 nodes, and %d of 180", few, many)
	}
}

func TestEachSafeguardOfTheRollCallIsMissed(t *testing.T) {
	const answers = "TestOnlyAnAnswerWithNothingNewStandsForAReport"
	cases := []mutant.Case{{
		Removal: mutant.Removal{Safeguard: "full reports until the canary has passed", Old: "rollout.Passed == 0", New: "false"},
		Package: ".", Test: "TestBadReleaseStopsAtTheCanary",
	}, {
		Removal: mutant.Removal{Safeguard: "asking the nodes of a host whose pulse is overdue", Old: "r.id == id", New: "false"},
		Package: ".", Test: "TestALostZonesNodesAreGivenUpTogether",
	}}
	for _, m := range []struct{ safeguard, with, without, test string }{
		{"a roll call counts only for the step before it", "nonce <= o.Barrier", "false", "TestARollCallFromBeforeAMoveEndedCountsForNothing"},
		{"a missing node closes the gate", "a.Nonce != nonce", "false", answers},
		{"trouble in an answer closes the gate", "!isCalm(a)", "false", answers},
		{"an answer that differs from the last report closes the gate", "a.RangesVersion != last.RangesVersion", "false", answers},
		{"new failures in an answer close the gate", "!o.owesFailures(n)", "true", answers},
	} {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.with, New: m.without}, Package: "../controller/observe", Test: m.test})
	}
	mutant.MustFail(t, cases)
}
