package request_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"reflect"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/link"
)

func status(code int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
}

func TestFailuresAreUndoneAndCounted(t *testing.T) {
	failures := map[string]http.HandlerFunc{
		"/5xx":    status(502),
		"/panic":  func(http.ResponseWriter, *http.Request) { panic("a secret") },
		"/commit": func(_ http.ResponseWriter, r *http.Request) { _ = From(r.Context()).Tx.Commit() },
		"/long":   func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, 1<<20+1)) },
		"/full": func(_ http.ResponseWriter, r *http.Request) {
			Must(From(r.Context()).Tx.Exec(`INSERT INTO counter VALUES (zeroblob(2e6))`))
		},
		"/exit": func(http.ResponseWriter, *http.Request) { runtime.Goexit() },
		"/4xx":  status(409),
	}
	w := NewWorld(t, Counter(failures), func(l *launch.Limits) { l.CellBytes = 1 << 20 })
	w.Expect(w.Request("a", "/4xx"), "409 n=1.")
	wants := map[string]string{
		"/5xx": "502 n=2.", "/panic": "500 the handler panicked\n", "/commit": "500 an app must not commit",
		"/long": "500 the answer's body is over the fleet's limit of 1048576 bytes", "/full": "507 the cell's database is at its size limit",
		"/exit": "500 the handler's goroutine exited",
	}
	for path, want := range wants {
		w.Expect(w.Request("a", path), want)
		w.Expect(w.Request("a", "/read"), "200 n=1.")
	}
	if traffic := w.Traffic(); traffic.Errors != 6 || traffic.Requests != 13 {
		t.Errorf("reported %d errors in %d requests, want 6 in 13", traffic.Errors, traffic.Requests)
	}
	long := w.Request("a", "/")
	long.Body = make([]byte, 1<<20+1)
	w.Expect(long, "413 the request's body is over")

	w.App.Migrations = append(w.App.Migrations, `nonsense`)
	giver := w.Node
	w.RollOut()
	if got := giver.Admission.TooLarge(t.Context(), long); got.Outcome != link.Moved {
		t.Errorf("a node that has given the cell away answers a long request with %s", Describe(got))
	}
	w.Expect(w.Request("a", "/"), "500 migration 2: ")
	if traffic := w.Traffic(); traffic.MigrationFailures != 1 || traffic.Errors != 1 {
		t.Errorf("after a failed migration: %+v", traffic)
	}
}

func TestIdempotencyKey(t *testing.T) {
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/5xx": status(500)}))
	first := Keyed(w.Request("a", "/"), "k")
	w.Expect(first, "200 n=1.")
	w.Expect(Keyed(w.Request("a", "/read"), "read"), "200 n=1.")
	w.Expect(Keyed(w.Request("a", "/5xx"), "5xx"), "500 n=2.")
	w.Expect(w.Request("a", "/"), "200 n=2.")
	w.RollOut()
	w.Crash()

	if h := w.Expect(Keyed(w.Request("a", "/"), "k"), "200 n=1.").Header; h.Get("Sluice-Replayed") != "true" || h["Sluice-Release"] != nil {
		t.Errorf("a replay has %v", h)
	}
	if h := w.Expect(Retried(first), "200 n=1.").Header; h["Sluice-Replayed"] != nil || h.Get("Sluice-Release") != "1" || h.Get("Sluice-Node") != "node0" {
		t.Errorf("the gateway's own retry has %v", h)
	}
	w.Expect(Keyed(w.Request("a", "/read"), "read"), "200 n=1.")
	w.Expect(Keyed(w.Request("a", "/5xx"), "5xx"), "500 n=2.")
	for _, change := range []func(*link.Request){
		func(r *link.Request) { r.Body = []byte("x") },
		func(r *link.Request) { r.Header.Set("Authorization", "another user") },
		func(r *link.Request) { r.Header.Set("Cookie", "another=user") },
		func(r *link.Request) { r.URI += "?x" },
		func(r *link.Request) { r.Method = http.MethodPut },
	} {
		other := Keyed(w.Request("a", "/"), "k")
		change(other)
		w.Expect(other, "422 ")
		w.Expect(Retried(other), "422 ")
	}
	w.Expect(Keyed(w.Request("b", "/"), "k"), "200 n=1.")
	w.Expect(w.Request("a", "/read"), "200 n=2.")
}

func TestAttemptsTakeEffectOnce(t *testing.T) {
	var failing atomic.Bool
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/flaky": func(w http.ResponseWriter, _ *http.Request) {
		if failing.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}}))
	lost := w.Request("a", "/")
	w.Expect(lost, "200 n=1.")
	w.Crash()
	w.Expect(Retried(lost), "200 n=1.")

	delayed := w.Request("a", "/")
	w.Expect(Retried(delayed), "200 n=2.")
	w.Expect(delayed, "200 n=2.")

	// The client has been told that this one failed, so its delayed original must not succeed.
	delayed = w.Request("a", "/flaky")
	failing.Store(true)
	w.Expect(Retried(delayed), "500 n=3.")
	failing.Store(false)
	w.Expect(delayed, "500 n=3.")

	late := w.Request("a", "/")
	late.Expires = link.Deadline(-time.Second)
	w.Expect(late, "refused: ")

	before := w.Commits("a")
	w.Expect(w.Request("a", "/read"), "200 n=2.")
	if w.Commits("a") != before {
		t.Error("a plain read wrote")
	}
}

// hasty is an engine whose cells' ages a test can move on.
type hasty struct {
	engine.Engine
	skipped *atomic.Int64
}

type hastyTxn struct {
	engine.Txn
	skipped *atomic.Int64
}

func (e hasty) Begin(ctx context.Context, cell string) (engine.Txn, error) {
	txn, err := e.Engine.Begin(ctx, cell)
	return hastyTxn{txn, e.skipped}, err
}

func (t hastyTxn) Age() time.Duration { return t.Txn.Age() + time.Duration(t.skipped.Load()) }

func TestSlowOriginalStillFindsItsRetry(t *testing.T) {
	var skipped, takes atomic.Int64
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/slow": func(http.ResponseWriter, *http.Request) { skipped.Add(takes.Load()) }}))
	w.Node = Must(node.New(w.App, hasty{w.Kernel.Engine, &skipped}, launch.Config{Node: lease.Node{Name: w.Kernel.Name}, Dir: t.TempDir(), Limits: w.Limits}))
	defer w.Close()
	original := w.Request("a", "/slow")
	w.Expect(Retried(original), "200 n=1.")
	takes.Store(int64(2 * link.IDLifetime))
	w.Expect(original, "200 n=1.")
	w.Expect(w.Request("a", "/read"), "200 n=1.")
}

func TestAnExtendedRequestTakesEffectOnceThoughItsRetryIsLate(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	skipped := skippable(w)
	original := w.Request("a", "/")
	original.Extended = true
	w.Expect(original, "200 n=1.")
	skipped.Add(int64(link.RetryWindow + link.Extension))
	w.Expect(w.Request("a", "/"), "200 n=2.")
	w.Expect(Retried(original), "200 n=1.")
	w.Expect(w.Request("a", "/read"), "200 n=2.")
}

func TestRetryStartsNoSecondTask(t *testing.T) {
	var handlers atomic.Int64
	w := NewWorld(t, App{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		handlers.Add(1)
		From(r.Context()).Go(func(context.Context) {})
	})})
	r := w.Request("a", "/")
	w.Expect(r, "200 ")
	if w.Expect(Retried(r), "200 "); handlers.Load() != 1 {
		t.Error("the retry ran the handler again")
	}
}

func TestNothingLeavesBeforeItIsSaved(t *testing.T) {
	var tasks atomic.Int64
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{
		"/5xx": status(500),
		"/send": func(_ http.ResponseWriter, r *http.Request) {
			Check(socketdb.OutboxOf(From(r.Context()).DB).Send(socketdb.Message{Socket: "s", Data: []byte("news")}))
			From(r.Context()).Go(func(context.Context) { tasks.Add(1) })
		},
		"/accept": Accept,
	}))
	w.Open("a", "s")
	w.Store.Stalled.Store(true)
	write := Keyed(w.Request("a", "/send"), "k")
	waiting := []<-chan *link.Response{w.Attempt(write), w.Attempt(w.Poll("a", "s", 0))}
	Eventually(t, "the write is committed", func() bool { return w.Commits("a") == 2 })
	// These run while the write is on its way, and see it.
	waiting = append(waiting, w.Attempt(w.Request("a", "/read")), w.Attempt(w.Request("a", "/5xx")), w.Attempt(Keyed(w.Request("a", "/send"), "k")))
	Eventually(t, "they have run", func() bool { return w.Traffic().Requests == 4 })
	time.Sleep(50 * time.Millisecond)
	for i, done := range waiting {
		if len(done) > 0 || tasks.Load() > 0 {
			t.Fatalf("answer %d, or a task, came before the write was saved", i)
		}
	}
	w.Store.Stalled.Store(false)
	for i, want := range []string{"200 n=2.", "200 ", "200 n=2.", "500 n=3.", "200 n=2."} {
		w.ExpectFrom(waiting[i], want)
	}
	Eventually(t, "the task runs", func() bool { return tasks.Load() == 1 })
}

func TestUnsavedWriteOfAStoppedNodeIsUnknown(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	w.Store.Stalled.Store(true)
	done := w.Attempt(w.Request("a", "/"))
	Eventually(t, "the write is committed", func() bool { return w.Commits("a") == 1 })
	w.Kill()
	w.ExpectFrom(done, "unknown: ")
	w.Expect(w.Request("b", "/"), "moved")
}

func TestLongHandlerSpansAHandoff(t *testing.T) {
	hold := NewHoldUp(t)
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve}))
	r := w.Request("a", "/hold")
	done := w.Attempt(r)
	hold.Await(t, 1)
	w.RollOut()
	if routes := w.ExpectFrom(done, "moved").Routes; len(routes) != 1 || routes[0].Node.Name != w.Kernel.Name {
		t.Errorf("routes are %v", routes)
	}
	hold.Release()
	w.Expect(r, "200 n=1.")
	if traffic := w.Nodes[0].Traffic(); traffic.Errors != 0 {
		t.Errorf("the handoff counts against the old release: %+v", traffic)
	}
}

func TestImpatientCallerDoesNotFailTheHandler(t *testing.T) {
	hold := NewHoldUp(t)
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve}))
	r := Keyed(w.Request("a", "/hold"), "k")
	r.Node = w.Kernel.Name
	ctx, cancel := context.WithCancel(t.Context())
	go w.Do(ctx, r)
	hold.Await(t, 1)
	cancel()
	hold.Release()
	w.Expect(Keyed(w.Request("a", "/hold"), "k"), "200 n=1.")
}

func TestHandlerSeesItsCellAsTheRoot(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/dir/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Sluice-Replayed", "true")
		w.Header()["sluice-error"] = []string{"forged"}
		fmt.Fprint(w, From(r.Context()).Cell, " ", r.URL.Path, " ", r.URL.RawQuery)
	})
	w := NewWorld(t, App{Handler: mux})
	r := w.Request("a/b", "")
	r.URI = "/a%2Fb/dir/x%20y?q=1"
	if h := w.Expect(r, "200 a/b /dir/x y q=1").Header; h["Sluice-Replayed"] != nil || strings.Contains(fmt.Sprint(h), "forged") {
		t.Errorf("the app forged %v", h)
	}
	if to := w.Expect(w.Request("a", "/dir"), "307 ").Header.Get("Location"); to != "/a/dir/" {
		t.Errorf("the router's redirect leads to %s", to)
	}
	w.Expect(w.Request("a", "?q"), "404 ")
}

func TestTimers(t *testing.T) {
	var runs atomic.Int64
	set := func(ctx context.Context, name string, after time.Duration) {
		Check(timerdb.Of(From(ctx).DB).Set(timerdb.Timer{Name: name, Due: time.Now().Add(after).UnixMilli(), Payload: []byte(name)}))
	}
	app := Counter(map[string]http.HandlerFunc{
		"/set": func(_ http.ResponseWriter, r *http.Request) {
			set(r.Context(), "cancelled", 0)
			set(r.Context(), "fails once", 300*time.Millisecond)
			set(r.Context(), "replaced", time.Hour)
			set(r.Context(), "replaced", 400*time.Millisecond)
			Check(timerdb.Of(From(r.Context()).DB).Cancel("cancelled"))
		},
		"/undone": func(w http.ResponseWriter, r *http.Request) {
			set(r.Context(), "undone", 0)
			w.WriteHeader(http.StatusInternalServerError)
		},
	})
	app.OnTimer = func(ctx context.Context, name string, payload []byte) error {
		Add(ctx)
		if name != string(payload) || name == "fails once" && runs.Add(1) == 1 {
			return errors.New("not now")
		}
		return nil
	}
	w := NewWorld(t, app)
	w.Expect(w.Request("a", "/undone"), "500 ")
	w.Expect(w.Request("a", "/set"), "200 n=1.")
	w.RollOut()
	w.Crash()
	// No request wakes the cell.
	Eventually(t, "the timers have fired", func() bool { return runs.Load() >= 2 && len(w.Due(1<<62)) == 0 })
	w.Expect(w.Request("a", "/read"), "200 n=3.")
	w.Crash()
	w.Expect(w.Request("a", "/read"), "200 n=3.")
}

func TestTaskRunsOutsideTheTransaction(t *testing.T) {
	hold, results := NewHoldUp(t), make(chan error, 3)
	refusal := errors.New("no")
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/go": func(_ http.ResponseWriter, r *http.Request) {
		From(r.Context()).Go(func(ctx context.Context) {
			hold.Serve(nil, nil)
			for _, result := range []error{refusal, nil} {
				results <- sluice.Transact(ctx, func(ctx context.Context) error {
					Add(ctx)
					return result
				})
			}
			<-ctx.Done()
			results <- ctx.Err()
		})
	}}))
	w.Expect(w.Request("a", "/go"), "200 n=1.")
	hold.Await(t, 1)
	w.Expect(w.Request("a", "/"), "200 n=2.")
	hold.Release()
	if undone, saved := <-results, <-results; !errors.Is(undone, refusal) || saved != nil || w.Traffic().Idle != 0 {
		t.Errorf("got %v and %v, idle for %v", undone, saved, w.Traffic().Idle)
	}
	w.RollOut()
	if err := <-results; !errors.Is(err, context.Canceled) {
		t.Errorf("after the move, the task's context says %v", err)
	}
	w.Expect(w.Request("a", "/read"), "200 n=3.")
}

func FuzzDecodeAnswer(f *testing.F) {
	f.Add(reply.Answer{
		Stamp: reply.Stamp{Node: "n", Release: "1"}, Status: 200, Header: http.Header{"A": {"1", ""}}, Body: []byte("body"),
		RequestID: "id", Digest: "digest", Written: 1, Disposable: true,
	}.Encode())
	f.Fuzz(func(t *testing.T, record []byte) {
		a, err := reply.Decode(record)
		if err != nil {
			return
		}
		again, err := reply.Decode(a.Encode())
		if err != nil || !bytes.Equal(a.Body, again.Body) || !reflect.DeepEqual(a.Header, again.Header) || a.Stamp != again.Stamp {
			t.Errorf("%+v became %+v, %v", a, again, err)
		}
	})
}

func TestIdempotencyKeyLastsTenMinutesAcrossOwners(t *testing.T) {
	for name, change := range map[string]func(*World){"a rollout": (*World).RollOut, "a crash": (*World).Crash} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := NewWorld(t, Counter(nil))
				time.Sleep(time.Minute)
				w.Expect(Keyed(w.Request("a", "/"), "k"), "200 n=1.")
				time.Sleep(5 * time.Minute)
				change(w)
				time.Sleep(5*time.Minute - time.Millisecond)
				w.Expect(w.Request("a", "/"), "200 n=2.") // A write is when expired answers are dropped.
				if h := w.Expect(Keyed(w.Request("a", "/"), "k"), "200 n=1.").Header; h.Get("Sluice-Replayed") != "true" {
					t.Errorf("the replay has %v", h)
				}
				// A crash may set the cell's age back by the six minutes for which its node had held it.
				time.Sleep(reply.KeyLifetime - 10*time.Minute + 6*time.Minute + 5*time.Second)
				w.Expect(Keyed(w.Request("a", "/"), "k"), "200 n=3.")
			})
		})
	}
}

func TestDefaultServeMuxIsRefused(t *testing.T) {
	for _, handler := range []http.Handler{nil, http.DefaultServeMux} {
		if err := (App{Handler: handler}).Validate(); err == nil || !strings.Contains(err.Error(), "Handler") {
			t.Errorf("with %T: %v", handler, err)
		}
	}
	if err := (App{Handler: http.NewServeMux()}).Validate(); err != nil {
		t.Error(err)
	}
}

func TestLogsNameTheHandlerAtFault(t *testing.T) {
	var logged strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&logged, &slog.HandlerOptions{Level: slog.LevelError})))
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, Counter(map[string]http.HandlerFunc{
			"/5xx": status(502), "/hold": NewHoldUp(t).Serve, "/panic": func(http.ResponseWriter, *http.Request) { panic("boom") },
		}))
		w.Expect(w.Request("a", "/5xx?secret"), "502 ")
		w.Expect(w.Request("a", "/panic"), "500 ")
		w.Attempt(w.Request("a", "/hold"))
		for range 2 {
			time.Sleep(kernel.StuckAfter + time.Second)
			Must(w.Report(t.Context(), control.ReportOrder{Order: control.Order{Target: w.Kernel.Name}}))
		}
	})
	all := logged.String()
	for text, want := range map[string]int{`handler="POST /5xx" status=502`: 1, `handler="POST /hold"`: 1, `stack="panic(`: 1, "secret": 0, "App.Run": 0, "Deliver": 0} {
		if strings.Count(all, text) != want {
			t.Errorf("want %q %d times in\n%s", text, want, all)
		}
	}
}
