package threads

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestCoresStayWhileThreadsChange(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	runtime.SetDefaultGOMAXPROCS()
	for _, limit := range []int{0, 3} {
		if limit > 0 {
			runtime.GOMAXPROCS(limit)
		}
		p, cores := process{limit: limit}, runtime.GOMAXPROCS(0)
		if p.set(1); runtime.GOMAXPROCS(0) != 1 || Cores() != cores {
			t.Errorf("limit %d: %d threads and %d cores, want 1 and %d", limit, runtime.GOMAXPROCS(0), Cores(), cores)
		}
		if p.set(all); runtime.GOMAXPROCS(0) != cores || Cores() != cores {
			t.Errorf("limit %d: %d threads and %d cores, want %d", limit, runtime.GOMAXPROCS(0), Cores(), cores)
		}
	}
}

func TestAProgramsOwnChoiceStands(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	odd := runtime.NumCPU() + 3
	if runtime.GOMAXPROCS(odd); !isChosen() || runtime.GOMAXPROCS(0) != odd {
		t.Errorf("the program chose %d threads, and has %d", odd, runtime.GOMAXPROCS(0))
	}
	runtime.SetDefaultGOMAXPROCS()
	if t.Setenv("GOMAXPROCS", "2"); !isChosen() {
		t.Error("the environment's choice was not seen")
	}
}

func TestALookReadsTheRuntime(t *testing.T) {
	runtime.GC()
	if s := new(process).look(0); s.cpu <= 0 || s.scanBytes <= 0 || s.cores < 1 {
		t.Fatalf("%+v", s)
	}
}

func TestAStallInACollectionIsNotHeldAgainstTheApp(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	stall := sample{elapsed: 30 * time.Millisecond, late: 10 * time.Millisecond, cpu: 12 * time.Millisecond}
	for collects, want := range map[bool]time.Duration{false: 2 * time.Second, true: window} {
		var p process
		g := settled(0.1)
		if p.look(0); collects {
			runtime.GC()
		}
		if p.obey(g, stall); g.threads != all || g.hold != want {
			t.Errorf("with a collection %v: %+v, want a hold of %v", collects, *g, want)
		}
	}
}

var garbage []*int

func TestGarbageIsNotWorkForTheCollector(t *testing.T) {
	const pointers = 1 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.GC()
	var p process
	before := p.look(0).scanBytes
	garbage = make([]*int, pointers)
	runtime.ReadMemStats(new(runtime.MemStats)) // That brings Go's counts up to date.
	if now := p.look(0).scanBytes; now != before {
		t.Errorf("with no collection, the bytes to scan went from %d to %d", before, now)
	}
	if runtime.GC(); p.look(0).scanBytes < 8*pointers {
		t.Errorf("%d pointers that survived count as %d bytes", len(garbage), p.scanBytes)
	}
	garbage = nil
}
