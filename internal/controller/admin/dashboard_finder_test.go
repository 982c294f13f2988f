package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/chart"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/logs"
	"sluice.dev/sluice/internal/testkit/browser"
)

// troubledCell is a name that must stay text.
const troubledCell = `<img id="injected">`

// withTroubledCell gives "notes" a rollout, a cell that fails on a slow host, and a gateway that is gone.
func (w *world) withTroubledCell(laterLines ...string) {
	w.deploy(fleet.Options{})
	now, about := time.Now(), "cell="+strconv.Quote(troubledCell)
	lines := []string{
		`level=INFO msg="saved a note" ` + about + ` request=1111111111111111`,
		`level=ERROR msg="a handler panicked" ` + about + ` request=2222222222222222 error="index out of range" stack="main.add()\n\tmain.go:42\n"`,
		`level=ERROR msg="a request failed" ` + about + ` request=2222222222222222 handler="POST /notes" status=500`,
		`level=INFO msg="of another cell" cell=bob`,
	}
	mux := http.NewServeMux()
	rpc.Handle(mux, logs.SearchPath, func(_ context.Context, o logs.Order) (found logs.Found, _ error) {
		for _, line := range slices.Concat(lines, laterLines) {
			if line = "time=" + now.Format(time.RFC3339) + " " + line; o.Matches(line) {
				found.Entries = append(found.Entries, logs.Entry{Time: now, Node: "notes-2-a", Host: "h1", Release: 2, Line: line})
			}
		}
		return found, nil
	})
	host, gone := httptest.NewServer(mux), httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	w.t.Cleanup(host.Close)
	w.t.Cleanup(gone.Close)
	traffic := chart.Traffic{Since: now.Unix() - 1000, Until: now.Unix() + 199, StepSeconds: 10}
	for step := int64(-100); step < 20; step++ {
		began, moved := now.Unix()+10*step, uint64(max(step, 0))*40
		traffic.Points = append(traffic.Points, chart.Point{Began: began, Release: 1, Figures: chart.Figures{Requests: 1000 - moved, P50: 4 * time.Millisecond, P99: 16 * time.Millisecond}})
		if moved > 0 {
			traffic.Points = append(traffic.Points, chart.Point{Began: began, Release: 2, Figures: chart.Figures{Requests: moved, Errors: uint64(step / 18), P50: 4 * time.Millisecond, P99: 64 * time.Millisecond}})
		}
	}
	w.edit(func() {
		w.traffic = traffic
		w.hosts[0].Slow, w.hosts[0].SlowDetail = "disk", "its disk takes 900 ms, and its peers' 2 ms"
		w.nodes = []fleet.NodeStatus{{Name: "notes-2-a", Host: "h1", Release: 2, State: fleet.NodeServing}}
		w.holders = map[keyspace.Range]lease.Node{keyspace.Root: {Name: "notes-2-a"}}
		w.processes = []fleet.Process{
			{Role: "supervisor", Name: "h1", Addr: host.Listener.Addr().String()}, {Role: "gateway", Name: "g1", Addr: gone.Listener.Addr().String()},
		}
	})
}

func findCell(b *browser.Tab, cell string) {
	b.Evaluate(fmt.Sprintf(`document.getElementById("find-cell").value = %q`, cell))
	b.Click("#search")
}

func TestTheDashboardTellsWhatHappenedToOneUser(t *testing.T) {
	w := newWorld(t)
	w.withTroubledCell()
	b := w.openDashboard()
	b.AwaitText("#health", "Healthy overall · 2 of 61,000 requests failed")
	b.AwaitText("#slow-hosts", "h1 is slow (disk) · it has 1 node of this fleet")
	b.AwaitText("#slow-hosts", "Its disk takes 900 ms")
	b.AwaitText("#traffic .legend", "release 2: 7,600 requests, 2 failed")
	b.Await(`[...document.querySelectorAll("#traffic figure")].map((f) => f.querySelectorAll("path").length + "/" + f.querySelectorAll(".mark").length).join() === "2/2,1/2,2/2"`)

	for name, screen := range map[string]browser.Screen{"desktop": {Width: 1400, Height: 1200}, "phone": {Width: 375, Height: 2100, Phone: true, Dark: true}} {
		b.Emulate(screen)
		b.Evaluate(`document.getElementById("find").reset()`)
		findCell(b, troubledCell)
		b.AwaitText("#found", "3 lines, newest first, with 2 errors")
		b.AwaitText("#found .place", strconv.Quote(troubledCell)+" go to notes-2-a on h1, with release 2. That host is slow (disk).")
		b.AwaitText("#found pre", "main.go:42")
		b.AwaitText("#found", "The gateway g1 was not searched")
		b.Await(`!document.getElementById("injected") && innerWidth === %d && document.documentElement.scrollWidth <= innerWidth`, screen.Width)
		b.Await("%s >= 4.5", leastContrast)
		if *screenshots != "" {
			w.must(os.WriteFile(filepath.Join(*screenshots, "finder-"+name+".png"), b.Screenshot(), 0o644))
		}
		b.Click("#errors-only")
		b.Await(`document.querySelectorAll(".lines li").length === 2`)
		b.Click(`[data-request="2222222222222222"]`)
		b.AwaitText("#found", "2 lines, newest first")
		b.AwaitText("#found .place", strconv.Quote(troubledCell))
	}
	findCell(b, "..")
	b.AwaitText("#found .alarm", "a cell's name must not be")
}

func TestAViewerFindsACellsNodeButNotItsLogs(t *testing.T) {
	w := newWorld(t)
	w.withTroubledCell()
	w.client = w.clientWith(w.token("watcher", Viewer, ""))
	b := w.openDashboard()
	b.AwaitText("#traffic .legend", "release 2")
	findCell(b, troubledCell)
	b.AwaitText("#found .place", "go to notes-2-a")
	b.AwaitText("#found", "the role deployer")
	b.Await(`!document.querySelector("#found :is(li, button)")`)
}

func TestTheDashboardSaysWhyAFleetStandsStill(t *testing.T) {
	w := newWorld(t)
	w.apply("name: unused")
	w.apply(twoManualStages)
	w.deploy(fleet.Options{})
	w.standAt(1)
	b := w.openDashboard()
	b.AwaitText("h1", "Awaits promotion")
	b.AwaitText("#fleets", "Healthy · Awaits promotion")
	w.condemn("it crashed")
	b.AwaitText("h1", "Rollout stopped")

	b.Click(`#fleets [data-key="unused"]`)
	b.AwaitText("h1", "Not deployed")
	b.AwaitText("#health", "Not serving")
}

func TestOnlyErrorsFindsThoseBehindManyOtherLines(t *testing.T) {
	w := newWorld(t)
	w.withTroubledCell(slices.Repeat([]string{`level=INFO msg="no ERROR"`}, 300)...)
	b := w.openDashboard()
	findCell(b, "")
	b.AwaitText("#found", "The last 200 lines")
	b.Click("#errors-only")
	b.AwaitText("#found", "2 lines, newest first, with 2 errors")
}

func TestNoCellsNameLooksLikeAnothers(t *testing.T) {
	w := newWorld(t)
	w.withTroubledCell(`level=INFO msg="for \u202eecila" cell="\u202eecila"`, `level=INFO msg=saved cell="alice "`, `level=INFO msg=saved cell="ali\u200bce"`)
	w.edit(func() { w.events = []fleet.Event{{Seq: 1, Message: "inspected", Cell: "a  b"}} })
	b := w.openDashboard()
	for name, shown := range map[string]string{"\u202eecila": `"\u{202e}ecila"`, "alice ": `"alice "`, "ali\u200bce": `"ali\u{200b}ce"`, "bob": "bob"} {
		findCell(b, name)
		b.AwaitText("#found .place", shown+" go to")
		b.AwaitText("#found .lines", "cell="+shown)
		b.Await(`!document.body.innerText.includes("\u202e")`)
	}
	b.AwaitText("#events", `cell "a  b"`)
}

func TestOnlyErrorsShowsRefusalsOfTheCellInTheBox(t *testing.T) {
	w := newWorld(t)
	w.withTroubledCell(`level=INFO msg="a request was refused" cell=bob status=422`, `level=INFO msg="the gateway refused a request" cell=bob status=413`)
	b := w.openDashboard()
	findCell(b, troubledCell)
	b.AwaitText("#found", "3 lines")
	b.Evaluate(`document.getElementById("find-cell").value = "bob"`)
	b.Click("#errors-only")
	b.AwaitText("#found .place", "Requests for bob go to")
	b.AwaitText("#found .place", "does not show that the cell exists")
	b.AwaitText("#found", "2 lines, newest first, with 2 errors")
	b.AwaitText("#found .lines", "status=413")
}

func TestFindFollowsACellFromItsDeadNode(t *testing.T) {
	w := newWorld(t)
	w.withTroubledCell()
	b := w.openDashboard()
	findCell(b, "bob")
	b.AwaitText("#found .place", "go to notes-2-a")
	w.edit(func() {
		w.nodes = []fleet.NodeStatus{{Name: "notes-2-a", Host: "h1", Release: 2, State: fleet.NodeLost}, {Name: "notes-2-b", State: fleet.NodeServing}}
	})
	b.AwaitText("#found .place", "That node is lost.")
	w.edit(func() {
		w.nodes, w.holders = w.nodes[1:], map[keyspace.Range]lease.Node{keyspace.Root: {Name: "notes-2-b"}}
	})
	b.AwaitText("#found .place", "go to notes-2-b")
}
