package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWhatEachReadingCounts(t *testing.T) {
	type lapse struct{ awake, wall, uptime time.Duration }
	const s = time.Second
	running, suspended := lapse{s, s, s}, lapse{0, 60 * s, 60 * s}
	for name, c := range map[string]struct {
		lapses      []lapse
		now, wary   time.Duration
		systemCalls int
	}{
		"running":                          {[]lapse{running, running}, 2 * s, 2 * s, 0},
		"a suspension":                     {[]lapse{running, suspended, running}, 62 * s, 62 * s, 1},
		"a pause that only the wall shows": {[]lapse{running, {wall: 60 * s}, running}, 2 * s, 62 * s, 1},
		"the wall set back":                {[]lapse{running, {wall: -60 * s}, running}, 2 * s, 2 * s, 1},
		"the wall set back, then a pause":  {[]lapse{{wall: -90 * s}, {wall: 60 * s}}, 0, 60 * s, 2},
		"the wall set back at a resume":    {[]lapse{{0, -5 * s, 60 * s}}, 60 * s, 60 * s, 1},
		"steps too small to notice alone":  {[]lapse{{wall: leastStep / 2}, {wall: leastStep / 2}}, 0, leastStep, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var total lapse
			var systemCalls int
			clock := newSystem(machine{
				quick:  func() (awake, wall time.Duration) { return total.awake, total.wall },
				uptime: func() time.Duration { systemCalls++; return total.uptime },
			})
			for _, l := range c.lapses {
				total = lapse{total.awake + l.awake, total.wall + l.wall, total.uptime + l.uptime}
				clock.Now()
			}
			if now, wary := clock.Now(), clock.Wary(); now != c.now || wary != c.wary || systemCalls != c.systemCalls {
				t.Errorf("Now is %s and Wary %s after %d system calls, want %s and %s after %d", now, wary, systemCalls, c.now, c.wary, c.systemCalls)
			}
		})
	}
}

func TestTheKernelsUptimeRuns(t *testing.T) {
	before := Uptime()
	time.Sleep(10 * time.Millisecond)
	if passed := Uptime() - before; passed < 9*time.Millisecond {
		t.Errorf("%s passed in a sleep of 10 ms", passed)
	}
}

func TestReadingAllocatesNothing(t *testing.T) {
	c := System()
	if n := testing.AllocsPerRun(1000, func() { c.Now(); c.Wary() }); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

func TestTheSystemClockFollowsFakeTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := System()
		if err := Sleep(t.Context(), c, time.Hour); err != nil || c.Now() != time.Hour || c.Wary() != time.Hour {
			t.Errorf("Now is %s and Wary %s (%v)", c.Now(), c.Wary(), err)
		}
	})
}
