package clock

import "time"

const (
	// Tolerance is how far two clocks may differ and still agree.
	Tolerance = time.Minute
	// slowdown is how a calendar that is ahead gives way: it loses one part in so many of the time that passes.
	// That is more than a monotonic clock may gain.
	slowdown = 50
	// transit is how old a leader's Reading is taken to be, at the most, when it arrives.
	transit = time.Second
	// noticedStep is the least step of a wall clock that may hide a pause worth making up for.
	noticedStep = 250 * time.Millisecond
)

// Reading is the cluster's time, as its leader tells it.
type Reading struct {
	At time.Time `json:"at"`
	// Dispute says why At may be far from the true time.
	Dispute Dispute `json:"dispute,omitempty"`
	// Unsure says that the leader's wall clock has stepped forward since it last read the store's. It may have missed a pause, so it denies none.
	Unsure bool `json:"unsure,omitempty"`
	// Origin names the cluster's clock, by the Unix millisecond at which it was first set. A reset begins another.
	Origin int64 `json:"origin,omitempty"`
	// StoreAhead, unless zero, is the most by which the store's clock was ahead when the leader last read it.
	StoreAhead time.Duration `json:"storeAhead,omitempty"`
	Jumps      *Jumps        `json:"jumps,omitempty"`
}

// Ago returns the latest time since which d has surely passed.
func (r Reading) Ago(d time.Duration) time.Time { return r.Jumps.Before(r.At, d) }

// Stretched returns d with the jumps that have come in the last d.
func (r Reading) Stretched(d time.Duration) time.Duration { return r.At.Sub(r.Ago(d)) }

// Dispute is how the store's clock and the leader's differ from the cluster's.
type Dispute string

// The disputes.
const (
	Undisputed Dispute = ""
	// Deserted means that both have been over Tolerance from the cluster's clock, and at least one still is.
	Deserted Dispute = "deserted"
)

// Span has the earliest and the latest that some clock can read now. It is zero if that clock tells no time.
type Span struct{ From, To time.Time }

func instant(t time.Time) Span { return Span{t, t} }

// distance is zero for a time inside the span.
func (s Span) distance(t time.Time) time.Duration { return max(s.From.Sub(t), t.Sub(s.To), 0) }

// narrowed is the span of a coarse clock, made exact by a wall clock that lies inside it.
func (s Span) narrowed(wall time.Time) Span {
	if s == (Span{}) || s.distance(wall) == 0 {
		return instant(wall)
	}
	return s
}

// less takes off how far a clock was known to be ahead, unless it has been set right since, and so is nearer to now.
func (s Span) less(ahead time.Duration, now time.Time) Span {
	if s.To.Sub(now) < ahead/2 {
		return s
	}
	return Span{s.From.Add(-ahead), s.To.Add(-ahead)}
}

// dial is the state of a Calendar at one tick of the monotonic clock. Its methods are the rules, and are pure.
type dial struct {
	Reading
	tick time.Duration
	// lead is how much the dial has yet to lose.
	lead time.Duration
}

func (d dial) isSet() bool { return !d.At.IsZero() }

// at carries the dial on to a later tick.
func (d dial) at(tick time.Duration) dial {
	if d.isSet() {
		lost := min((tick-d.tick)/slowdown, d.lead)
		d.At, d.lead = d.At.Add(tick-d.tick-lost), d.lead-lost
	}
	d.tick = tick
	return d
}

// within brings the dial into a span: forward at once, and back only by running slow.
func (d dial) within(s Span) dial {
	if d.At.Before(s.From) {
		d.At = s.From
	}
	d.lead = max(d.At.Sub(s.To), 0)
	return d
}

// following is the rule of a node or a standby. Its wall clock can only refine what the leader says.
func (d dial) following(told Reading, wall time.Time) dial {
	d.Dispute, d.Origin = told.Dispute, told.Origin
	return d.within(Span{told.At, told.At.Add(transit)}.narrowed(wall))
}

// leading is the rule of the leader. Of the dial, the store's clock and the wall clock, it goes by the one in the middle. So one wrong clock changes nothing.
// Two clocks that are far from the dial and from each other agree on nothing, and leave it alone.
// A clock that has left the dial bounds it on one side only, and the dial could drift as far. So it then goes by the other alone, if that is nearer.
func (d dial) leading(store Span, wall time.Time) dial {
	store = store.narrowed(wall)
	early, late := store, instant(wall)
	if wall.Before(store.From) {
		early, late = late, early
	}
	if early.From.Sub(d.At) > Tolerance && late.From.Sub(early.To) > Tolerance {
		d.Dispute, d.lead = Deserted, 0
		return d
	}
	next := d.within(Span{early.From, late.To})
	for _, limit := range []time.Duration{Tolerance, agreeWithin} {
		if nearEarly, nearLate := early.distance(next.At) <= limit, late.distance(next.At) <= limit; nearEarly && !nearLate {
			next = next.within(early)
		} else if nearLate && !nearEarly {
			next = next.within(late)
		}
	}
	near := func(s Span) bool { return s.distance(next.At) <= Tolerance }
	switch {
	case near(early) && near(late):
		next.Dispute = Undisputed
	case !near(early) && !near(late) || d.Dispute != Undisputed:
		next.Dispute = Deserted
	}
	return next
}

// sighting is what the leader's dial, the store's clock and the leader's wall clock read at one moment.
type sighting struct {
	dial, wall time.Time
	store      Span
}

// afterPause is the rule of a leader whose monotonic clock may have missed a pause. If the store's clock and the wall clock have gone on alike
// since a sighting, and further than the dial, that much time has passed, however wrongly either is set. But the dial does not pass both.
func (d dial) afterPause(then sighting, store Span, wall time.Time) dial {
	passed, least, most := wall.Sub(then.wall), store.From.Sub(then.store.To), store.To.Sub(then.store.From)
	if then.store == (Span{}) || passed < least || passed > most || least-d.At.Sub(then.dial) <= noticedStep {
		return d
	}
	missed := then.dial.Add(passed).Sub(d.At)
	if missed = min(missed, max(store.From.Sub(d.At), wall.Sub(d.At))); missed > 0 {
		d.At = d.At.Add(missed)
	}
	return d
}

// afterStep is the rule of a node whose wall clock has stepped forward, and that hears no leader. The step was a pause, which
// the monotonic clock missed, as far as the store's clock shows it too.
func (d dial) afterStep(store Span, step time.Duration) dial {
	to := d.At.Add(step)
	if to.After(store.From) {
		to = store.From
	}
	if d.isSet() && to.Sub(d.At) > noticedStep {
		d.At, d.lead = to, 0
	}
	return d
}

// forTimers is the wall clock, unless the dial shows that to be far ahead.
func (d dial) forTimers(wall time.Time) time.Time {
	if d.isSet() && wall.Sub(d.At) > Tolerance {
		return d.At
	}
	return wall
}
