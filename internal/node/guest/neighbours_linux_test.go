package guest_test

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestAnAdmitThatSetsHeadersRunsAgainBesideAStall(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.Attempt(r.call("a", "spin-after-admit", "bob"))
		r.awaitOutput("waiting for bob")
		q := r.call("b", "log", "")
		q.Header.Set("User", "bob")
		if a := r.Expect(q, "200 []"); len(a.Header["Set-Cookie"]) != 1 {
			r.T.Errorf("the answer's header is %q", a.Header)
		}
	})
}

func TestATasksTransactionGivesItsCellBackBesideAStall(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.Expect(r.call("a", "start", "wait-in-transaction "+r.gate), "200 ok")
		r.awaitOutput("waiting at the gate")
		r.Expect(r.call("b", "start", "compute "+r.gate), "200 ok")
		r.awaitOutput("computing")
		r.Expect(r.call("a", "note", "meanwhile"), "200 ok")
		r.openGate()
		r.awaitLog("a", "[meanwhile, transacted, result wait-in-transaction passed]")
		r.awaitLog("b", "[result compute computed]")
	})
}

func TestABriefStallDoesNotUndoALongWait(t *testing.T) {
	testkit.Slow(t)
	inRig(t, func(t *testing.T, r *rig) {
		waiting := r.Attempt(r.call("a", "wait", r.gate))
		r.awaitOutput("waiting at the gate")
		const waited = 3 * time.Second
		time.Sleep(waited)
		reruns, began := r.count("guest_reruns_total", ""), time.Now()
		r.Expect(r.call("b", "stall", ""), "200 ok")
		if r.count("guest_reruns_total", "") > 0 && reruns == 0 && time.Since(began) < waited/2 {
			t.Error("the handler has had to begin again")
		}
		r.openGate()
		r.ExpectFrom(waiting, "200 [before, after]")
	})
}
