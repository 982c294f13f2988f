// Package hostcpu tells whether a host has processor time to spare, so that work which can wait may give way.
package hostcpu

import (
	"math"
	"sync"
	"time"
)

const (
	// A host is busy once less than leastIdle of its time is idle. Waits for a core rise steeply from about there.
	leastIdle = 0.15
	// It is idle while mostlyIdle of its time is. Two of its cores are often threads of one, so work beyond that slows other work.
	mostlyIdle = 0.5
	// The kernel counts in hundredths of a second, so a span must have many of those. A much longer one says little about the present.
	shortestSpan, longestSpan = 200 * time.Millisecond, 5 * time.Second
)

// Load says how much of a host's processor time is taken. The greater of two is the heavier.
type Load int

// The loads. Moderate is the zero value, and also stands for one that is not known.
const (
	Idle Load = iota - 1
	Moderate
	Busy
)

// LoadOf returns the load of a host of whose time a share is taken.
func LoadOf(used float64) Load {
	switch {
	case used > 1-leastIdle:
		return Busy
	case used < 1-mostlyIdle:
		return Idle
	}
	return Moderate
}

// Times are seconds since the host started, added up over the cores on which this process may run.
type Times struct{ idle, all float64 }

// TakenSince returns the share of the cores that other work has had since earlier, while the caller's had own.
// It is zero unless the host was busy, since other work takes nothing from one that has time to spare.
func (t Times) TakenSince(earlier Times, own time.Duration) float64 {
	idle, all := t.idle-earlier.idle, t.all-earlier.all
	if all <= 0 || idle >= leastIdle*all {
		return 0
	}
	return max(all-idle-own.Seconds(), 0) / all
}

// Meter compares each reading with the one before. Its zero value is ready, and it does nothing between calls.
type Meter struct {
	mu   sync.Mutex
	at   time.Time
	last Times
	load Load
	used float64
}

// Load returns the host's load between the last two readings. It takes a new one if that is due.
// It returns Moderate at the first call after a pause, and on a system that does not say.
func (m *Meter) Load() Load { return m.loadAt(time.Now(), Read) }

// Used returns the share of the host's time that was taken between the last two readings, or zero if that is not known.
func (m *Meter) Used() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used
}

// Busy reports whether the Load is Busy.
func (m *Meter) Busy() bool { return m.Load() == Busy }

func (m *Meter) loadAt(now time.Time, read func() (Times, error)) Load {
	m.mu.Lock()
	defer m.mu.Unlock()
	span := now.Sub(m.at)
	if span < shortestSpan {
		return m.load
	}
	next, err := read()
	if err != nil {
		return Moderate
	}
	m.load, m.used = Moderate, 0
	if idle, all := next.idle-m.last.idle, next.all-m.last.all; span <= longestSpan && all > 0 {
		m.used = max(1-idle/all, math.SmallestNonzeroFloat32)
		m.load = LoadOf(m.used)
	}
	m.at, m.last = now, next
	return m.load
}
