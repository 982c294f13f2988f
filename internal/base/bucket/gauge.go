package bucket

import (
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

const (
	// SlowestStore is the longest that a working store takes over a small call. No wait stretches for a slower one.
	SlowestStore = 10 * time.Second
	// The time that a call took counts for latencyKept, and for as long as the next one may take.
	latencyKept = 5 * time.Second
	// Calls that leave within sameBurst of each other may reach the store in any order.
	sameBurst = 500 * time.Millisecond
	// scoutTime is how long a hung call waits to see whether the store answers the newest one.
	scoutTime = 5 * time.Second
	// longestQueue is the longest that a call is taken to be waiting in the store's queue.
	longestQueue = 3 * SlowestStore
	// patienceInTrips is how many times the store's latency a call may always take.
	patienceInTrips = 3
)

// direction tells reads from writes, since a store may be slow to take only one of the two.
type direction int

const (
	reading direction = iota
	writing
)

func (d direction) String() string { return [...]string{"read", "write"}[d] }

// Gauge is what one process has lately seen of the store. Patience stretches by it, and it keeps the budget for extra calls. A nil Gauge has seen nothing.
type Gauge struct {
	clock   clock.Clock
	metrics *metrics
	budget  *budget

	mu    sync.Mutex
	flows [2]flow
	lines map[lineID]*line
	// unansweredSince is when the first call left that followed the last answer. It counts only while waiting is set.
	unansweredSince time.Duration
	waiting         bool
	answeredAt      time.Duration
	// longShot is the last call that was given SlowestStore to be answered, or nil.
	longShot *flight
	tally    tally
}

// flow is the calls in one direction.
type flow struct {
	// The newest left at lastSent. lastTimed is when a small call's answer last came.
	lastSent, lastTimed time.Duration
	// recent has the times that the last small calls took.
	recent [3]time.Duration
}

// lineID names the calls that may stand in one queue: those in one direction to one process of the store, or to allParts.
type lineID struct {
	direction direction
	part      int
}

const allParts = -1

// line is such calls. That other processes answer says nothing of whether one of these is lost.
type line struct {
	// sent counts them. The newest left at lastSent, and the newest that has been answered at passed.
	sent             uint64
	lastSent, passed time.Duration
	// answeredAt is when the last answer came.
	answeredAt time.Duration
}

// The ranks of the recent times.
const median, longest = 1, 2

// took returns one of the recent times, or zero if those are too old.
func (f *flow) took(rank int, now time.Duration) time.Duration {
	sorted := f.recent
	slices.Sort(sorted[:])
	took := min(sorted[rank], SlowestStore)
	if now-f.lastTimed > latencyKept+patienceInTrips*took {
		return 0
	}
	return took
}

// flight is a call that has left for the store.
type flight struct {
	gauge     *Gauge
	direction direction
	line      *line
	number    uint64
	sent      time.Duration
}

func (g *Gauge) send(id lineID) *flight {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.lines[id] == nil {
		g.lines[id] = new(line)
	}
	l := g.lines[id]
	now := g.clock.Now()
	if g.silence(now) == 0 {
		g.waiting, g.unansweredSince = true, now
	}
	l.sent, l.lastSent, g.flows[id.direction].lastSent = l.sent+1, now, now
	return &flight{g, id.direction, l, l.sent, now}
}

// land takes in the end of a call. Only a small one says how long the store takes.
func (c *flight) land(how outcome, small bool) {
	g := c.gauge
	g.budget.note(how, c.sent)
	g.mu.Lock()
	defer g.mu.Unlock()
	now, f := g.clock.Now(), &g.flows[c.direction]
	g.tally.add(how, now)
	if g.metrics.calls[c.direction][how].Inc(); how != answered {
		return
	}
	g.answeredAt, c.line.answeredAt = now, now
	if g.waiting, c.line.passed = false, max(c.line.passed, c.sent); small {
		f.recent, f.lastTimed = [...]time.Duration{f.recent[1], f.recent[2], now - c.sent}, now
		g.metrics.seconds[c.direction].Observe((now - c.sent).Seconds())
	}
}

// worthWaiting reports whether a call that has had no answer is more likely late than lost. To repeat a late one would only lengthen
// the store's queue. So while the store answers no later call, only the newest is repeated. Once that is answered, the others are too.
func (c *flight) worthWaiting() bool {
	g := c.gauge
	g.mu.Lock()
	defer g.mu.Unlock()
	now, f := g.clock.Now(), c.line
	// Safeguard: patience that stretches with the store.
	if now-c.sent < patienceInTrips*g.took(longest, now) {
		return true
	}
	overtaken := f.passed > c.sent+sameBurst
	// Answers to the calls before it show a queue that moves.
	scouted := f.sent > c.number && now-f.lastSent < scoutTime || now-f.answeredAt < sameBurst
	// Safeguard: repeating no call that stands in a queue.
	return !overtaken && scouted && now-c.sent < longestQueue || c.isLongShot(now)
}

// isLongShot reports whether a call is the one, now and then, that finds out if a silent store is only very slow. The caller holds mu.
func (c *flight) isLongShot(now time.Duration) bool {
	g, waited := c.gauge, now-c.sent
	if g.silence(now) < waited+sameBurst || waited >= SlowestStore {
		return false
	}
	// Safeguard: a long shot at a silent store.
	if g.longShot == nil || now-g.longShot.sent >= 2*SlowestStore {
		g.longShot = c
	}
	return g.longShot == c
}

// silence is Health.Silence. It is zero if the store has not been asked lately. The caller holds mu.
func (g *Gauge) silence(now time.Duration) time.Duration {
	if !g.waiting || now-max(g.flows[reading].lastSent, g.flows[writing].lastSent) > SlowestStore+scoutTime {
		return 0
	}
	return now - g.unansweredSince
}

// took is for the slower direction. The caller holds mu.
func (g *Gauge) took(rank int, now time.Duration) time.Duration {
	return max(g.flows[reading].took(rank, now), g.flows[writing].took(rank, now))
}

// Latency is how long a small read or write has lately taken, whichever is slower. One late answer does not change it. It is SlowestStore at most.
func (g *Gauge) Latency() time.Duration {
	if g == nil {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.took(median, g.clock.Now())
}

// Slowest is the longest that one of the last few small calls took. It shows sooner than Latency that the store has slowed.
func (g *Gauge) Slowest() time.Duration {
	if g == nil {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.took(longest, g.clock.Now())
}

// AnsweredSince reports whether the store has answered any call after some time on the gauge's clock.
func (g *Gauge) AnsweredSince(at time.Duration) bool {
	if g == nil {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.answeredAt > at
}

// Health is a reading of a Gauge.
type Health struct {
	Latency time.Duration `json:"latency,omitempty"`
	// Silence is how long the store has been asked without giving any answer but an error.
	Silence time.Duration `json:"silence,omitempty"`
	// Of so many recent Calls, the store has Throttled some, and others have Failed.
	Calls     int `json:"calls,omitempty"`
	Throttled int `json:"throttled,omitempty"`
	Failed    int `json:"failed,omitempty"`
}

// Health reads the gauge.
func (g *Gauge) Health() (h Health) {
	if g == nil {
		return h
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.clock.Now()
	h.Latency, h.Silence = g.took(median, now), g.silence(now)
	counts := g.tally.recent(now)
	h.Throttled, h.Failed = counts[throttled], counts[failed]
	h.Calls = counts[answered] + h.Throttled + h.Failed
	return h
}

// tallySpan is how far back calls count as recent, and up to as far again.
const tallySpan = 5 * time.Second

// tally counts outcomes in the tallySpan of a number, and in the one before.
type tally struct {
	span           time.Duration
	latest, former [outcomeCount]int
}

func (t *tally) add(how outcome, now time.Duration) {
	t.moveTo(now)
	t.latest[how]++
}

func (t *tally) moveTo(now time.Duration) {
	switch span := now / tallySpan; span {
	case t.span:
	case t.span + 1:
		*t = tally{span: span, former: t.latest}
	default:
		*t = tally{span: span}
	}
}

func (t *tally) recent(now time.Duration) (counts [outcomeCount]int) {
	t.moveTo(now)
	for how := range counts {
		counts[how] = t.former[how] + t.latest[how]
	}
	return counts
}
