package guest_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func littleMemory(l *launch.Limits) { l.MemoryBytes = 192 << 20 }

// beside runs harm while another cell's handler, which has written, and a third cell's task are under way. Both must then succeed, once.
func (r *rig) beside(harm func()) {
	r.T.Helper()
	waiting := r.Attempt(r.call("waiter", "wait", r.gate))
	r.awaitOutput("waiting at the gate")
	r.Expect(r.call("worker", "start", "wait "+r.gate), "200 ok")
	harm()
	r.Expect(r.call("other", "note", "hello"), "200 ok")
	r.openGate()
	r.ExpectFrom(waiting, "200 [before, after]")
	r.awaitLog("worker", "[result wait passed]")
}

func TestAHandlerThatFailsHarmsOnlyItself(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.beside(func() {
			for _, name := range []string{"throw", "exit", "kill", "reject", "throw-in-callback", "forget-await", "recurse", "open-savepoint", "endless-answer"} {
				if got := Describe(<-r.Attempt(r.call(name, name, ""))); !strings.HasPrefix(got, "500 ") || strings.Contains(got, "secret") {
					t.Errorf("%s: got %s", name, got)
				}
				r.Expect(r.call(name, "log", ""), "200 []")
			}
		})
		thrower := evidence.Call{Method: "POST", Path: "/throw", Vocabulary: r.Kernel.Vocabulary}
		if said := fmt.Sprint(r.Series()["requests to "+thrower.RouteName()].Examples); !strings.Contains(said, "at bad.ts:16: a secret") {
			t.Errorf("the evidence does not name the source's line: %s", said)
		}
	})
}

func TestAHandlerThatTakesAllMemoryHarmsOnlyItself(t *testing.T) {
	testkit.Slow(t)
	inRig(t, func(t *testing.T, r *rig) {
		r.beside(func() {
			r.Expect(r.call("a", "fill-heap", ""), "500 the handler panicked")
			r.Expect(r.call("a", "fill-buffers", ""), "500 the handler panicked")
		})
	}, littleMemory)
}

// The handler has a minute, so nothing here succeeds only because its time is up.
func TestAHandlerThatKeepsTheThreadHarmsOnlyItself(t *testing.T) {
	for _, name := range []string{"spin", "spin-later", "spin-on-promises", "block"} {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(t *testing.T, r *rig) {
				var spinning <-chan *link.Response
				r.beside(func() {
					spinning = r.Attempt(r.call("a", name, ""))
					r.awaitOutput("spinning")
				})
				select {
				case a := <-spinning:
					t.Errorf("the handler was ended before its time: %s", Describe(a))
				default:
				}
			})
		})
	}
}

func TestMoreLoopsThanGuestsDoNotStopTheNode(t *testing.T) {
	testkit.Slow(t)
	inRig(t, func(t *testing.T, r *rig) {
		for i := range 4 {
			r.Attempt(r.call(CellName(i), "block", ""))
		}
		Eventually(t, "every guest is taken", func() bool { return r.count("guest_exits_total", "stalled") > 0 })
		r.Expect(r.call("other", "note", "hello"), "200 ok")
	}, littleMemory)
}

func TestAHandlerEndsWhenItsTimeIsUp(t *testing.T) {
	testkit.Slow(t)
	inRig(t, func(t *testing.T, r *rig) {
		r.Expect(r.call("a", "hang", ""), "500 the handler ran out of time")
		r.awaitOutput("aborted at last")
		r.Expect(r.call("a", "spin", ""), "500 the handler ran out of time")
		Eventually(t, "the loop's process has been ended", func() bool { return r.count("guest_exits_total", "stalled") == 1 })
		r.awaitLog("a", "[]")
		if r.count("guest_faults_total", "") > 0 {
			t.Error("the loop has been counted twice")
		}
		if own, all := r.runtime.Usage(), r.Usage(); own.CPU < time.Second || all.CPU < own.CPU || own.MemoryBytes < 4<<20 || all.ProgramBytes < 4<<20 {
			t.Errorf("the guests have used %+v, and the node %+v", own, all)
		}
	}, func(l *launch.Limits) { l.HandlerMillis = 2000 })
}

func TestCodeThatOutlivesItsHandlerCannotWrite(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.beside(func() {
			r.Expect(r.call("a", "call-afterwards", ""), "200 ok")
			r.awaitFault()
		})
		r.Expect(r.call("a", "log", ""), "200 []")
	})
}

func TestALoopThatOutlivesItsHandlerIsEnded(t *testing.T) {
	testkit.Slow(t)
	inRig(t, func(t *testing.T, r *rig) {
		r.beside(func() {
			r.Expect(r.call("a", "spin-afterwards", ""), "200 ok")
			r.awaitOutput("spinning")
		})
		r.awaitFault()
	})
}

func TestALeakFailsNoRequestAndCountsAgainstItsRelease(t *testing.T) {
	testkit.Slow(t)
	inRig(t, func(t *testing.T, r *rig) {
		r.beside(func() {
			Eventually(t, "the node reports the growth", func() bool {
				r.Expect(r.call("a", "leak", ""), "200 ok")
				usage := r.runtime.Usage()
				return usage.MemoryBytes-usage.ProgramBytes > 16<<20
			})
			Eventually(t, "the leak is noticed", func() bool {
				r.Expect(r.call("a", "leak", ""), "200 ok")
				return r.Usage().Outgrown > 0
			})
		})
		r.awaitFault()
		Eventually(t, "the guest is replaced", func() bool { return r.count("guest_exits_total", "") > 0 })
	}, littleMemory)
}

// coldEngine holds up reads in the middle of a large cell, as a store would.
type coldEngine struct {
	engine.Engine
	waiting *atomic.Int64
	warm    context.Context
}

type coldTxn struct {
	engine.Txn
	engine coldEngine
}

func (e coldEngine) Begin(ctx context.Context, cell string) (engine.Txn, error) {
	txn, err := e.Engine.Begin(ctx, cell)
	return coldTxn{txn, e}, err
}

func (t coldTxn) ReadAt(p []byte, offset int64) (int, error) {
	if offset >= 500_000 && offset < 600_000 {
		t.engine.waiting.Add(1)
		<-t.engine.warm.Done()
	}
	return t.Txn.ReadAt(p, offset)
}

func TestStatementsThatWaitForTheStoreHoldUpNoOtherCell(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		const cells = 8 // The node has room for three guests.
		warm, fetched := context.WithCancel(t.Context())
		defer fetched()
		var waiting atomic.Int64
		for i := range cells {
			r.Expect(r.call(CellName(i), "fill", ""), "200 ok")
		}
		r.Wrap = func(e engine.Engine) engine.Engine { return coldEngine{e, &waiting, warm} }
		r.RollOut()
		var scans []<-chan *link.Response
		for i := range cells {
			scans = append(scans, r.Attempt(r.call(CellName(i), "scan", "")))
		}
		Eventually(t, "every scan waits for the store", func() bool { return waiting.Load() == cells })
		r.Expect(r.call("other", "note", "hello"), "200 ok")
		fetched()
		for _, scan := range scans {
			r.ExpectFrom(scan, "200 [scanning]")
		}
	}, littleMemory)
}
