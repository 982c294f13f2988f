package admin

import (
	"fmt"
	"testing"

	"sluice.dev/sluice/internal/controller/dashboard"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit/browser"
)

func TestDashboardInABrowser(t *testing.T) {
	w := newWorld(t)
	b := browser.Start(t)
	const markup = `<img id="injected" src="x" onerror="alert(1)">`
	w.edit(func() {
		for i := range 180 {
			w.nodes = append(w.nodes, fleet.NodeStatus{Name: fmt.Sprint("node-", i), Host: fmt.Sprint("h", i), Release: 1 + i/120, State: fleet.NodeServing})
		}
		w.events = []fleet.Event{{Seq: 1, Kind: "exit", Message: markup}}
	})
	for i := range 300 {
		w.must(w.createPreview(w.client, "notes", fmt.Sprint("pr-", i)))
	}
	w.deploy(fleet.Options{})

	b.Open("http://" + w.addrs[0] + dashboard.Path)
	b.AwaitText("#notice", "Run sluice dashboard")
	b.Await(`!document.body.textContent.includes("notes")`)

	link, err := w.client.DashboardLink(t.Context())
	w.must(err)
	b.Open(link)
	b.AwaitText("h1", "Rolling out")
	b.Await(`!location.href.includes("token") && !document.cookie`)
	b.Await(`document.querySelectorAll(".nodes .node").length === 180 && document.querySelectorAll(".previews .name").length === 300`)
	b.Await(`new Set([...document.querySelectorAll(".nodes .node")].map((n) => getComputedStyle(n).backgroundColor)).size === 2`)
	b.Await(`document.documentElement.scrollWidth <= innerWidth`)

	b.Click("#pause")
	b.AwaitText("h1", "Paused")
	confirm(b, "#resume")
	b.AwaitText("h1", "Rolling out")

	// The page stays where it is, which may be a tunnel, and the standby serves it.
	w.epoch.Add(1)
	w.condemn(markup)
	b.AwaitText("#verdict", markup)
	b.Await("location.host === %q", w.addrs[0])
	b.AwaitText("#events", markup)
	b.Click("#resume")
	b.AwaitText("#question", markup)
	b.Await(`!document.getElementById("injected")`)
	b.Click("#no")
	b.Click("#rollback")
	b.AwaitText("#question", "back to release 1")
	// A press that follows the answer at once opens no next question.
	b.Evaluate(`["no", "rollback"].forEach((id) => document.getElementById(id).click())`)
	b.Await(`!document.getElementById("confirm").open`)
	b.Click("#rollback")
	b.AwaitText("#question", "back to release 1")
	b.Click("#yes")
	b.AwaitText("#releases", "rollback to release 1")
	b.AwaitText("#releases", markup)
	if f := w.fleet("notes"); f.Newest().Number != 3 || f.Progress.Verdict(2) != markup {
		t.Errorf("after a cancelled resume and a rollback: %+v", f.Releases)
	}

	b.Click(".previews a")
	b.AwaitText("h1", "pr-0.notes")
}

// openDashboard shows "notes", and counts in window.orders the orders that the page sends.
func (w *world) openDashboard() *browser.Tab {
	b := browser.Start(w.t)
	link, err := w.client.DashboardLink(w.t.Context())
	w.must(err)
	b.Open(link)
	b.AwaitText("h1", "notes")
	b.Evaluate(`window.orders = 0; const send = fetch;
		window.fetch = (path, init) => { if (init.body?.includes('"request"')) orders++; return send(path, init) }`)
	return b
}

func TestADoubleClickGivesOneOrder(t *testing.T) {
	w := newWorld(t)
	w.apply(twoManualStages)
	w.deploy(fleet.Options{})
	b := w.openDashboard()

	at := b.Click("#pause")
	b.AwaitText("h1", "Paused")
	b.ClickAt(at, 2)
	b.ClickAt(at, 1) // Too slow to count as double.
	if orders := string(b.Evaluate("orders")); orders != "1" || !w.fleet("notes").Paused {
		t.Fatalf("%s orders for clicks on Pause", orders)
	}

	w.standAt(1)
	at = b.Click("#promote")
	b.Click("#yes")
	b.Await(`!document.getElementById("promote").checkVisibility()`)
	w.standAt(2)
	b.Await(`document.getElementById("promote").checkVisibility()`)
	b.ClickAt(at, 2)
	if orders := string(b.Evaluate("orders")); orders != "2" || w.fleet("notes").Promoted != 2 {
		t.Errorf("%s orders, with a double click on Promote", orders)
	}
}

func TestADialogLeftOpenSparesALaterRelease(t *testing.T) {
	w := newWorld(t)
	w.deploy(fleet.Options{})
	w.condemn("it crashed")
	b := w.openDashboard()
	for _, order := range []string{"resume", "rollback"} {
		verb := map[string]string{"resume": "resume notes", "rollback": "roll notes back to release 1"}[order]
		b.AwaitText("#verdict", "it crashed")
		b.Click("#" + order)
		later := w.deploy(fleet.Options{})
		w.condemn("it crashed")
		b.AwaitText(".figures b", fmt.Sprint(later))
		b.Click("#yes")
		b.AwaitText("#notice", fmt.Sprintf("Could not %s: the order was for release %d", verb, later-1))
		if f := w.fleet("notes"); f.Newest().Number != later || f.Progress.Verdict(later) == "" {
			t.Errorf("%s acted on release %d", order, later)
		}
	}
}

func TestTheDashboardShowsHealthApartFromThePhase(t *testing.T) {
	w := newWorld(t)
	b := w.openDashboard()
	b.AwaitText("#health", "Healthy")
	const problem = "<b>every</b> recent request failed"
	w.edit(func() { w.health, w.problems = fleet.Down, []string{problem} })
	b.AwaitText("#health", problem)
	b.AwaitText("#health b", "Down")
	b.AwaitText("#fleets", "Down · Ready")
	b.Await(`!document.querySelector("h1 .Ready, #fleets .Ready")`)
}
