package memo_test

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/goapp"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

// count is a cell's number, as a memo.
type count struct{ n, bytes int }

func (c *count) MemoBytes() int { return c.bytes }

// remembering counts in a memo and in a row, and answers with the memo. A request's query says what else it does.
type remembering struct {
	loads  atomic.Int64
	memory atomic.Pointer[app.Memory]
}

func (a *remembering) app() App {
	return App{Migrations: Counter(nil).Migrations, Handler: a, ReadOnly: func(r *http.Request) bool { return r.URL.Path == "/read" }}
}

func (a *remembering) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, query := r.Context(), r.URL.Query()
	wait := func(name string) {
		seconds, _ := strconv.Atoi(query.Get(name))
		time.Sleep(time.Duration(seconds) * time.Second)
	}
	wait("before")
	c := Must(sluice.Memo(ctx, "count", func() (*count, error) {
		a.loads.Add(1)
		wait("loading")
		c := new(count)
		c.bytes, _ = strconv.Atoi(query.Get("bytes"))
		if query.Has("unloadable") {
			return c, errors.New("it cannot be loaded")
		}
		return c, sluice.Tx(ctx).QueryRow(`SELECT n FROM counter`).Scan(&c.n)
	}))
	a.memory.Store(new(goapp.HostOf(ctx).Memory()))
	if r.URL.Path != "/read" {
		c.n++
		Add(ctx)
	}
	wait("after")
	switch r.URL.Path {
	case "/fail":
		w.WriteHeader(http.StatusInternalServerError)
	case "/panic":
		panic("after the change")
	case "/delete":
		Check(From(ctx).Delete(query.Has("purge")))
	case "/grow":
		Must(sluice.Tx(ctx).Exec(Blobs + ";" + Megabyte))
	case "/forget":
		sluice.Forget(ctx, "count")
	}
	fmt.Fprintf(w, "n=%d.", c.n)
}

func (a *remembering) expect(w *World, path, want string, loads int64) {
	w.T.Helper()
	before := a.loads.Load()
	w.Expect(w.Request("a", path), want)
	if got := a.loads.Load() - before; got != loads {
		w.T.Errorf("%s loaded the value %d times, want %d", path, got, loads)
	}
}

func begin(w *World, path string) <-chan *link.Response {
	defer synctest.Wait()
	return w.Attempt(w.Request("a", path))
}

func TestAMemoOutlastsCommitsButNoUndoneTransaction(t *testing.T) {
	a := new(remembering)
	InWorld(t, a.app(), func(_ *testing.T, w *World) {
		a.expect(w, "/?unloadable", "500", 1)
		a.expect(w, "/", "200 n=1.", 1)
		a.expect(w, "/", "200 n=2.", 0)
		a.expect(w, "/forget", "200 n=3.", 0)
		a.expect(w, "/", "200 n=4.", 1)
		for i, path := range []string{"/fail", "/panic", "/?after=61"} {
			a.expect(w, path, "500", 0)
			a.expect(w, "/", fmt.Sprintf("200 n=%d.", 5+i), 1)
		}
		a.expect(w, "/?before=70", "500 the handler ran out of time", 0)
		time.Sleep(time.Hour) // The abandoned handler goes on, and the cell's recorded answers expire.
		a.expect(w, "/", "200 n=8.", 0)
	})
}

func TestAMemoGoesWithACommitThatIsRefused(t *testing.T) {
	a := new(remembering)
	InWorld(t, a.app(), func(_ *testing.T, w *World) {
		a.expect(w, "/", "200 n=1.", 1)
		a.expect(w, "/grow", "refused", 0)
		a.expect(w, "/", "200 n=2.", 1)
	}, func(l *launch.Limits) { l.StoredBytes = 100 << 10 })
}

func TestAMemoGoesWhenItsCellIsChangedFromOutside(t *testing.T) {
	a := new(remembering)
	InWorld(t, a.app(), func(t *testing.T, w *World) {
		a.expect(w, "/", "200 n=1.", 1)
		first := Moment()
		for _, step := range []struct {
			change func()
			next   int
		}{
			{func() { Must(w.Statement("a", `UPDATE counter SET n = 40`, "k")) }, 41},
			{func() { w.RestoreCell("a", first) }, 2},
			{w.RollOut, 3},
			{func() { w.Expect(w.Request("a", "/delete"), "200") }, 1},
			{func() { w.Expect(w.Request("a", "/delete?purge"), "200") }, 1},
		} {
			writers := *a.memory.Load()
			w.Expect(w.Request("a", "/read"), "200")
			readers := *a.memory.Load()
			step.change()
			if writers.Context().Err() == nil || readers.Context().Err() == nil {
				t.Errorf("before %d, a runtime was not told to drop its values", step.next)
			}
			a.expect(w, "/", fmt.Sprintf("200 n=%d.", step.next), 1)
		}
	})
}

func TestReadersShareAMemoOfTheirOwnCommit(t *testing.T) {
	a := new(remembering)
	InWorld(t, a.app(), func(t *testing.T, w *World) {
		a.expect(w, "/", "200 n=1.", 1)
		failing, second, third, late := begin(w, "/read?loading=1&unloadable"), begin(w, "/read?loading=1"), begin(w, "/read?loading=1"), begin(w, "/read?before=30")
		w.ExpectFrom(failing, "500")
		w.ExpectFrom(second, "200 n=1.")
		w.ExpectFrom(third, "200 n=1.")
		if loads := a.loads.Load(); loads != 3 {
			t.Errorf("the value was loaded %d times", loads)
		}
		write := begin(w, "/?after=5")
		a.expect(w, "/read", "200 n=1.", 0)
		w.ExpectFrom(write, "200 n=2.")
		a.expect(w, "/read", "200 n=2.", 1)
		w.ExpectFrom(late, "200 n=1.")
		a.expect(w, "/read", "200 n=2.", 0)
		a.expect(w, "/", "200 n=3.", 0)
	})
}

func TestMemosKeepToTheirShareOfMemory(t *testing.T) {
	const budget = 2 << 30 / 8
	a := new(remembering)
	w := NewWorld(t, a.app())
	a.expect(w, "/", "200 n=1.", 1)
	for i := range 20 {
		w.Expect(w.Request(CellName(i), fmt.Sprint("/?bytes=", budget/4+i/19*budget)), "200 n=1.")
		a.expect(w, "/", "200", 0)
		if bytes := w.Kernel.Memos.Bytes(); bytes > budget || bytes < budget/4 {
			t.Fatalf("the values weigh %d", bytes)
		}
	}
}

func TestAMemoWeighsWhatWasReadForItAndKeepsItsType(t *testing.T) {
	w := NewWorld(t, App{Migrations: []string{Blobs + ";" + Megabyte}, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		Must(sluice.Memo(ctx, r.URL.Path, func() (string, error) { return RunScript(sluice.Tx(ctx), `SELECT group_concat(v) FROM t`), nil }))
		fmt.Fprint(w, Second(sluice.Memo(ctx, r.URL.Path, func() (int, error) { return 0, nil })))
	})})
	w.Expect(w.Request("a", "/first"), "200")
	w.Expect(w.Request("a", "/all"), `200 the memo "/all" has the type string, not int`)
	if bytes := w.Kernel.Memos.Bytes(); bytes < 4<<20 {
		t.Errorf("a megabyte weighs %d", bytes)
	}
}

func TestNoRehearsalLeavesAMemoToTheNodeThatGetsTheCell(t *testing.T) {
	old, next := new(remembering), new(remembering)
	th := NewTheatre(t, old.app())
	heir := th.Start(2, next.app())
	var sent atomic.Int64
	th.Sample(heir, true, 5, func(int) {
		th.Must(http.MethodPost, "a", "/", "")
		sent.Add(1)
	})
	if rehearsed := next.memory.Load(); rehearsed == nil || (*rehearsed).Context().Err() == nil || heir.Kernel.Memos.Bytes() > 0 {
		t.Error("a rehearsal had no memory, or one that lasts")
	}
	Check(th.HandOff(heir))
	th.Old = heir
	if got, want := th.Send(http.MethodPost, "a", "/", ""), fmt.Sprintf("200 n=%d.", sent.Load()+1); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestARollbackBeforeAnyUseOfAMemoLeavesIt(t *testing.T) {
	var loads int
	early := App{Migrations: Counter(nil).Migrations, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		Must(sluice.Tx(r.Context()).Exec(`SAVEPOINT s; UPDATE counter SET n = 1; ROLLBACK TO s`))
		Must(sluice.Memo(r.Context(), "loads", func() (int, error) { loads++; return loads, nil }))
		Add(r.Context())
	})}
	InWorld(t, early, func(t *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200")
		if w.Expect(w.Request("a", "/"), "200"); loads != 1 {
			t.Errorf("it was loaded %d times", loads)
		}
	})
}

func TestAMemoWhoseLoadHasForgottenAllIsKeptAndGuarded(t *testing.T) {
	careful := App{Migrations: Counter(nil).Migrations, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		undo := func() { Must(sluice.Tx(ctx).Exec(`SAVEPOINT s; ROLLBACK TO s; RELEASE s`)) }
		memo := func() *count {
			return Must(sluice.Memo(ctx, "count", func() (*count, error) { undo(); sluice.ForgetAll(ctx); return new(count), nil }))
		}
		if held := memo(); r.URL.Path == "/undo" {
			undo()
			_, _ = sluice.Tx(ctx).Exec(`UPDATE counter SET n = 500`)
		} else {
			fmt.Fprint(w, memo() == held)
		}
	})}
	InWorld(t, careful, func(_ *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 true")
		w.Expect(w.Request("b", "/undo"), "500")
	})
}
