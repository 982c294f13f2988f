package threads

import (
	"math"
	"time"
)

// all stands for as many threads as the process has cores.
const all = 0

const (
	// tick is the time between looks at the load. It bounds how long a burst has too few threads.
	tick = 20 * time.Millisecond
	// window is the time over which a load is averaged, and the least for which a burst keeps all threads.
	window = 250 * time.Millisecond
	// startTime is how long a new process keeps all threads, and hurryTime one that was hurried.
	startTime, hurryTime = 3 * time.Second, time.Second

	// A process that uses less than quietCores is looked at only every quietTick, and has all threads: the looks would
	// cost more than they save. It stays so until it uses twice as much.
	quietCores = 0.015
	quietTick  = time.Second

	// One that uses less than lightCores is looked at every lightTick. A look wakes two threads, and at each tick that is a twentieth of its time.
	lightCores = 0.25
	lightTick  = 3 * tick
	// Threads are fitted to be busy for aimedShare of the time. Above fullShare in a window there are to be more, and above
	// burstShare in a tick there are to be all.
	aimedShare, fullShare, burstShare = 0.4, 0.55, 0.8
	// A process that needs more than mostFitted threads has all. With fewer it would save a sixth, but its slowest requests would wait two to four times as long.
	mostFitted = 2
	// queuedTicks in a row with leastQueue goroutines waiting for each thread are a burst too. On a crowded machine, a thread gets
	// no such share. A single request often has two goroutines ready.
	queuedTicks, leastQueue = 5, 3

	// A look that is late by leastStall or more, while the process computed, shows that one goroutine kept the others waiting. The process
	// then has all threads for stallRatio times as long, up to longestHold. So such waits take up little of the time.
	leastStall  = 5 * time.Millisecond
	stallRatio  = 200
	longestHold = 10 * time.Second

	// Go changes GOMAXPROCS only between collections. With a thread for each scanBytesPerThread, one is soon over.
	scanBytesPerThread = 64 << 20
)

// sample is what happened between two looks at the process.
type sample struct {
	// late is the part of elapsed for which the look was overdue.
	elapsed, late, cpu time.Duration
	// runnable counts the goroutines that wait for a thread.
	runnable int
	// scanBytes is what a collection has to scan.
	scanBytes int64
	cores     int
}

// governor decides how many threads a process has.
type governor struct {
	threads      int
	quiet, light bool
	// hold is how much longer it keeps all threads, whatever the load.
	hold time.Duration
	// elapsed and cpu are those of the window so far.
	elapsed, cpu time.Duration
	// queued counts the last samples that had a queue.
	queued int
}

func newGovernor() governor { return governor{threads: all, hold: startTime} }

func (g *governor) interval() time.Duration {
	switch {
	case g.quiet:
		return quietTick
	case g.light:
		return lightTick
	}
	return tick
}

func (g *governor) hurry() { g.widen(hurryTime) }

// excuse is for a stall that a collection has caused. That is over, and shows nothing about the app's handlers.
func (g *governor) excuse() { g.hold = min(g.hold, window) }

func (g *governor) widen(hold time.Duration) {
	*g = governor{threads: all, quiet: g.quiet, hold: max(g.hold, hold)}
}

func (g *governor) note(s sample) {
	g.hold = max(g.hold-s.elapsed, 0)
	if g.queued++; g.threads == all || s.runnable < leastQueue*g.threads {
		g.queued = 0
	}
	if hold := g.pressure(s); hold > 0 {
		g.widen(hold)
		return
	}
	if g.elapsed, g.cpu = g.elapsed+s.elapsed, g.cpu+s.cpu; g.elapsed >= window {
		g.fit(g.cpu.Seconds()/g.elapsed.Seconds(), s)
		g.elapsed, g.cpu = 0, 0
	}
}

// pressure returns for how long the process needs all its threads, or zero if it has enough.
func (g *governor) pressure(s sample) time.Duration {
	switch {
	case g.threads == all:
		return 0
	case s.late >= leastStall && s.cpu >= s.late*time.Duration(g.threads):
		return min(stallRatio*s.late, longestHold)
	case s.late >= tick, g.queued >= queuedTicks, s.cpu.Seconds() >= burstShare*float64(g.threads)*s.elapsed.Seconds():
		return window
	}
	return 0
}

// fit follows a window in which the process used so many cores.
func (g *governor) fit(used float64, s sample) {
	g.quiet = used < quietCores || g.quiet && used < 2*quietCores
	g.light = used < lightCores
	least := 1 + int(s.scanBytes/scanBytesPerThread)
	wanted := max(int(math.Ceil(used/aimedShare)), least)
	switch {
	case g.quiet || g.hold > 0 || wanted >= s.cores || wanted > mostFitted:
		g.threads = all
	case g.threads == all || wanted < g.threads || g.threads < least || used > fullShare*float64(g.threads):
		g.threads = wanted
	}
}
