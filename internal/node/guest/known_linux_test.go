package guest_test

import (
	"net/http"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/testkit"
)

func TestK4_9ATaskThatKillsItsProcessLosesNoOther(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.Expect(r.call("a", "start", "wait "+r.gate), "200 ok")
		r.awaitOutput("waiting at the gate")
		r.Expect(r.call("b", "start", "die"), "200 ok")
		resultOf := func(cell string) (log string) {
			Eventually(t, "the task has a result", func() bool {
				log = string(r.Expect(r.call(cell, "log", ""), "200").Body)
				return log != "[]"
			})
			return log
		}
		resultOf("b")
		r.openGate()
		got := resultOf("a")
		testkit.KnownIssue(t, got != "[result wait passed]", "the other cell has %s", got)
	})
}

func TestSERVE6ALongHandlerEndsBesideAnEndlessLoop(t *testing.T) {
	testkit.Slow(t)
	const limit = 8 * time.Second
	inRig(t, func(t *testing.T, r *rig) {
		waiting := r.Attempt(r.call("a", "wait", r.gate))
		r.awaitOutput("waiting at the gate")
		time.Sleep(limit * 6 / 10)
		r.Attempt(r.call("b", "block", ""))
		r.awaitOutput("spinning")
		r.openGate()
		got := <-waiting
		testkit.KnownIssue(t, got.Status != http.StatusOK, "the sound handler got %s", Describe(got))
	}, func(l *launch.Limits) { l.HandlerMillis = limit.Milliseconds() })
}
