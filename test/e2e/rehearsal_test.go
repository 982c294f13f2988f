package e2e

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// listen opens sockets on some cells. The function that it returns checks that they are open, and have had no message.
func (d *diary) listen() (wantSilence func()) {
	const sockets = 100
	heard := make(chan error, sockets)
	for cell := range sockets {
		//nolint:bodyclose // The connection has the body.
		conn, _, err := websocket.Dial(d.Context(), "ws://"+d.Rig.Gateway+"/"+strconv.Itoa(cell)+"/live", &websocket.DialOptions{Host: fleet + ".localhost"})
		d.Must(err)
		d.t.Cleanup(func() { _ = conn.CloseNow() })
		go func() {
			_, _, err := conn.Read(d.t.Context())
			heard <- err
		}()
	}
	return func() {
		if len(heard) > 0 {
			d.t.Errorf("%d sockets had a message or were closed: %v", len(heard), <-heard)
		}
	}
}

func TestNothingEscapesARehearsalThatCrashesOrPasses(t *testing.T) {
	d := startDiary(t, 2, "{rehearse: 2s, watch: 0s, compare: report}")
	wantSilence := d.listen()
	defer d.startTraffic()()
	d.wantVerdict("meddles-and-crashes", "crashes: ", "GET /entries")
	d.wantUnharmed(1)

	d.Run("deploy", fleet, diaryWith(t, "meddles"), "--wait")
	d.wantUnharmed(3)
	if wantSilence(); len(d.signed("meddled")) == 0 {
		t.Error("nothing was rehearsed")
	}
}

// The rehearsals have written, and never end. So a request that waited for one would never be answered.
func TestNoRequestWaitsForARehearsal(t *testing.T) {
	d := startDiary(t, 2, "{rehearse: 2s}")
	defer d.startTraffic()()
	d.Run("deploy", fleet, diaryWith(t, "hangs"))
	testcluster.Await(d.Cluster, func() (int, error) { return len(d.signed("hangs in ")), nil }, func(n int) bool { return n > 0 })
	d.each(d.write)
	status := testcluster.Await(d.Cluster, d.status, func(s record.Status) bool { return s.Verdict != "" })
	if !strings.HasPrefix(status.Verdict, "hangs: ") || !strings.Contains(status.Verdict, "GET /entries") {
		t.Errorf("the verdict is %q", status.Verdict)
	}
	d.wantUnharmed(1)
}

func TestRehearsalsStopWhatNoUserShouldMeet(t *testing.T) {
	d := startDiary(t, 2, "{rehearse: 3s, rehearseWrites: true}")
	defer d.startTraffic()()
	d.wantVerdict("exits", "never ready: ", "logged: ", "DIARY_KEY is not set")
	d.wantVerdict("fails-searches", "errors: ", "GET /search", "it answers 500 Internal Server Error: no index")
	d.wantVerdict("fails-writes", "errors: ", "POST /entries")
	d.wantVerdict("blanks", "invariants: ", "POST /entries", "something is blank")
	d.wantUnharmed(1)
}

func TestCheckStopsAMigrationThatDamagesOneColdCell(t *testing.T) {
	d := startDiary(t, 2, "{watch: 0s}")
	wantAnswer(t, d.Cluster, post("/cold/entries", "odd", nil), http.StatusOK, "")
	d.wantVerdict("migrates-to-blanks", "invariants: ", `"cold"`, "something is blank")
	wantAnswer(t, d.Cluster, get("/cold/entries"), http.StatusOK, "1")
	if text := d.Run("cell", "query", fleet, "cold", "SELECT text FROM entries"); !strings.Contains(text, "odd") {
		t.Errorf("the cell has %q", text)
	}
}

func (d *diary) dryRun(flaw string) (result record.DryRun, exit int) {
	d.t.Helper()
	command := d.Rig.Command(d.Context(), "deploy", fleet, diaryWith(d.t, flaw), "--dry-run", "--json")
	var said strings.Builder
	command.Stderr = &said
	printed, failure := command.Output()
	if err := json.Unmarshal(printed, &result); err != nil {
		d.t.Fatalf("%s: %v: %s", flaw, errors.Join(failure, err), &said)
	}
	return result, command.ProcessState.ExitCode()
}

func TestADryRunReportsAndMovesNothing(t *testing.T) {
	d := startDiary(t, 2, "{rehearse: 2s}")
	wantAnswer(t, d.Cluster, post("/cold/entries", "odd", nil), http.StatusOK, "")
	defer d.startTraffic()()
	nodes := func() (names []string) {
		for _, p := range testkit.Must(d.Rig.Nodes(d.Context(), fleet)) {
			names = append(names, p.Name)
		}
		return slices.Sorted(slices.Values(names))
	}
	before := nodes()

	good, exit := d.dryRun("migrates")
	if exit != 0 || good.Verdict != "" || good.Cells.Tried <= diaryCells || len(good.Routes) == 0 || good.Routes[0].Route != "GET /entries" || good.Routes[0].Tried == 0 {
		t.Errorf("a good program: exit %d, %+v", exit, good)
	}
	if searches := good.Routes[len(good.Routes)-1]; searches.Differed != searches.Tried || good.Routes[0].Differed > 0 {
		t.Errorf("only searches have changed, and the routes are %+v", good.Routes)
	}
	for flaw, want := range map[string]string{"fails-searches": "GET /search", "migrates-to-blanks": `"cold"`, "meddles-and-crashes": "crashes: "} {
		if bad, exit := d.dryRun(flaw); exit != 1 || !strings.Contains(bad.Verdict, want) {
			t.Errorf("%s: exit %d, %+v", flaw, exit, bad)
		}
	}
	d.wantUnharmed(1)
	awaitSchemas(d.Cluster, record.SchemaStatus{Migrations: 1, Cells: diaryCells + 1})
	if status := d.Await(fleet, rig.Status.Ready); status.Release != 1 || !slices.Equal(nodes(), before) {
		t.Errorf("the status is %+v, and the nodes %v were %v", status, nodes(), before)
	}

	// Neither a verdict nor a migration of a dry run stands in a release's way.
	d.Run("deploy", fleet, diaryWith(t, "meddles"))
	if status := testkit.Must(d.status()); status.Release != 2 || status.Verdict != "" {
		t.Errorf("the next deploy has the status %+v", status)
	}
}
