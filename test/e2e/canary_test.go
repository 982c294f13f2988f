package e2e

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func TestAFleetOfOneNodeHasASmallCanaryAndRollsBackInPlace(t *testing.T) {
	for flaw, verdict := range map[string][]string{
		"fails-writes":       {"errors: ", "POST /entries", "logged: the app answered 500: no room"},
		"turns-writers-away": {"rejections: ", "POST /entries", "logged: the app answered 403"},
		"blanks":             {"invariants: ", "POST /entries", "logged: App.Check fails: something is blank"},
	} {
		t.Run(flaw, func(t *testing.T) {
			d := startDiary(t, 1, "{rehearse: 1s, canary: 5%, compare: report}")
			old := d.AwaitProcess(servingNode)
			defer d.startTraffic()()
			d.wantVerdict(flaw, verdict...)
			if reached := d.on(2); reached == 0 || reached > diaryCells/20 {
				t.Errorf("the release reached %d of %d cells", reached, diaryCells)
			}

			d.Run("rollback", fleet, "--wait")
			d.failed.Store(0)
			d.each(d.write)
			d.wantUnharmed(3)
			if nodes := testkit.Must(d.Rig.Nodes(d.Context(), fleet)); !slices.ContainsFunc(nodes, func(p rig.Process) bool { return p.PID == old.PID && p.Release == 3 }) {
				t.Errorf("%+v has not stayed: %+v", old, nodes)
			}
		})
	}
}

func TestAQuietFleetFinishesUnproven(t *testing.T) {
	d := startDiary(t, 2, "{watch: 1s}")
	d.Run("deploy", fleet, diaryWith(t, "migrates"), "--wait")
	if status := testkit.Must(d.status()); !status.Done || !status.Unproven || !strings.Contains(d.Run("status", fleet), "nproven") {
		t.Errorf("the status is %+v, and reads\n%s", status, d.Run("status", fleet))
	}
	d.wantUnharmed(2)
	testcluster.Await(d.Cluster, d.status, func(s record.Status) bool { return !s.Unproven })
}

func TestACheckThatFailsIsAVerdictAndOneThatIsSilentAPause(t *testing.T) {
	var answers atomic.Bool
	check := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !answers.Load() {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(http.StatusInternalServerError)
	}))
	t.Cleanup(check.Close)
	d := startDiary(t, 2, "{watch: 0s, checks: ['"+check.URL+"/health']}")
	d.Run("deploy", fleet, diaryWith(t, "migrates"))
	paused := testcluster.Await(d.Cluster, d.status, func(s record.Status) bool {
		return s.Phase == record.Paused && strings.Contains(s.Reason, "does not answer")
	})
	answers.Store(true)
	judged := testcluster.Await(d.Cluster, d.status, func(s record.Status) bool { return s.Verdict != "" })
	if paused.Verdict != "" || !strings.HasSuffix(judged.Verdict, "/health answered 500") || judged.Moved == 1 {
		t.Errorf("the status was %+v, and is %+v", paused, judged)
	}
}

// A tenth of this fleet is two nodes.
func TestStepsWidenByThemselves(t *testing.T) {
	const nodes = 20
	d := startDiary(t, nodes, "{watch: 0s}")
	defer d.startTraffic()()
	d.Run("deploy", fleet, diaryWith(t, "meddles"), "--wait")
	if steps := testkit.Must(d.status()).Rollout.Steps; steps >= nodes || steps <= nodes/2 {
		t.Errorf("%d nodes took %d steps", nodes, steps)
	}
	d.wantUnharmed(2)
}
