package node

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/link"
)

func TestIdempotencyKeyLastsTenMinutesAcrossOwners(t *testing.T) {
	for name, change := range map[string]func(*world){"a rollout": (*world).rollOut, "a crash": (*world).crash} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, counter(nil))
				time.Sleep(time.Minute)
				w.expect(keyed(w.request("a", "/"), "k"), "200 n=1.")
				time.Sleep(5 * time.Minute)
				change(w)
				time.Sleep(5*time.Minute - time.Millisecond)
				w.expect(w.request("a", "/"), "200 n=2.") // A write is when expired answers are dropped.
				if h := w.expect(keyed(w.request("a", "/"), "k"), "200 n=1.").Header; h.Get("Sluice-Replayed") != "true" {
					t.Errorf("the replay has %v", h)
				}
				// A crash may set the cell's age back by the six minutes for which its node had held it.
				time.Sleep(keyLifetime - 10*time.Minute + 6*time.Minute + 5*time.Second)
				w.expect(keyed(w.request("a", "/"), "k"), "200 n=3.")
			})
		})
	}
}

// dieDuring crashes the node while a new request to the cell is in hold.
func (w *world) dieDuring(cell string, hold *holdUp) {
	before := hold.entered.Load()
	w.begin(w.request(cell, "/hold"))
	hold.await(w.t, before+1)
	w.crash()
}

func TestSuspensionDoublesAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hold := newHoldUp(t)
		w := newWorld(t, counter(map[string]http.HandlerFunc{"/hold": hold.serve}))
		w.dieDuring("a", hold)
		for _, seconds := range []int{15, 30, 60, 120, 240, 480, 480} {
			length := time.Duration(seconds) * time.Second
			w.dieDuring("a", hold)
			w.expect(w.request("a", "/"), fmt.Sprintf("refused: the cell is suspended for %v more", length))
			time.Sleep(length - time.Second)
			w.expect(w.request("a", "/"), "refused: the cell is suspended for 1s more")
			time.Sleep(time.Second)
			w.expect(w.request("a", "/read"), "200 n=0.")
		}
		time.Sleep(strikesLast + time.Second)
		w.expect(w.request("a", "/read"), "200 n=0.")
		w.dieDuring("a", hold)
		w.expect(w.request("a", "/"), "200 n=1.")
	})
}

func TestCellThatOnlyHappenedToRunIsNotSuspended(t *testing.T) {
	var hold *holdUp
	w := newWorld(t, counter(map[string]http.HandlerFunc{"/hold": func(w http.ResponseWriter, r *http.Request) { hold.serve(w, r) }}))
	for i := range 4 {
		hold = newHoldUp(t)
		r := w.request("a", "/hold")
		w.begin(r)
		hold.await(t, 1)
		w.crash()
		hold.release()
		w.expect(retried(r), fmt.Sprintf("200 n=%d.", i+1))
	}
}

func TestDefaultServeMuxIsRefused(t *testing.T) {
	for _, handler := range []http.Handler{nil, http.DefaultServeMux} {
		if err := Run(App{Handler: handler}); err == nil || !strings.Contains(err.Error(), "Handler") {
			t.Errorf("with %T: %v", handler, err)
		}
	}
	if err := (App{Handler: http.NewServeMux()}).Check(); err != nil {
		t.Error(err)
	}
}

func TestBacklogOfAFailoverIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, counter(map[string]http.HandlerFunc{"/slow": func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) }}))
		w.gate.few, w.gate.most = 1, 1
		refused := func(held bool) (count int) {
			var backlog []<-chan *link.Response
			for i := range 8 {
				r := w.request(fmt.Sprint(i), "/slow")
				r.Held = held && i == 0
				backlog = append(backlog, w.begin(r))
				time.Sleep(400 * time.Millisecond)
			}
			for _, done := range backlog {
				if (<-done).Outcome == link.Refused {
					count++
				}
			}
			return count
		}
		if count := refused(true); count != 0 {
			t.Errorf("%d requests were refused while the node caught up", count)
		}
		time.Sleep(catchUpTime)
		if refused(false) == 0 {
			t.Error("the same overload is still borne long after the failover")
		}
	})
}

func TestLogsNameTheHandlerAtFault(t *testing.T) {
	var logged strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&logged, &slog.HandlerOptions{Level: slog.LevelError})))
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, counter(map[string]http.HandlerFunc{
			"/5xx": status(502), "/hold": newHoldUp(t).serve, "/panic": func(http.ResponseWriter, *http.Request) { panic("boom") },
		}))
		w.expect(w.request("a", "/5xx?secret"), "502 ")
		w.expect(w.request("a", "/panic"), "500 ")
		w.begin(w.request("a", "/hold"))
		for range 2 {
			time.Sleep(stuckAfter + time.Second)
			must(w.Report(t.Context(), control.ReportOrder{Order: control.Order{Target: w.name}}))
		}
	})
	all := logged.String()
	for text, want := range map[string]int{`handler="POST /5xx" status=502`: 1, `handler="POST /hold"`: 1, `stack="panic(`: 1, "secret": 0, "protect": 0} {
		if strings.Count(all, text) != want {
			t.Errorf("want %q %d times in\n%s", text, want, all)
		}
	}
}
