package sched_test

import (
	"net/http"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/launch"
)

// send begins requests whose handlers stay, with bodies of the given size, and counts those that are refused at once.
func send(w *World, body []byte, cells ...string) (refused int) {
	for _, cell := range cells {
		r := w.Request(cell, "/hold")
		r.Body = body
		done := w.Attempt(r)
		synctest.Wait()
		refused += len(done)
	}
	time.Sleep(100 * sched.GateTick)
	return refused
}

func someCells(count int) (cells []string) {
	for i := range count {
		cells = append(cells, strconv.Itoa(i))
	}
	return cells
}

func TestLargeRequestsLeaveRoomForOtherCellsAndForSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": NewHoldUp(t).Serve}), func(l *launch.Limits) { l.MemoryBytes, l.BodyBytes = 256<<20, 2<<20 })
		body := make([]byte, 2<<20)
		if send(w, body, slices.Repeat([]string{"greedy"}, 40)...); send(w, body, "other") > 0 {
			t.Error("one cell has taken all the room for large requests")
		}
		if send(w, body, someCells(40)...); w.Kernel.Scheduler.Memory.Used() > w.Limits.MemoryBytes/8 {
			t.Errorf("large requests hold %d bytes", w.Kernel.Scheduler.Memory.Used())
		}
		w.Expect(w.Request("small", "/"), "200 n=1.")
	})
}

// A handler holds several copies of a value before any budget hears of it.
func TestOnlyAFewTransactionsMoveLargeValuesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hold := NewHoldUp(t)
		w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve}), func(l *launch.Limits) { l.BodyBytes = 64 << 20 })
		if refused := send(w, make([]byte, sched.LargeBytes), someCells(8)...); refused > 0 || hold.Entered.Load() != 2 {
			t.Errorf("%d run, and %d were refused", hold.Entered.Load(), refused)
		}
		w.Expect(w.Request("small", "/"), "200 n=1.")
		hold.Release()
		hold.Await(t, 8)
	})
}

func smallNode(t *testing.T) (*World, *HoldUp) {
	hold := NewHoldUp(t)
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve}), func(l *launch.Limits) { l.MemoryBytes, l.BodyBytes = 256<<20, 64<<20 })
	w.Kernel.Scheduler.Gate.UseSimulatedTime()
	return w, hold
}

func TestASmallNodeRunsOneUploadAtATimeAndHoldsAnEighthOfItsMemoryInThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, hold := smallNode(t)
		if refused := send(w, make([]byte, 8e6), someCells(10)...); refused != 6 || hold.Entered.Load() != 1 {
			t.Errorf("%d run, and %d were refused", hold.Entered.Load(), refused)
		}
		w.Expect(w.Request("small", "/"), "200 n=1.")
		hold.Release()
		hold.Await(t, 4)
	})
}

func TestASmallNodeTakesOneRequestOfTheLargestSizeBesideOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, hold := smallNode(t)
		largest := make([]byte, w.Limits.BodyBytes)
		if refused := send(w, nil, "busy") + send(w, largest, "busy") + send(w, nil, "busy") + send(w, make([]byte, 8e6), "other"); refused > 0 {
			t.Errorf("%d requests were refused", refused)
		}
		if send(w, largest, "second") == 0 {
			t.Error("two requests of the largest size were let in")
		}
		hold.Release()
		hold.Await(t, 4)
		time.Sleep(time.Minute)
		r := w.Request("second", "/")
		r.Body = largest
		w.Expect(r, "200 n=1.")
		synctest.Wait()
		if used := w.Kernel.Scheduler.Memory.Used(); used != 0 {
			t.Errorf("%d bytes are still reserved", used)
		}
	})
}
