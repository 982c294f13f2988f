package sched_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

func memoryOf(mib int64) func(*launch.Limits) {
	return func(l *launch.Limits) { l.MemoryBytes = mib << 20 }
}

// sendApart sends so many requests, each a few ticks after the last.
func sendApart(w *World, count int, request func(i int) *link.Request) (answers []<-chan *link.Response) {
	for i := range count {
		answers = append(answers, w.Attempt(request(i)))
		time.Sleep(3 * sched.GateTick)
	}
	return answers
}

func expectAll(w *World, answers []<-chan *link.Response, want string) {
	w.T.Helper()
	for _, done := range answers {
		w.ExpectFrom(done, want)
	}
	time.Sleep(time.Second) // The gate's watcher ends a tick after its last waiter.
}

// stuckCells is an app whose requests for /hold stay in a read-only handler, and those for /admit in App.Admit.
func stuckCells(hold *HoldUp, rowBytes int) App {
	return App{
		Migrations: []string{fmt.Sprintf(`%s; INSERT INTO t (v) VALUES (zeroblob(%d))`, Blobs, rowBytes)},
		ReadOnly:   func(*http.Request) bool { return true },
		Admit: func(w http.ResponseWriter, r *http.Request) (string, bool) {
			if r.URL.Path == "/admit" {
				hold.Serve(w, r)
			}
			return "", true
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/small" {
				return
			}
			if RunScript(From(r.Context()).Tx, `SELECT count(*) FROM t WHERE substr(v, -1) = x'00'`); r.URL.Path == "/hold" {
				hold.Serve(w, r)
			}
		}),
	}
}

// restart gives the world a node with another app.
func restart(w *World, app App) {
	w.App = app
	w.RollOut()
}

func TestAStuckCellsReadsLeaveSlotsToOtherCells(t *testing.T) {
	InWorld(t, App{}, func(t *testing.T, w *World) {
		const slots = 2
		hold := NewHoldUp(t)
		restart(w, stuckCells(hold, 6<<20))
		w.Expect(w.Request("stuck", "/"), "200")
		w.Expect(w.Request("other", "/"), "200")
		stuck := sendApart(w, 3*slots, func(int) *link.Request { return w.Request("stuck", "/hold") })
		w.ExpectAtOnce(w.Request("other", "/"), "200")
		if entered := hold.Entered.Load(); entered != slots {
			t.Errorf("the stuck cell has %d slots, want %d", entered, slots)
		}
		hold.Release()
		expectAll(w, stuck, "200")
	}, memoryOf(256))
}

func TestAFewStuckCellsLeavePlacesToOtherCells(t *testing.T) {
	expectPlacesBesideStuckCells(t, "/hold", 4)
}

func TestADozenStuckCellsLeavePlacesToOtherCells(t *testing.T) {
	InWorld(t, App{}, func(t *testing.T, w *World) {
		hold := NewHoldUp(t)
		restart(w, stuckCells(hold, 1))
		var stuck []<-chan *link.Response
		for i := range 12 {
			w.Expect(w.Request(CellName(i), "/"), "200")
			count := max((w.Kernel.Scheduler.Gate.Most()-int(hold.Entered.Load()))/2, 4)
			stuck = append(stuck, sendApart(w, min(count, w.Kernel.Scheduler.Gate.Most()/4), func(int) *link.Request { return w.Request(CellName(i), "/hold") })...)
		}
		w.ExpectAtOnce(w.Request("other", "/"), "200")
		hold.Release()
		expectAll(w, stuck, "200")
	}, memoryOf(512))
}

func TestCellsThatAreStuckInAdmitLeavePlacesToOtherCells(t *testing.T) {
	expectPlacesBesideStuckCells(t, "/admit", 8)
}

// expectPlacesBesideStuckCells sends each of so many cells that part of the places, which the first must get.
func expectPlacesBesideStuckCells(t *testing.T, path string, cells int) {
	InWorld(t, App{}, func(t *testing.T, w *World) {
		hold := NewHoldUp(t)
		restart(w, stuckCells(hold, 1))
		each := w.Kernel.Scheduler.Gate.Most() / cells
		var stuck []<-chan *link.Response
		for i := range cells {
			w.Expect(w.Request(CellName(i), "/"), "200")
			stuck = append(stuck, sendApart(w, each, func(int) *link.Request { return w.Request(CellName(i), path) })...)
			if entered := int(hold.Entered.Load()); i == 0 && entered != each {
				t.Errorf("a lone cell has %d places, want %d", entered, each)
			}
		}
		w.ExpectAtOnce(w.Request("other", "/"), "200")
		hold.Release()
		expectAll(w, stuck, "200")
	}, memoryOf(128))
}

func TestReadsThatWaitForSlotsAreNotHeldAgainstTheirRange(t *testing.T) {
	InWorld(t, App{}, func(t *testing.T, w *World) {
		const cells = 4
		hold := NewHoldUp(t)
		restart(w, stuckCells(hold, 3<<20))
		w.Expect(w.Request("other", "/"), "200")
		var stuck []<-chan *link.Response
		for i := range cells {
			w.Expect(w.Request(CellName(i), "/"), "200")
		}
		for i := range cells {
			stuck = append(stuck, sendApart(w, w.Kernel.Scheduler.Gate.Most()/cells, func(int) *link.Request { return w.Request(CellName(i), "/hold") })...)
		}
		w.ExpectAtOnce(w.Request("other", "/small"), "200")
		hold.Release()
		expectAll(w, stuck, "200")
	}, memoryOf(128))
}

// coldRange puts the cells whose names begin with "cold" in a range of their own, whose reads wait until mended ends.
type coldRange struct {
	engine.Engine
	tenure, mended context.Context
}

type coldTxn struct {
	engine.Txn
	tenure, mended context.Context
}

func (e coldRange) Begin(ctx context.Context, cell string) (engine.Txn, error) {
	txn, err := e.Engine.Begin(ctx, cell)
	if err != nil || !strings.HasPrefix(cell, "cold") {
		return txn, err
	}
	return coldTxn{txn, e.tenure, e.mended}, nil
}

func (t coldTxn) Tenure() context.Context { return t.tenure }

func (t coldTxn) ReadAt(p []byte, offset int64) (int, error) {
	<-t.mended.Done()
	return t.Txn.ReadAt(p, offset)
}

func TestARangeThatCannotBeReadLeavesPlacesToOtherRanges(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		cells := 3 * w.Kernel.Scheduler.Gate.Most()
		cold := func(i int) *link.Request { return w.Request(fmt.Sprint("cold", i), "/") }
		expectAll(w, sendApart(w, cells, cold), "200 n=1.")
		mended, mend := context.WithCancel(t.Context())
		w.Wrap = func(e engine.Engine) engine.Engine { return coldRange{e, t.Context(), mended} }
		w.RollOut()
		waiting := sendApart(w, cells, cold)
		time.Sleep(5 * sched.MaxGateWait)
		w.ExpectAtOnce(w.Request("other", "/"), "200 n=1.")
		if gate := w.Kernel.Scheduler.Gate; gate.Inside() != gate.Most()*7/8 {
			t.Errorf("the range has %d of %d places", gate.Inside(), gate.Most())
		}
		synctest.Wait()
		mend()
		expectAll(w, waiting, "200 n=2.")
	}, memoryOf(128))
}
