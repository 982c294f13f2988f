package detached_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/node/celldb/fencedb"
	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

// serving is a counter whose requests for /d are detached.
func serving(serve http.HandlerFunc) App {
	app := Counter(map[string]http.HandlerFunc{"/delete": func(_ http.ResponseWriter, r *http.Request) { Check(sluice.Delete(r.Context())) }})
	app.Detached, app.Serve = func(r *http.Request) bool { return r.URL.Path == "/d" }, serve
	return app
}

func say(w http.ResponseWriter, text any) {
	fmt.Fprint(w, text)
	w.(http.Flusher).Flush()
}

func add(ctx context.Context) error {
	return sluice.Transact(ctx, func(ctx context.Context) error {
		Add(ctx)
		return nil
	})
}

func want(t *testing.T, got, prefix string) {
	t.Helper()
	if !strings.HasPrefix(got, prefix) {
		t.Fatalf("got %.300q, want %q", got, prefix)
	}
}

func TestAnAnswerStreamsWhileItsCellServesOthers(t *testing.T) {
	goOn := make(chan struct{})
	w := NewWorld(t, Admitting(serving(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Location", "/next")
		w.WriteHeader(http.StatusCreated)
		say(w, sluice.Caller(r.Context())+" "+string(Must(io.ReadAll(r.Body))))
		<-goOn
		Check(sluice.Transact(r.Context(), func(ctx context.Context) error {
			Add(ctx)
			fmt.Fprint(w, "saved for ", sluice.Caller(ctx))
			return nil
		}))
	}), func(w http.ResponseWriter, _ *http.Request) (string, bool) {
		w.Header().Set("X-Admitted", "yes")
		return "ada", true
	}))
	request := w.Request("a", "/d")
	request.Body = []byte("asks")
	d := w.Detach(request)
	want(t, d.Part(), "ada asks")
	want(t, fmt.Sprint(d.Header["Location"], d.Header["X-Admitted"], d.Header["Sluice-Release"]), "[/a/next] [yes] [1]")
	w.Expect(w.Request("a", "/add"), "200 n=1")
	close(goOn)
	want(t, d.Rest(), "201 saved for ada")
	w.Expect(w.Request("a", "/add"), "200 n=3")
}

func TestAWriteWaitsForItsClientAndFailsOnceThatHasLeft(t *testing.T) {
	const most = 256 << 20
	var written atomic.Int64
	ended := make(chan error)
	w := NewWorld(t, serving(func(w http.ResponseWriter, r *http.Request) {
		var err error
		for part := make([]byte, 100_000); err == nil && written.Add(100_000) < most; {
			_, err = w.Write(part)
		}
		<-r.Context().Done()
		ended <- err
	}))
	d := w.Detach(w.Request("a", "/d"))
	for range 200 { // These take the time in which a writer that did not wait would finish.
		w.Expect(w.Request("a", "/add"), "200")
	}
	d.Leave()
	if err := <-ended; err == nil || written.Load() > most/4 {
		t.Errorf("the app wrote %d bytes that nobody read, and then got %v", written.Load(), err)
	}
	Eventually(t, "the node no longer waits for the request", func() bool { return w.Features.Roster.Count() == 0 })
}

func TestAfterAMoveAnAnswerGoesOnButTransactFails(t *testing.T) {
	moved := make(chan struct{})
	w := NewWorld(t, serving(func(w http.ResponseWriter, r *http.Request) {
		say(w, add(r.Context()))
		<-moved
		fmt.Fprint(w, errors.Is(add(r.Context()), sluice.ErrMoved), r.Context().Err())
	}), WithGrace)
	old, d, late := w.Node, w.Detach(w.Request("a", "/d")), w.Ticket(w.Request("a", "/d"))
	want(t, d.Part(), "<nil>")
	w.RollOut()
	want(t, late(t.Context()).Rest(), "moved")
	if old.Features.Roster.Count() == 0 {
		t.Error("the old node would not wait for its request")
	}
	close(moved)
	want(t, d.Rest(), "200 true <nil>")
	w.Expect(w.Request("a", "/add"), "200 n=2")
}

func TestWhatEndsARequestBreaksItsAnswerOff(t *testing.T) {
	for name, end := range map[string]func(*World){
		"its grace":  (*World).RollOut,
		"a deletion": func(w *World) { w.Expect(w.Request("a", "/delete"), "200") },
	} {
		t.Run(name, func(t *testing.T) {
			w := NewWorld(t, serving(func(w http.ResponseWriter, r *http.Request) {
				say(w, "begun")
				<-r.Context().Done()
			}), func(l *launch.Limits) { l.GraceMillis = map[bool]int64{true: 1, false: 3_600_000}[name == "its grace"] })
			w.Expect(w.Request("a", "/add"), "200 n=1")
			d := w.Detach(w.Request("a", "/d"))
			want(t, d.Part(), "begun")
			end(w)
			want(t, d.Rest(), "200  (broken off)")
		})
	}
}

func TestARequestThatDeletesItsCellMayAnswer(t *testing.T) {
	w := NewWorld(t, serving(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, sluice.Transact(r.Context(), sluice.Delete), add(r.Context()))
	}), WithGrace)
	w.Expect(w.Request("a", "/add"), "200 n=1")
	want(t, w.Detach(w.Request("a", "/d")).Rest(), "200 <nil> the task's cell has been deleted")
}

func TestAFailureIsNeverAWholeAnswerAndCountsAgainstTheRelease(t *testing.T) {
	w := NewWorld(t, serving(func(w http.ResponseWriter, r *http.Request) {
		switch fmt.Fprint(w, "half"); r.URL.RawQuery {
		case "late":
			say(w, "")
		case "fine":
			return
		}
		panic("on purpose")
	}))
	for query, answer := range map[string]string{"early": "500 the handler panicked", "late": "200 half (broken off)", "fine": "200 half"} {
		want(t, w.Detach(w.Request("a", "/d?"+query)).Rest(), answer)
	}
	w.ExpectSeries("tasks in Serve", 3, 2, 0)
}

func TestARequestNeverRunsTwice(t *testing.T) {
	var runs atomic.Int64
	w := NewWorld(t, serving(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, runs.Add(1)) }))
	request := Keyed(w.Request("a", "/d"), "k")
	w.Ticket(request) // Its answer is lost.
	claim := w.Ticket(Retried(request))
	want(t, claim(t.Context()).Rest(), "200 1")
	want(t, claim(t.Context()).Rest(), "moved")
	w.RollOut()
	want(t, w.Detach(Keyed(w.Request("a", "/d"), "k")).Rest(), "504 a detached request with this Idempotency-Key may have run")
	want(t, w.Detach(Keyed(w.Request("a", "/d?other"), "k")).Rest(), "422")
	want(t, w.Detach(w.Request("a", "/d")).Rest(), "200 2")
}

func TestARetryGetsTheAnswerOfAReleaseThatDidNotDetachIt(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	request := w.Request("a", "/add")
	w.Expect(request, "200 n=1")
	w.App.Detached = func(*http.Request) bool { return true }
	w.App.Serve = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the request has run again") })
	w.RollOut()
	want(t, w.Detach(Retried(request)).Rest(), "200 n=1")
}

func TestACellHasOnlyItsShareOfDetachedRequests(t *testing.T) {
	w := NewWorld(t, serving(func(http.ResponseWriter, *http.Request) {}), func(l *launch.Limits) { l.MemoryBytes = 64 << 20 })
	for n := 0; (<-w.Attempt(w.Request("a", "/d"))).Outcome == link.Answered; n++ {
		if n > 1000 {
			t.Fatal("the cell's requests have no limit")
		}
	}
	want(t, w.Detach(w.Request("b", "/d")).Rest(), "200")
	w.Expect(w.Request("a", "/add"), "200 n=1")
}

func TestACellThatHasLeftItsClusterServesNoDetachedRequest(t *testing.T) {
	left := make(chan struct{})
	app := serving(func(w http.ResponseWriter, r *http.Request) {
		say(w, "begun")
		<-left
		fmt.Fprint(w, errors.Is(add(r.Context()), sluice.ErrMoved))
	})
	w := NewWorld(t, app)
	w.Expect(w.Request("a", "/add"), "200 n=1")
	d := w.Detach(w.Request("a", "/d"))
	want(t, d.Part(), "begun")
	Must(kernel.Transact(t.Context(), w.Kernel, sched.Request, "a", kernel.Job[bool]{Run: func(c *kernel.Call) (bool, error) {
		return true, fencedb.Of(c.DB).SetFence(cellmove.Fence{Phase: cellmove.Left, Move: "m"})
	}}))
	close(left)
	want(t, d.Rest(), "200 true")
	want(t, w.Detach(w.Request("a", "/d")).Rest(), "410")
}

func TestAnOverwriteAtItsCellsNewNodeEndsARequest(t *testing.T) {
	w := NewWorld(t, serving(func(w http.ResponseWriter, r *http.Request) {
		say(w, "begun")
		select {
		case <-r.Context().Done():
		case <-time.After(time.Minute):
		}
	}), func(l *launch.Limits) { l.GraceMillis = 3_600_000 })
	w.Expect(w.Request("a", "/add"), "200 n=1")
	d := w.Detach(w.Request("a", "/d"))
	want(t, d.Part(), "begun")
	w.Link()
	w.RollOut()
	w.Expect(w.Request("a", "/delete"), "200")
	want(t, d.Rest(), "200  (broken off)")
}

func TestWhatFollowsADetachedRedirectIsNotToldThatNothingRan(t *testing.T) {
	w := NewWorld(t, serving(http.RedirectHandler("/read", http.StatusSeeOther).ServeHTTP))
	for _, method := range []string{http.MethodPost, http.MethodGet} {
		keyed := func(method, path string) *link.Request {
			r := Keyed(w.Request("a", path), "key of "+method)
			r.Method = method
			return r
		}
		for _, answer := range []string{"303", "504"} {
			first, next := keyed(method, "/d"), keyed(method, "/read")
			next.Method = http.MethodGet
			want(t, w.Detach(first).Rest(), answer)
			w.Expect(next, "200")
		}
	}
}

// Whatever is lost on the way, a key's request runs at most once, and is never said to have run or not to have run unless that is so.
func TestNoStatusContradictsWhatRan(t *testing.T) {
	var runs atomic.Int64
	w := NewWorld(t, serving(func(http.ResponseWriter, *http.Request) { runs.Add(1) }))
	for seed := range uint64(12) {
		draw, before := rand.New(rand.NewPCG(seed, 0)), runs.Load()
		for range 4 {
			claim := w.Ticket(Keyed(w.Request("a", "/d"), fmt.Sprint("key ", seed)))
			switch draw.IntN(6) {
			case 0:
				continue // The ticket is lost.
			case 1:
				w.RollOut()
			case 2:
				w.Expect(w.Request("a", "/delete"), "200")
			}
			had := runs.Load() - before
			status, _, _ := strings.Cut(claim(t.Context()).Rest(), " ")
			if has := runs.Load() - before; has > 1 || (status == "200") != (has > had) || status != "200" && status != "504" && status != "moved" {
				t.Fatalf("seed %d: got %s, with %d runs before and %d after", seed, status, had, has)
			}
		}
	}
}

func TestAFailureAfterATransactionIsNotSaidToHaveHadNoEffect(t *testing.T) {
	w := NewWorld(t, serving(func(_ http.ResponseWriter, r *http.Request) {
		Check(add(r.Context()))
		panic("on purpose")
	}))
	want(t, w.Detach(w.Request("a", "/d")).Rest(), "504 the handler panicked")
	w.Expect(w.Request("a", "/add"), "200 n=2")
}
