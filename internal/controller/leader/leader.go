// Package leader elects one controller, through a record in the store.
//
// The election only makes two leaders rare. What makes them harmless is the epoch,
// which hosts, nodes and fleet records check.
package leader

import (
	"context"
	"errors"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// These times are for a quick store. A seat's Grace adds to the last three.
const (
	renewEvery = 500 * time.Millisecond
	readEvery  = 250 * time.Millisecond
	// hiccup is how much longer than usual a working store may take to answer.
	hiccup = time.Second
	// The store is not steady once the newest renewal is this old.
	overdueAfter = renewEvery + hiccup
	// A standby takes over once the record has stood still for takeOverAfter. The
	// leader stops giving orders sooner than that.
	validFor      = 2500 * time.Millisecond
	takeOverAfter = 3 * time.Second
)

// ErrDeposed ends a term when another controller has taken over.
var ErrDeposed = errors.New("another controller has taken over")

// Term is one controller's time as the leader.
type Term struct {
	cluster.Leader
	store    record.Store
	calendar *clock.Calendar
	// unguarded is as bucket.Unguarded reports it.
	unguarded bool

	mu sync.Mutex
	// seat is changed only by Hold, which may read it without mu.
	seat record.Record[seat]
	pace pace
	// renewed is when the last renewal that succeeded was sent, by the wary clock.
	renewed     time.Duration
	steadySince time.Duration
	// grace is never more than the store may have.
	grace time.Duration
}

// Campaign returns once self leads, with an epoch above the one that self has. Until then it tells seen who does, but only of a leader
// that it sees renew: a record that stands still may be a copy of another cluster's.
//
// An empty or older store has a seat that looks free. So before it takes a seat it calls checkStore, and fails if that does.
//
// It keeps the calendar by the leader's, and the term keeps it by the store's clock. It takes no seat while the time is unknown.
func Campaign(ctx context.Context, s record.Store, keeper Timekeeper, self cluster.Leader, seen func(cluster.Leader), checkStore func(context.Context) error) (*Term, error) {
	var last record.Record[seat]
	var stillSince time.Duration
	reads := pace{gauge: s.Bucket.Gauge()}
	for first := true; ; first = false {
		asked := s.Clock.Now()
		found, err := readSeat(ctx, s, last)
		if err != nil {
			return nil, err
		}
		now, moved := s.Clock.Now(), found.Revision != last.Revision
		if moved && !first && found.Value.Name != "" {
			seen(found.Value.Leader)
			keeper.Calendar.Follow(found.Value.Clock)
		}
		// The leader cannot renew while the store is away, and is not to blame for that.
		if moved || now-asked > reads.usual()+hiccup {
			last, stillSince = found, now
		}
		reads.note(now - asked)
		self.Epoch = max(self.Epoch, found.Value.Epoch)
		// A store that has just slowed down has yet to take the leader's longer grace.
		if found.Revision == 0 || found.Value.Vacant || now-stillSince >= takeOverAfter+max(found.Value.Grace, reads.grace(now)) {
			if err := checkStore(ctx); err != nil {
				return nil, err
			}
			if known, err := keeper.findTime(ctx, s, self.Name, found.Value.Clock); err != nil {
				return nil, err
			} else if !known {
				continue
			}
			next := self
			next.Epoch = self.Epoch + 1
			t := &Term{Leader: next, store: s, calendar: keeper.Calendar, pace: reads, renewed: s.Clock.Wary(), steadySince: now, grace: reads.grace(now)}
			t.unguarded, err = bucket.Unguarded(ctx, func(ctx context.Context) (err error) {
				t.seat, err = t.swap(ctx, s, found, seat{Leader: next, Grace: t.grace})
				return err
			})
			switch {
			case err == nil:
				return t, nil
			case !isTaken(err):
				return nil, err
			}
		}
		if err := clock.Sleep(ctx, s.Clock, readEvery); err != nil {
			return nil, err
		}
	}
}

// swap writes the seat with the cluster's time, and sets the calendar by the date of the store's answer.
func (t *Term) swap(ctx context.Context, s record.Store, old record.Record[seat], next seat) (swapped record.Record[seat], _ error) {
	next.Clock = t.calendar.Read()
	date, err := bucket.Dated(ctx, s.Clock, func(ctx context.Context) (err error) {
		swapped, err = record.Swap(bucket.First(ctx), s, cluster.LeaderKey, old, next)
		return err
	})
	if err == nil {
		t.calendar.Lead(date)
	}
	return swapped, err
}

// Hold renews the term until it is lost or ctx ends. It outlasts an outage of the
// store, during which the term is not Valid.
func (t *Term) Hold(ctx context.Context) error {
	for {
		t.mu.Lock()
		rest := t.pace.rest(t.store.Clock.Now())
		t.mu.Unlock()
		if err := clock.Sleep(ctx, t.store.Clock, rest); err != nil {
			return err
		}
		if err := t.renew(ctx); isTaken(err) {
			return ErrDeposed
		} else if err != nil {
			return err
		}
	}
}

func (t *Term) renew(ctx context.Context) error {
	c := t.store.Clock
	t.mu.Lock()
	next := seat{Leader: t.Leader, Grace: t.pace.grace(c.Now())}
	t.grace = min(t.grace, next.Grace) // A standby may read it before the swap returns.
	t.mu.Unlock()

	throttled := false
	s := record.Store{Bucket: bucket.OnThrottle(t.store.Bucket, func() { throttled = true }), Clock: c}
	began, sent := c.Now(), c.Wary()
	renewed, err := t.swap(ctx, s, t.seat, next)
	if err != nil {
		return err
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	now := c.Now()
	if t.overdue() {
		t.steadySince = now
	}
	if t.pace.note(now - began); throttled {
		t.pace.slowDown(now)
	}
	t.seat, t.renewed, t.grace = renewed, sent, next.Grace
	return nil
}

// Resign lets a standby take over at once, if the store answers. Hold must have returned. It reports whether one has taken over already.
func (t *Term) Resign(ctx context.Context) (deposed bool) {
	ctx, cancel := clock.WithTimeout(context.WithoutCancel(ctx), t.store.Clock, hiccup+t.seat.Value.Grace)
	defer cancel()
	found, _ := t.swap(ctx, t.store, t.seat, seat{Leader: t.Leader, Vacant: true}) // Else the standby waits.
	return found.Value.Epoch > t.Epoch
}

// age is that of the newest renewal. The caller holds mu.
func (t *Term) age() time.Duration { return t.store.Clock.Wary() - t.renewed }

func (t *Term) overdue() bool { return t.age() > overdueAfter+t.pace.grace(t.store.Clock.Now()) }

// Valid reports whether no other controller can have taken over yet.
func (t *Term) Valid() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.age() < validFor+t.grace
}

// Steady returns for how long the store has been taking this process's writes about as promptly as it usually does.
func (t *Term) Steady() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.overdue() {
		return 0
	}
	return t.store.Clock.Now() - t.steadySince
}
