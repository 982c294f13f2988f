package admin

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit/browser"
)

var screenshots = flag.String("screenshots", "", "a `folder` for pictures of the dashboard")

func TestTheDashboardLeavesALeaderThatIsDeadOrFrozen(t *testing.T) {
	for name, answer := range map[string]func(ended <-chan struct{}){
		"dead":   func(<-chan struct{}) { panic(http.ErrAbortHandler) },
		"frozen": func(ended <-chan struct{}) { <-ended },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			b := w.openDashboard()
			w.apply("name: agents")
			w.intercept.Store(new(func(http.ResponseWriter, *http.Request, http.Handler) { answer(t.Context().Done()) }))
			b.AwaitText("#notice", "out of date")

			// The standby still names the old leader, and the page must not go back there.
			b.Await("location.host === %q", w.addrs[1])
			b.AwaitText("#notice", "The leader at "+w.addrs[0]+" does not answer")
			w.epoch.Add(1)
			b.AwaitText("h1", "notes")
			b.Await(`!document.querySelector(".stale") && !location.href.includes("token")`)
		})
	}
}

func TestALinkWithoutATokenCannotNameAController(t *testing.T) {
	w := newWorld(t)
	b := w.openDashboard()
	before := string(b.Evaluate(`sessionStorage.getItem("link")`))
	b.Evaluate(`addEventListener("hashchange", () => window.arrived = true); location.hash = "fleet=notes&controllers=elsewhere.invalid&fleets=x"`)
	b.Await("window.arrived")
	if after := string(b.Evaluate(`sessionStorage.getItem("link")`)); after != before {
		t.Errorf("the page's link became %s", after)
	}
}

func TestTheDashboardKeepsToItsFleet(t *testing.T) {
	w := newWorld(t)
	w.edit(func() { w.events = []fleet.Event{{Seq: 1, Message: "of the first"}} })
	b := w.openDashboard()
	b.AwaitText("#events", "of the first")

	w.apply("name: agents")
	b.AwaitText("#fleets", "agents")
	b.Evaluate("location.reload()")
	b.Await("!window.hasOwnProperty('orders')")
	b.AwaitText("h1", "notes")

	w.edit(func() { w.events = nil })
	w.remake()
	b.AwaitText("#events", "None yet")

	b.Click("#pause")
	b.AwaitText("#title", "the next release will wait")
}

func TestAViewerSeesWhoActedAndHasNoButtons(t *testing.T) {
	w := newWorld(t)
	viewer := w.token("wall", Viewer, "notes")
	w.client = w.clientWith(w.token("pipeline", Deployer, ""))
	w.deploy(fleet.Options{})
	w.client = w.clientWith(viewer)
	b := w.openDashboard()
	b.AwaitText("#releases", "pipeline")
	b.Await(`!document.getElementById("pause").checkVisibility()`)
}

const busyVerdict = `errors: 13 of 13 requests to POST /docs/{id}/edits failed, against 0.0% before; in cells "alice", "bob"; logged: no such column: <b>rev</b>`

// crowd fills the page: many nodes, previews with long names, and a rollout that has been stopped at its canary.
func (w *world) crowd() {
	for _, name := range []string{"pr-1412-faster-search-in-shared-documents", "pr-1413"} {
		w.must(w.createPreview(w.client, "notes", name))
	}
	w.deploy(fleet.Options{})
	w.condemn(busyVerdict)
	w.edit(func() {
		for i := range 180 {
			w.nodes = append(w.nodes, fleet.NodeStatus{Name: fmt.Sprintf("node-%03d", i), Host: fmt.Sprint("h", i/9), Release: 1 + i/179, State: fleet.NodeServing, Cells: i})
		}
		w.events = []fleet.Event{{Seq: 1, Kind: "verdict", Message: busyVerdict}}
		w.embellish = func(s *fleet.Status) {
			s.Stops = []fleet.Stop{
				{Name: "the rehearsal", Watch: 5 * time.Second, State: fleet.StopPassed},
				{Name: "the canary", Share: 0.02, Watch: 10 * time.Second, State: fleet.StopHere},
				{Name: "the stage at 50%", Share: 0.5, Watch: time.Hour, Manual: true, State: fleet.StopAhead},
			}
			s.Rehearsal = &fleet.Rehearsal{
				Cells:  fleet.Trials{Tried: 16700},
				Routes: []fleet.RouteTrials{{Route: "GET /docs/{id}", Trials: fleet.Trials{Tried: 900}}},
			}
			s.Conditions = []fleet.Condition{{Name: "watch_over", Met: true}, {Name: "release_healthy", Detail: busyVerdict}}
		}
	})
}

func TestTheDashboardDescribesARollout(t *testing.T) {
	w := newWorld(t)
	w.crowd()
	b := w.openDashboard()
	b.AwaitText("#stops", "Stage at 50%")
	b.AwaitText("#stops li:last-child", "for 1 h, needs promotion")
	b.AwaitText("#stops [aria-current]", "up to 2%")
	b.AwaitText("#rehearsal", "GET /docs/{id}\t900\t0\t0")
	b.AwaitText("#verdict p", `POST /docs/{id}/edits failed, against 0.0% before; in cells "alice", "bob"`)
	b.AwaitText("#verdict pre", "no such column: <b>rev</b>")

	const preview = "pr-1412-faster-search-in-shared-documents"
	b.AwaitText(".previews li", "expires")
	b.AwaitText(".previews .name", preview)
	b.Await(`document.querySelector(".previews .address").href === "http://%s.notes.pr.previews.test:8080/"`, preview)

	b.Click("#rollback")
	b.Click("#yes")
	b.AwaitText("#verdict", "followed by release 3 (rollback to release 1)")
	w.complete("notes")
	b.AwaitText("#title", "Every cell is on release 3")
	b.AwaitText("#verdict", "Release 2 was judged bad")
	b.Await(`document.getElementById("rollback").ariaDisabled === "true"`)
}

func TestTheDashboardByKeyboard(t *testing.T) {
	w := newWorld(t)
	w.crowd()
	b := w.openDashboard()
	b.AwaitText(".chosen", "Choose a node")
	b.Evaluate(`document.querySelector("#nodes [tabindex='0']").focus()`)
	b.Press("ArrowRight")
	b.Press("ArrowRight")
	b.AwaitText(".chosen", "node-002 on h0 · release 1 · Serving · 2 cells")
	w.edit(func() { w.nodes = append([]fleet.NodeStatus{}, w.nodes[1:]...) })
	b.Await(`document.querySelectorAll("#nodes button").length === 179 && document.activeElement.dataset.key === "node-002"`)
	b.Press("Tab")
	b.Await(`!document.getElementById("nodes").contains(document.activeElement)`)

	w.deploy(fleet.Options{})
	b.AwaitText("h1", "Rolling out")
	b.Evaluate(`document.getElementById("pause").focus()`)
	b.Press("Enter")
	b.AwaitText("h1", "Paused")
	b.Press("Enter")
	b.Await(`document.activeElement.id === "pause" && orders === 1`)
}

// leastContrast is WCAG's ratio for the text that has the lowest, against all that is painted behind it.
const leastContrast = `(() => {
	const canvas = document.createElement("canvas").getContext("2d", {willReadFrequently: true});
	const paint = (colour) => {
		canvas.fillStyle = colour;
		canvas.fillRect(0, 0, 1, 1);
		const [r, g, b] = [...canvas.getImageData(0, 0, 1, 1).data].map((c) => c / 255).map((c) => c <= 0.04045 ? c / 12.92 : ((c + 0.055) / 1.055) ** 2.4);
		return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
	};
	const behind = (e) => (e.parentElement && behind(e.parentElement), paint(getComputedStyle(e).backgroundColor));
	return Math.min(...[...document.body.querySelectorAll("*")]
		.filter((e) => e.checkVisibility() && [...e.childNodes].some((n) => n.nodeType === Node.TEXT_NODE && n.data.trim()))
		.map((e) => { const ratio = behind(e) / paint(getComputedStyle(e).color); return Math.max(ratio, 1 / ratio) }));
})()`

func TestTheDashboardOnEachScreen(t *testing.T) {
	w := newWorld(t)
	w.crowd()
	b := w.openDashboard()
	b.AwaitText("#stops", "Canary")
	b.Evaluate(`for (const state of ["Ready", "RollingOut", "Paused", "Bad", "Superseded"])
		document.querySelector("main").append(Object.assign(document.createElement("span"), {className: "badge " + state, textContent: state}))`)
	for name, screen := range map[string]browser.Screen{
		"desktop": {Width: 1400, Height: 1400}, "dark": {Width: 1400, Height: 1400, Dark: true}, "phone": {Width: 375, Height: 2200, Phone: true},
	} {
		b.Emulate(screen)
		b.Await("innerWidth === %d && document.documentElement.scrollWidth <= innerWidth", screen.Width)
		b.Await("%s >= 4.5", leastContrast)
		if *screenshots != "" {
			w.must(os.WriteFile(filepath.Join(*screenshots, name+".png"), b.Screenshot(), 0o644))
		}
	}

	b.Emulate(browser.Screen{Width: 375, Height: 667, Phone: true})
	b.Click("#nodes button:last-child")
	b.AwaitText(".chosen", "node-179")
	b.Click("#rollback")
	w.deploy(fleet.Options{})
	b.Click("#yes")
	b.AwaitText("#notice", "Could not roll notes back")
	b.Evaluate("scrollTo(0, document.body.scrollHeight)")
	b.Await(`scrollY > innerHeight && (({top, bottom}) => top >= 0 && bottom <= innerHeight)(document.getElementById("notice").getBoundingClientRect())`)
}
