package admin

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/controller/dashboard"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit/browser"
)

// confirm presses a button, and says yes to its question.
func confirm(b *browser.Tab, button string) {
	b.Click(button)
	b.Click("#yes")
}

func TestNoTapsInOnePlaceLetAReleaseSpread(t *testing.T) {
	for _, button := range []string{"promote", "resume"} {
		t.Run(button, func(t *testing.T) {
			w := newWorld(t)
			w.atStage()
			b := w.openDashboard()
			b.Emulate(browser.Screen{Width: 640, Height: 280, Phone: true})
			b.Await("innerWidth === 640")
			if button == "resume" {
				b.Click("#pause")
				b.Click("#notice button")
				b.Evaluate("orders = 0")
			}
			b.Click("#" + button)
			if value[int](w, b, "orders") != 0 {
				t.Fatal("one tap gave the order")
			}
			// Scrolling and the screen's size can put the button just where the answer was.
			at := w.lowerEdge(b, "yes")
			b.Click("#no")
			b.Evaluate(fmt.Sprintf(`Object.assign(document.getElementById(%q).style, {position: "fixed", left: "%fpx", top: "%fpx", width: "80px", zIndex: 2})`, button, at.X-10, at.Y-10))
			for range 3 {
				b.Await(`!document.body.ariaBusy && !document.querySelector(":is(#yes, #%s)[aria-disabled=true]")`, button)
				b.ClickAt(at, 1)
			}
			if value[int](w, b, "orders") != 0 {
				t.Fatal("three slow taps gave the order")
			}
			b.Click("#yes")
			b.Await("orders === 1")
		})
	}
}

// The standby names a leader that has been started again, and so serves the page, but no fleet.
func TestThePageStaysWithAControllerThatAnswers(t *testing.T) {
	w := newWorld(t)
	w.deploy(fleet.Options{})
	b := w.openDashboard()
	w.handle(func(rw http.ResponseWriter, r *http.Request, api http.Handler) {
		switch {
		case strings.HasPrefix(r.URL.Path, dashboard.Path):
			api.ServeHTTP(rw, r)
		case r.URL.Path == string(Leader):
			_ = json.NewEncoder(rw).Encode(Leadership{Leader: cluster.Leader{AdminAddr: w.addrs[1]}})
		default:
			http.Error(rw, fleet.ErrNotLeader.Error(), http.StatusServiceUnavailable)
		}
	})
	b.Await(`location.host !== %q || document.querySelector("[data-controller]")`, w.addrs[0])
	if host := value[string](w, b, "location.host"); host != w.addrs[0] {
		t.Fatalf("the page has left for %s", host)
	}
	b.Click("#pause")
	b.AwaitText("#notice", "not known yet")
	w.intercept.Store(nil)
	b.AwaitText("#notice", "Paused notes")
}

func TestAPageThatHasLeftADeadLeaderStillTakesAPause(t *testing.T) {
	w := newWorld(t)
	w.deploy(fleet.Options{})
	b := w.openDashboard()
	w.handle(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	b.Await("location.host === %q", w.addrs[1])
	b.AwaitText("#notice", "The leader at "+w.addrs[0]+" does not answer")
	b.Click("#pause")
	b.AwaitText("#notice", "not known yet")
	w.epoch.Add(1)
	b.AwaitText("#notice", "Paused notes")
	if !w.fleet("notes").Paused {
		t.Error("the fleet is not paused")
	}
}

func TestNothingLeadsFromAStandbyToALeaderWhosePortRefusesConnections(t *testing.T) {
	w := newWorld(t)
	w.deploy(fleet.Options{})
	b := w.openDashboard()
	w.servers[0].Close()
	b.Await("location.host === %q", w.addrs[1])
	b.AwaitText("#notice", "The leader at "+w.addrs[0]+" does not answer")
	b.Click("#pause")
	b.AwaitText("#notice", "not known yet")
	b.Await(`!document.querySelector("#notice :is(a, button)")`)
	w.epoch.Add(1)
	b.AwaitText("#notice", "Paused notes")
	if !w.fleet("notes").Paused {
		t.Error("the fleet is not paused")
	}
}

func TestANoticeOfAPauseEndsWithThePause(t *testing.T) {
	w := newWorld(t)
	w.deploy(fleet.Options{})
	b := w.openDashboard()
	b.Click("#pause")
	b.AwaitText("#notice", "Paused notes")
	b.Evaluate("location.reload()")
	b.Await("!window.hasOwnProperty('orders')")
	b.AwaitText("h1", "Paused")
	w.edit(func() {
		f := w.fleets["notes"]
		f.Paused = false
		w.fleets["notes"] = f
	})
	b.AwaitText("h1", "Rolling out")
	if notice := value[string](w, b, `document.getElementById("notice").textContent`); strings.Contains(notice, "Paused") {
		t.Errorf("the page still says %q", notice)
	}
}
