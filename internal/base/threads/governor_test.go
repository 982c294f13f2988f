package threads

import (
	"testing"
	"time"
)

// using is a look at a process of 8 cores that keeps so many of them busy.
func using(g *governor, cores float64) sample {
	return sample{elapsed: g.interval(), cpu: time.Duration(cores * float64(g.interval())), cores: 8}
}

func run(g *governor, cores float64, d time.Duration) {
	for d > 0 {
		s := using(g, cores)
		g.note(s)
		d -= s.elapsed
	}
}

func settled(cores float64) *governor {
	g := newGovernor()
	run(&g, cores, time.Minute)
	return &g
}

func TestThreadsFitASteadyLoad(t *testing.T) {
	for cores, want := range map[float64]int{0.001: all, 0.1: 1, 0.39: 1, 0.5: 2, 1.3: all, 3: all, 8: all} {
		if g := settled(cores); g.threads != want || g.quiet != (cores == 0.001) {
			t.Errorf("using %v cores: %+v, want %d threads", cores, *g, want)
		}
	}
}

func TestANewProcessHasAllThreads(t *testing.T) {
	g := newGovernor()
	if run(&g, 0.1, startTime-tick); g.threads != all {
		t.Fatalf("%+v", g)
	}
}

func TestOneLookAtABurstBringsAllThreads(t *testing.T) {
	for name, c := range map[string]struct {
		s    sample
		hold time.Duration
	}{
		"a full thread":                {sample{elapsed: tick, cpu: tick * 9 / 10}, window},
		"a paused process":             {sample{elapsed: time.Minute, late: time.Minute - tick, cpu: time.Millisecond}, window},
		"a handler that computes":      {sample{elapsed: 30 * time.Millisecond, late: 10 * time.Millisecond, cpu: 12 * time.Millisecond}, 2 * time.Second},
		"one that cannot be preempted": {sample{elapsed: time.Minute, late: time.Minute - tick, cpu: time.Minute}, longestHold},
	} {
		g := settled(0.1)
		g.note(c.s)
		var held time.Duration
		for g.threads == all && held < time.Minute {
			s := using(g, 0.1)
			g.note(s)
			held += s.elapsed
		}
		if held < c.hold || held > c.hold+window || g.threads != 1 {
			t.Errorf("%s: it kept all threads for %v, want %v, and then is %+v", name, held, c.hold, *g)
		}
	}
}

func TestALastingQueueBringsAllThreadsOnACrowdedMachine(t *testing.T) {
	g := settled(0.1)
	starved := using(g, 0.2)
	starved.runnable = 3
	for range 3 {
		for range queuedTicks - 1 {
			g.note(starved)
		}
		if g.note(using(g, 0.2)); g.threads != 1 {
			t.Fatalf("a queue that ended left %+v", *g)
		}
	}
	for range queuedTicks {
		g.note(starved)
	}
	if g.threads != all {
		t.Fatalf("%+v", *g)
	}
}

func TestTheGoroutinesOfOneRequestAreNoQueue(t *testing.T) {
	g := settled(0.3)
	s := using(g, 0.3)
	s.runnable = 2
	for range 2 * queuedTicks {
		if g.note(s); g.threads != 1 {
			t.Fatalf("%+v", *g)
		}
	}
}

func TestALighterLoadIsLookedAtLessOften(t *testing.T) {
	for cores, want := range map[float64]time.Duration{0.001: quietTick, 0.1: lightTick, 0.3: tick} {
		if got := settled(cores).interval(); got != want {
			t.Errorf("using %v cores: every %v, want %v", cores, got, want)
		}
	}
	g := settled(0.1)
	if g.note(using(g, 1)); g.interval() != tick {
		t.Errorf("after a burst: every %v", g.interval())
	}
}

func TestALoadNearALimitChangesNothing(t *testing.T) {
	light, idle := settled(0.3), settled(0.001)
	for range 10 {
		run(light, 0.5, time.Second)
		if run(idle, 1.5*quietCores, time.Second); light.threads != 1 || !idle.quiet {
			t.Fatalf("%+v and %+v", *light, *idle)
		}
		run(light, 0.3, time.Second)
	}
	run(light, 0.7, time.Second)
	if run(idle, 0.1, time.Second); light.threads != 2 || idle.threads != 1 || idle.quiet {
		t.Fatalf("%+v and %+v", *light, *idle)
	}
}

func TestALargeHeapKeepsThreadsToCollectIt(t *testing.T) {
	g := settled(0.1)
	s := using(g, 0.1)
	s.scanBytes = scanBytesPerThread
	for range window/tick + 1 {
		g.note(s)
	}
	if g.threads != 2 {
		t.Fatalf("%+v", *g)
	}
}

func TestHurryingBringsAllThreadsForAWhile(t *testing.T) {
	g := settled(0.1)
	g.hurry()
	if run(g, 0.1, hurryTime-tick); g.threads != all {
		t.Fatalf("%+v", *g)
	}
}
