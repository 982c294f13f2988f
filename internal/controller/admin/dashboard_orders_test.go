package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit/browser"
)

var phone = browser.Screen{Width: 375, Height: 667, Phone: true}

// handle puts a function between the network and the first server.
func (w *world) handle(f func(http.ResponseWriter, *http.Request, http.Handler)) {
	w.intercept.Store(&f)
}

// delay makes each answer of the first server take so long.
func (w *world) delay(d time.Duration) {
	w.handle(func(rw http.ResponseWriter, r *http.Request, api http.Handler) {
		time.Sleep(d)
		api.ServeHTTP(rw, r)
	})
}

// atStage has a rollout wait at its first manual stage, with the reason that a controller gives.
func (w *world) atStage() {
	w.apply(twoManualStages)
	w.deploy(fleet.Options{})
	w.standAt(1)
	w.edit(func() {
		w.embellish = func(s *fleet.Status) {
			waits := fleet.Condition{Name: "promoted", Detail: "the stage at 25% waits for an operator to promote it"}
			if w.fleets["notes"].Paused {
				waits = fleet.Condition{Name: "not_paused", Detail: "paused"}
			}
			s.Conditions, s.Reason = []fleet.Condition{waits}, waits.String()
		}
	})
}

func value[T any](w *world, b *browser.Tab, expression string) (v T) {
	w.t.Helper()
	w.must(json.Unmarshal(b.Evaluate(expression), &v))
	return v
}

// lowerEdge is the middle of an element's lower edge, which is the first place to be taken by what lies below.
func (w *world) lowerEdge(b *browser.Tab, id string) browser.Point {
	b.Await("document.getElementById(%q).ariaDisabled !== 'true'", id)
	return value[browser.Point](w, b, fmt.Sprintf("(({x, width, bottom}) => ({x: x + width / 2, y: bottom - 3}))(document.getElementById(%q).getBoundingClientRect())", id))
}

func TestASecondTapOnPauseDoesNotPromote(t *testing.T) {
	w := newWorld(t)
	w.atStage()
	b := w.openDashboard()
	b.Emulate(phone)
	b.Await("innerWidth === %d", phone.Width)
	at := w.lowerEdge(b, "pause")
	b.TapAt(at)
	b.AwaitText("h1", "Paused")
	if under := value[string](w, b, fmt.Sprintf("document.elementFromPoint(%f, %f).id", at.X, at.Y)); under != "pause" {
		t.Errorf("the finger is now over %q", under)
	}
	time.Sleep(450 * time.Millisecond)
	b.TapAt(at)
	time.Sleep(450 * time.Millisecond)
	if f := w.fleet("notes"); value[int](w, b, "orders") != 1 || !f.Paused || f.Promoted != 0 {
		t.Errorf("%s orders: paused is %t, and %d stops are promoted", b.Evaluate("orders"), f.Paused, f.Promoted)
	}
}

func TestASecondTapOnPromoteDoesNotPassTheNextStage(t *testing.T) {
	w := newWorld(t)
	w.atStage()
	// The rollout is at its next stage at once.
	w.handle(func(rw http.ResponseWriter, r *http.Request, api http.Handler) {
		if api.ServeHTTP(rw, r); r.URL.Path == string(Promote) {
			w.standAt(2)
		}
	})
	b := w.openDashboard()
	// The page presses the button itself, so that a busy machine cannot make the second press a late one.
	b.Evaluate(`new MutationObserver(() => { const button = document.getElementById("promote");
		if (button.textContent.includes("50%") && !window.pressed) { window.pressed = true; button.click() } }).observe(document.body, {subtree: true, childList: true})`)
	confirm(b, "#promote")
	b.Await("window.pressed")
	if orders := value[int](w, b, "orders"); orders != 1 || value[bool](w, b, "document.getElementById('confirm').open") {
		t.Fatalf("%d orders, or a second question", orders)
	}
	confirm(b, "#promote")
	b.AwaitText("#notice", "Promoted release 2 of notes past 50%")
}

func TestAnOrderFollowsThePageToTheNextLeader(t *testing.T) {
	for _, applied := range []bool{false, true} {
		t.Run(fmt.Sprint("applied=", applied), func(t *testing.T) {
			w := newWorld(t)
			w.deploy(fleet.Options{})
			b := w.openDashboard()
			var frozen atomic.Bool
			w.handle(func(rw http.ResponseWriter, r *http.Request, api http.Handler) {
				if r.URL.Path == string(Pause) && !frozen.Swap(true) && applied {
					api.ServeHTTP(httptest.NewRecorder(), r)
				}
				if frozen.Load() {
					<-t.Context().Done()
					return
				}
				api.ServeHTTP(rw, r)
			})
			receipts := len(w.fleet("notes").Receipts)
			b.Click("#pause")
			b.Await("location.host === %q", w.addrs[1])
			b.AwaitText("#notice", "not known yet")
			w.epoch.Add(1)
			b.AwaitText("#notice", "Paused notes")
			if f := w.fleet("notes"); !f.Paused || len(f.Receipts) != receipts+1 {
				t.Errorf("paused is %t, after %d orders", f.Paused, len(f.Receipts)-receipts)
			}
		})
	}
}

// loseTheStore makes each promotion fail as it does when the leader has no store. The first may have landed.
func (w *world) loseTheStore(landed bool) {
	w.handle(func(rw http.ResponseWriter, r *http.Request, api http.Handler) {
		if r.URL.Path != string(Promote) {
			api.ServeHTTP(rw, r)
			return
		}
		if landed {
			api.ServeHTTP(httptest.NewRecorder(), r)
		}
		http.Error(rw, fleet.ErrNotLeader.Error(), http.StatusServiceUnavailable)
	})
}

func TestAnOrderWithoutAnAnswerIsUnknownUntilItHasOne(t *testing.T) {
	w := newWorld(t)
	w.atStage()
	b := w.openDashboard()
	w.loseTheStore(true)
	confirm(b, "#promote")
	b.AwaitText("#notice", "not known yet")
	w.standAt(2)
	b.Evaluate("location.reload()")
	b.Await("!window.hasOwnProperty('orders')")
	b.AwaitText("#notice", "not known yet")
	w.intercept.Store(nil)
	b.AwaitText("#notice", "Promoted release 2 of notes past 25%")
	if promoted := w.fleet("notes").Promoted; promoted != 2 {
		t.Errorf("%d stops are promoted", promoted)
	}
}

func TestAnOldOrderIsSettledAndNotSentAgain(t *testing.T) {
	for landed, want := range map[bool]string{false: "did not take effect", true: "Promoted release 2"} {
		t.Run(want, func(t *testing.T) {
			w := newWorld(t)
			w.atStage()
			b := w.openDashboard()
			w.loseTheStore(landed)
			confirm(b, "#promote")
			b.AwaitText("#notice", "not known yet")
			b.Evaluate("const now = Date.now; Date.now = () => now() + 3600e3") // A laptop has slept.
			b.AwaitText("#notice", want)
			if promoted := w.fleet("notes").Promoted != 0; promoted != landed {
				t.Errorf("promoted is %t", promoted)
			}
		})
	}
}

func TestNoOrderGoesToTheFleetThatWasLeft(t *testing.T) {
	w := newWorld(t)
	w.apply("name: other")
	b := w.openDashboard()
	at := w.lowerEdge(b, "pause")
	arrived := make(chan struct{})
	w.handle(func(rw http.ResponseWriter, r *http.Request, api http.Handler) {
		if strings.HasSuffix(r.URL.Path, "status") {
			select {
			case <-arrived:
			case <-t.Context().Done():
			}
		}
		api.ServeHTTP(rw, r)
	})
	b.Click(`#fleets [data-key="other"]`)
	b.AwaitText("#fleets .selected", "other")
	b.ClickAt(at, 1)
	close(arrived)
	b.AwaitText("h1", "other")
	if w.fleet("notes").Paused {
		t.Fatal("the former fleet is paused")
	}
	b.Click("#pause")
	b.AwaitText("#notice", "Paused other")
}

func TestNothingUnderADialogActsJustAfterItCloses(t *testing.T) {
	w := newWorld(t)
	w.atStage()
	b := w.openDashboard()
	b.Click("#rollback")
	b.Await("document.getElementById('promote').ariaDisabled !== 'true'")
	// The page taps by itself, so that a busy machine cannot make the second tap a late one.
	b.Evaluate(`for (const id of ["no", "promote", "pause"]) document.getElementById(id).click()`)
	if orders := value[int](w, b, "orders"); orders != 0 {
		t.Fatalf("%d orders", orders)
	}
	confirm(b, "#promote")
	b.AwaitText("#notice", "Promoted release 2 of notes past 25%")
}

func TestAPressOnAPageThatIsOutOfDateIsKeptOrRefused(t *testing.T) {
	w := newWorld(t)
	w.atStage()
	b := w.openDashboard()
	// The leader says that it leads, and so keeps the page, but answers nothing else.
	w.handle(func(rw http.ResponseWriter, r *http.Request, api http.Handler) {
		if r.URL.Path == string(Leader) {
			api.ServeHTTP(rw, r)
		} else {
			http.Error(rw, fleet.ErrNotLeader.Error(), http.StatusServiceUnavailable)
		}
	})
	b.AwaitText("#notice", "out of date")
	confirm(b, "#promote")
	b.AwaitText("#notice", "Could not promote")
	b.Click("#pause")
	b.AwaitText("#notice", "the order to pause notes is not known yet")
	w.intercept.Store(nil)
	b.AwaitText("#notice", "Paused notes")
	if f := w.fleet("notes"); !f.Paused || f.Promoted != 0 {
		t.Errorf("paused is %t, and %d stops are promoted", f.Paused, f.Promoted)
	}
}

func TestAnOrderGivenAsThePageLeavesGoesWithIt(t *testing.T) {
	w := newWorld(t)
	w.deploy(fleet.Options{})
	b := w.openDashboard()
	w.lowerEdge(b, "pause")
	w.handle(func(rw http.ResponseWriter, r *http.Request, api http.Handler) {
		if r.URL.Path == string(Pause) {
			<-t.Context().Done()
		} else {
			api.ServeHTTP(rw, r)
		}
	})
	// The other controller answers only after the press, so the move is still under way then.
	pressed, press := context.WithCancel(t.Context())
	other := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		<-pressed.Done()
		w.servers[1].Config.Handler.ServeHTTP(rw, r)
	}))
	t.Cleanup(other.Close)
	b.Evaluate(`import("./api.js").then((api) => window.api = api)`)
	b.Await("window.api")
	b.Evaluate(fmt.Sprintf(`api.moveTo(%q); document.getElementById("pause").click()`, other.Listener.Addr()))
	press()
	b.Await("location.host === %q", other.Listener.Addr())
	w.epoch.Add(1)
	b.AwaitText("#notice", "Paused notes")
}
