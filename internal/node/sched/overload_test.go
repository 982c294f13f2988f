package sched_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestSlowHandlersLeaveRoomForOthers(t *testing.T) {
	const slow = 600
	hold := NewHoldUp(t)
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve}))
	var waiting []<-chan *link.Response
	for i := range slow {
		waiting = append(waiting, w.Attempt(w.Request(fmt.Sprint(i), "/hold")))
		if i%50 == 49 {
			hold.Await(t, int64(i+1))
		}
	}
	w.Expect(w.Request("quick", "/"), "200 n=1.")
	hold.Release()
	for _, done := range waiting {
		w.ExpectFrom(done, "200 n=1.")
	}
}

func TestFullNodeRefuses(t *testing.T) {
	testkit.Slow(t)
	hold := NewHoldUp(t)
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve}), func(l *launch.Limits) { l.MemoryBytes = 64 << 20 })
	for i := range w.Kernel.Scheduler.Gate.Most() {
		w.Attempt(w.Request(fmt.Sprint(i), "/hold"))
	}
	hold.Await(t, int64(w.Kernel.Scheduler.Gate.Most()))
	w.Expect(w.Request("more", "/"), "refused: the node is overloaded")
	if w.Usage().Shed != 1 || w.Usage().QueueTime < sched.MaxGateWait || w.Traffic().Stuck != w.Kernel.Scheduler.Gate.Most() {
		t.Errorf("reported %+v and %d stuck", w.Usage(), w.Traffic().Stuck)
	}
	hold.Release()
	w.Expect(w.Request("more", "/"), "200 n=1.")
}

// A node whose other goroutines wait behind a backlog of handlers stops appending, and is fenced.
func TestBacklogDoesNotStarveTheLog(t *testing.T) {
	const backlog = 1000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var ran atomic.Int64
	w := NewWorld(t, App{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		sha256.Sum256(make([]byte, 1<<20))
		ran.Add(1)
	})})
	var answered sync.WaitGroup
	for i := range backlog {
		done := w.Attempt(w.Request(fmt.Sprint(i%200), "/"))
		answered.Go(func() { <-done })
	}
	var over atomic.Bool
	go func() {
		answered.Wait()
		over.Store(true)
	}()
	for before := int64(0); !over.Load(); before = ran.Load() {
		if runtime.Gosched(); ran.Load()-before > backlog/30 {
			t.Fatalf("a goroutine that was ready to run waited for %d handlers", ran.Load()-before)
		}
	}
}

func TestOneCellCannotTakeAllMemory(t *testing.T) {
	hold := NewHoldUp(t)
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve}), func(l *launch.Limits) { l.MemoryBytes = 64 << 20 })
	w.Attempt(w.Request("stuck", "/hold"))
	hold.Await(t, 1)
	send := func(cell string) <-chan *link.Response {
		r := w.Request(cell, "/")
		r.Body = make([]byte, 512<<10)
		return w.Attempt(r)
	}
	var waiting []<-chan *link.Response
	for {
		held, done := w.Kernel.Scheduler.Memory.Used(), send("stuck")
		Eventually(t, "the request waits or is refused", func() bool { return len(done) > 0 || w.Kernel.Scheduler.Memory.Used() > held })
		if time.Sleep(5 * time.Millisecond); len(done) > 0 {
			w.ExpectFrom(done, "refused: the cell has too many requests waiting")
			break
		}
		waiting = append(waiting, done)
	}
	w.ExpectFrom(send("other"), "200 n=1.")
	hold.Release()
	for _, done := range waiting {
		<-done
	}
	Eventually(t, "all memory is given back", func() bool { return w.Kernel.Scheduler.Memory.Used() == 0 })
}

func TestStoreOutageFillsOnlyTheBudget(t *testing.T) {
	w := NewWorld(t, Counter(nil), func(l *launch.Limits) { l.MemoryBytes = 16 << 20 })
	room := int(w.Kernel.Scheduler.Memory.Limit() / sched.RequestBytes)
	w.Store.Stalled.Store(true)
	answers := make(chan *link.Response, 2*room)
	for i := range 2 * room {
		done := w.Attempt(w.Request(fmt.Sprint(i%50), "/"))
		go func() { answers <- <-done }()
	}
	for range room {
		w.ExpectFrom(answers, "refused: the node is overloaded")
	}
	w.Store.Stalled.Store(false)
	var saved, total int
	for range room {
		if (<-answers).Outcome == link.Answered {
			saved++
		}
	}
	for i := range 50 {
		var n int
		Must(fmt.Sscanf(string(w.Expect(w.Request(fmt.Sprint(i), "/read"), "200").Body), "n=%d.", &n))
		total += n
	}
	if saved != total || saved == 0 {
		t.Errorf("%d writes were acknowledged, and %d took effect", saved, total)
	}
}

func TestHandlerThatRunsOutOfTime(t *testing.T) {
	hold := NewHoldUp(t)
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve, "/spin": func(_ http.ResponseWriter, r *http.Request) {
		_, _ = From(r.Context()).Tx.Exec(`SELECT count(*) FROM generate_series(1, 1e18)`)
	}}), func(l *launch.Limits) { l.HandlerMillis = 400 })
	const timedOut = "500 the handler ran out of time: the limit is 400ms"
	w.Expect(w.Request("a", "/spin"), timedOut)
	Eventually(t, "the statement is interrupted", func() bool { return w.Traffic().Stuck == 0 })

	w.Expect(Keyed(w.Request("a", "/hold"), "k"), timedOut)
	w.Expect(w.Request("a", "/"), "200 n=1.")
	w.Expect(w.Request("a", "/hold"), timedOut)
	w.Expect(w.Request("a", "/"), "refused: the cell is suspended until its handlers")
	w.Expect(Keyed(w.Request("a", "/hold"), "k"), timedOut)
	w.Expect(w.Request("b", "/"), "200 n=1.")
	if traffic := w.Traffic(); traffic.Stuck != 2 || traffic.Errors != 3 {
		t.Errorf("reported %+v", traffic)
	}
	hold.Release()
	Eventually(t, "the handlers return", func() bool { return w.Traffic().Stuck == 0 })
	w.Expect(w.Request("a", "/read"), "200 n=1.")
}

func TestACellThatIsSuspendedForItsHandlersIsNamed(t *testing.T) {
	for _, end := range []string{"they return", "it is purged"} {
		t.Run("until "+end, func(t *testing.T) {
			hold := NewHoldUp(t)
			w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve}), func(l *launch.Limits) { l.HandlerMillis = 400 })
			for want := range 2 {
				w.Expect(w.Request("a", "/hold"), "500 the handler ran out of time")
				if named := w.SelfReport().Suspended; len(named) != want || want > 0 && named[0].Cell != "a" {
					t.Fatalf("with %d handlers that run on, it names %v", want+1, named)
				}
			}
			if end == "they return" {
				hold.Release()
			} else {
				w.Kernel.Running.Forget(func(cell string) bool { return cell == "a" })
			}
			Eventually(t, "no cell is named", func() bool { return len(w.SelfReport().Suspended) == 0 })
		})
	}
}

func TestBacklogOfAFailoverIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/slow": func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) }}))
		w.Kernel.Scheduler.Gate.Resize(1, 1)
		refused := func(held bool) (count int) {
			var backlog []<-chan *link.Response
			for i := range 8 {
				r := w.Request(fmt.Sprint(i), "/slow")
				r.Held = held && i == 0
				backlog = append(backlog, w.Attempt(r))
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
		time.Sleep(sched.CatchUpTime)
		if refused(false) == 0 {
			t.Error("the same overload is still borne long after the failover")
		}
		time.Sleep(time.Second) // The gate's watcher ends a tick after its last waiter, and must not outlive the bubble.
	})
}

func TestBacklogOfAStarvedHostIsNotRefusedWhileReliefIsExpected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/slow": func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) }}))
		w.Kernel.Scheduler.Gate.Resize(1, 1)
		for _, expected := range []bool{true, false} {
			Must(w.Report(t.Context(), control.ReportOrder{Order: control.Order{Target: w.Kernel.Name}, ReliefExpected: expected}))
			var backlog []<-chan *link.Response
			for i := range 8 {
				backlog = append(backlog, w.Attempt(w.Request(fmt.Sprint(i), "/slow")))
				time.Sleep(400 * time.Millisecond)
			}
			refused := 0
			for _, done := range backlog {
				if (<-done).Outcome == link.Refused {
					refused++
				}
			}
			if (refused == 0) != expected {
				t.Errorf("relief expected: %v, and %d requests were refused", expected, refused)
			}
			time.Sleep(sched.CatchUpTime)
		}
	})
}

func TestBusyCellKeepsItsPlaceAtTheGate(t *testing.T) {
	g, admitted := sched.NewGate(1), make(chan string)
	Check(g.Enter(t.Context(), time.Time{}))
	var queued time.Time
	for i, name := range []string{"earlier", "later", "behind its cell since before later"} {
		since := time.Time{}
		switch i {
		case 1:
			queued = time.Now()
		case 2:
			since = queued
		}
		go func() {
			Check(g.Enter(t.Context(), since))
			admitted <- name
		}()
		Eventually(t, "it waits", func() bool { return g.Waiting() == i+1 })
	}
	for _, want := range []string{"earlier", "behind its cell since before later", "later"} {
		g.Leave()
		if got := <-admitted; got != want {
			t.Errorf("admitted %q, want %q", got, want)
		}
	}
}
