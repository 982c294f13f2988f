package clock

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// Calendar is one process's copy of the cluster's clock, which stamps commits and dates all that Sluice records.
//
// The leader sets its calendar from the store's clock and its own, and tells the time to the nodes, the supervisors and the standby. In between, each
// process carries the time on by its monotonic clock. Once a calendar is set it never goes back. Until then it shows the wall clock.
// journal/one-clock.md has the reasons.
type Calendar struct {
	clock Clock
	wall  func() time.Time
	log   *slog.Logger

	mu   sync.Mutex
	dial dial
	// jumps and storeAhead are as in Reading.
	jumps      *Jumps
	storeAhead time.Duration
	// sightings are those of the last two calls of Lead. A pause can come between the store's reading and the wall clock's, which spoils one.
	sightings [2]sighting
	// wrong has the clocks that the log last called wrong.
	wrong map[string]bool
	// told counts the leader's Readings that were not Unsure. On the leader it counts the calls of Lead.
	told uint64
	// ledSteps has what steps returned at each of the sightings.
	ledSteps [2]time.Duration

	// explained is the time.Duration that steps returned before the last CatchUp, and catchingUp has room for one of those.
	explained  atomic.Int64
	catchingUp chan struct{}
	// lost is the most time that another machine has seen this one lose since the last CatchUp.
	lost       atomic.Int64
	storeClock func(context.Context) (Span, error)

	// skipped and appSkips are from Skip.
	skipped  atomic.Int64
	appSkips atomic.Bool
}

// NewCalendar returns one that is not set. It logs when another clock begins or ceases to differ from it.
func NewCalendar(c Clock, wall func() time.Time, log *slog.Logger) *Calendar {
	calendar := &Calendar{clock: c, wall: wall, log: log, wrong: map[string]bool{}, catchingUp: make(chan struct{}, 1)}
	calendar.explained.Store(int64(calendar.steps()))
	return calendar
}

// Local returns a calendar of this machine that is not set.
func Local() *Calendar { return NewCalendar(System(), time.Now, slog.Default()) }

// Wall returns what this machine's wall clock reads.
func (c *Calendar) Wall() time.Time { return c.wall().Round(0) }

// Now returns the cluster's time.
func (c *Calendar) Now() time.Time { return c.Present().At }

// Present is Now with the jumps that have led to it.
func (c *Calendar) Present() Reading {
	r := c.Read()
	if r.At.IsZero() {
		r.At = c.wall()
	}
	return r
}

// Read is Now for a leader that tells others. It is zero until the calendar is set.
func (c *Calendar) Read() Reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reading()
}

// reading needs mu.
func (c *Calendar) reading() Reading {
	r := c.dial.at(c.clock.Now()).Reading
	r.Jumps, r.StoreAhead = c.jumps, c.storeAhead
	return r
}

// Tell is Read for a leader's order to a node.
func (c *Calendar) Tell() Reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	told := c.reading()
	told.Unsure = c.steps()-c.ledSteps[0] > noticedStep
	return told
}

// ForTimers returns the time by which timers are set and fire. An app reads its host's wall clock, and must not find a timer early. So this
// is the wall clock, unless that is over Tolerance ahead of the cluster's.
func (c *Calendar) ForTimers() time.Time {
	wall := c.wall()
	return c.current().forTimers(wall).Add(time.Duration(c.skipped.Load()))
}

// Skip puts ForTimers so far ahead, for an app's test. appSkips says whether the clock that the app reads is as far ahead.
func (c *Calendar) Skip(ahead time.Duration, appSkips bool) {
	c.appSkips.Store(appSkips)
	c.skipped.Store(int64(ahead))
}

// Unskipped is for the timer of upkeep that waits for real time to pass. After a Skip it puts that off for good, since the timer would
// find nothing to do, be set again, and stop a test's clock at every turn.
func (c *Calendar) Unskipped(at time.Time) time.Time {
	if c.skipped.Load() == 0 {
		return at
	}
	return at.AddDate(200, 0, 0)
}

// Meant puts a time that the app gives on the timers' clock. One that the app has worked out from time.Now, which its monotonic
// reading shows, is as wrong as the wall clock. Any other is a date, and stays as it is.
// A wall clock that seems wrong may only have counted a pause, so Meant can wait for CatchUp.
func (c *Calendar) Meant(ctx context.Context, at time.Time) (time.Time, error) {
	if !c.appSkips.Load() {
		at = at.Add(time.Duration(c.skipped.Load()))
	}
	if isDate := at == at.Round(0); isDate { //nolint:staticcheck // Only == compares monotonic readings.
		return at, nil
	}
	for {
		wall := c.wall().Round(0)
		stepped := c.stepped() // Before the dial is read, since another CatchUp may end meanwhile.
		if wrongBy := wall.Sub(c.current().forTimers(wall)); wrongBy == 0 || !stepped {
			return at.Add(-wrongBy), nil
		}
		if err := c.CatchUp(ctx); err != nil {
			return at, err
		}
	}
}

// Offset is how far the timers' time is ahead of the cluster's, to a hundredth of a second.
func (c *Calendar) Offset() time.Duration {
	return c.ForTimers().Sub(c.Now()).Round(10 * time.Millisecond)
}

func (c *Calendar) current() dial {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.dial.at(c.clock.Now())
}

// Follow takes in what the leader has just said. It ignores a zero Reading.
func (c *Calendar) Follow(told Reading) {
	if !told.At.IsZero() {
		c.change(func(d dial, wall time.Time) dial {
			if !told.Unsure {
				c.told++
			}
			// A leader whose clock has been reset knows of no jump, but this calendar stays ahead.
			c.jumps, c.storeAhead = c.jumps.with(told.Jumps), told.StoreAhead
			return d.following(told, wall)
		})
	}
}

// Resume sets the calendar of a controller that has heard no leader, to a time that was carried or agreed. It goes on from the last
// leader's record, which may be zero, and never to a time before that.
func (c *Calendar) Resume(recorded Reading, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Before(recorded.At) {
		now = recorded.At
	}
	c.dial = dial{Reading: Reading{At: now, Dispute: recorded.Dispute, Origin: cmp.Or(recorded.Origin, now.UnixMilli())}, tick: c.clock.Now()}
	c.jumps = recorded.Jumps.with(jump(recorded.At, now))
}

// Lead takes in what the store's clock reads now. The calendar must be set.
func (c *Calendar) Lead(store Span) {
	c.change(func(d dial, wall time.Time) dial {
		counted := d.At
		for _, then := range c.sightings {
			d = d.afterPause(then, store, wall)
		}
		d = d.leading(store, wall)
		// Safeguard: remembering the jumps of the cluster's clock.
		c.jumps = c.jumps.with(jump(counted, d.At))
		if c.storeAhead = 0; store.From.Sub(d.At) > 2*transit {
			c.storeAhead = store.To.Sub(d.At)
		}
		c.sightings = [...]sighting{c.sightings[1], {d.At, wall, store}}
		c.ledSteps = [...]time.Duration{c.ledSteps[1], c.steps()}
		c.told++
		d.Origin = cmp.Or(d.Origin, d.At.UnixMilli())
		c.compare("the store's", store.narrowed(wall), d)
		return d
	})
}

func (c *Calendar) change(rule func(_ dial, wall time.Time) dial) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wall := c.wall().Round(0) // Without its monotonic reading, which would hide a step.
	c.dial = rule(c.dial.at(c.clock.Now()), wall)
	c.compare("this host's", instant(wall), c.dial)
}

// compare needs mu.
func (c *Calendar) compare(whose string, other Span, d dial) {
	wrong := other.distance(d.At) > Tolerance
	if wrong && !c.wrong[whose] {
		c.log.Warn(whose+" clock differs from the cluster's", "ahead", other.From.Sub(d.At).Round(time.Second), "cluster", d.At.UTC())
	} else if !wrong && c.wrong[whose] {
		c.log.Info(whose + " clock agrees with the cluster's again")
	}
	c.wrong[whose] = wrong
}
