package relay

import (
	"context"
	"errors"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/lane"
)

// throttledExcuse is how much longer a lane that saves nothing keeps its riders if the store throttles it. The store may throttle only the lane.
const throttledExcuse = 4 * time.Second

// carrier writes one lane, as its hold decides.
type carrier struct {
	fleet *fleet
	id    string
	ctx   context.Context
	end   context.CancelCauseFunc
	clock clock.Clock
	// log is set before anchor first is.
	log *nodelog.LaneLog
	// work wakes the departures, and needed the upkeep of a lane that is idle or not anchored.
	work, needed clock.Bell

	mu   sync.Mutex
	hold hold
	// planned is when the departures will next wake by themselves.
	planned time.Duration
	// anchoredAt is when the store was last known to have the lane, by clock.Wary.
	anchoredAt time.Duration
	// news is closed and replaced when a slot lands or the anchor moves.
	news chan struct{}
}

func startCarrier(f *fleet, id string) *carrier {
	c := &carrier{
		fleet: f, id: id, clock: f.store.Clock, work: clock.NewBell(), needed: clock.NewBell(), news: make(chan struct{}),
		hold: hold{Tuning: f.config.Tuning, riders: map[string]*rider{}, left: f.store.Clock.Now() - time.Hour}, planned: never, anchoredAt: -never,
	}
	c.ctx, c.end = context.WithCancelCause(f.ctx)
	go c.live()
	return c
}

func (c *carrier) live() {
	log, began := c.fleet.config.Log.With("fleet", c.fleet.id, "lane", c.id), c.clock.Wary()
	var err error
	if c.log, err = nodelog.StartLane(c.ctx, c.fleet.store, c.id, c.hold.Window); err == nil {
		log.Info("a lane begins")
		c.anchor(began)
		go c.keepDeparting()
		err = c.keepUp()
	}
	c.end(err)

	c.mu.Lock()
	waiting := c.hold.waiting
	c.fleet.metrics.held.DeleteLabelValues(c.id)
	c.fleet.heldBytes.Add(-int64(c.hold.held))
	c.hold = hold{}
	c.mu.Unlock()
	for _, t := range waiting {
		if t.done != nil {
			t.done(0, errOver)
		}
	}
	if c.fleet.Relay.ctx.Err() == nil {
		log.Warn("a lane has ended", "why", context.Cause(c.ctx))
		if err := c.log.Purge(c.fleet.Relay.ctx); err != nil {
			log.Warn("could not look for what a deleted fleet has left", "error", err)
		}
	}
}

// with changes the hold, unless the lane has ended.
func (c *carrier) with(change func(h *hold, now time.Duration)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return errOver
	}
	before := c.hold.held
	change(&c.hold, c.clock.Now())
	c.fleet.heldBytes.Add(int64(c.hold.held - before))
	return nil
}

// accept is the lane's lane.Ride.Save.
func (c *carrier) accept(p lane.Parcel, done lane.Done) {
	var refusal error
	err := c.with(func(h *hold, now time.Duration) {
		if len(h.slots) == 0 && len(h.waiting) == 0 {
			c.needed.Ring()
		}
		h.elsewhere = c.fleet.heldBytes.Load() - int64(h.held)
		refusal = h.accept(p, done, now)
		c.replan(now)
	})
	if err = errors.Join(err, refusal); err != nil {
		go done(0, err)
	}
}

// ask is the lane's lane.Ride.Ask.
func (c *carrier) ask(node string, number uint64, waiting func(heard bool)) {
	gauge := c.fleet.store.Bucket.Gauge()
	excuse, throttled := 2*gauge.Latency(), gauge.Throttling()
	if throttled {
		excuse += throttledExcuse
	}
	_ = c.with(func(h *hold, now time.Duration) { // A lane that has ended has nothing waiting.
		// Safeguard: no excuse from a relay that has long been stalled.
		if t := h.owed(node, number); t != nil && !h.stalled(now-excuse) {
			// Safeguard: no word for the store from a relay that does not hear it.
			go waiting(throttled || gauge.AnsweredSince(min((t.due+now)/2, now-3*h.thrift())))
		}
	})
}

// replan wakes the departures if one could be due before they wake by themselves. The caller holds mu.
func (c *carrier) replan(now time.Duration) {
	if len(c.hold.waiting) > 0 && c.planned > max(now, c.hold.earliest(c.log.Pace())) {
		c.work.Ring()
	}
}

func (c *carrier) keepDeparting() {
	for wait := time.Duration(0); clock.Wait(c.ctx, c.clock, wait, c.work) == nil; {
		_ = c.with(func(h *hold, now time.Duration) { // The loop's condition sees the end.
			pace := c.log.Pace()
			if h.departure(now, pace) <= now {
				s, batches := h.depart(now, pace)
				go c.save(s, batches)
			}
			c.planned = h.departure(now, pace)
			wait = min(c.planned, now+time.Hour) - now
		})
	}
}

func (c *carrier) save(s *slot, batches []lane.Batch) {
	sent := c.clock.Wary()
	// Safeguard: a relay that waits for the store.
	err := c.log.Save(c.ctx, s.number, batches)
	if err == nil {
		// Safeguard: an anchor from about when a slot was sent.
		err = c.awaitAnchor(c.ctx, sent)
	}
	if err != nil {
		c.end(err)
		return
	}
	var done []lane.Done
	_ = c.with(func(h *hold, now time.Duration) { // If the lane has ended, they are told that.
		done = h.land(s, now)
		c.replan(now)
		c.announce()
	})
	for _, tell := range done {
		tell(s.number+1, nil)
	}
	c.fleet.metrics.slots.Inc()
	c.fleet.metrics.batches.Add(float64(len(done)))
}

// announce wakes those who wait for news. The caller holds mu.
func (c *carrier) announce() {
	close(c.news)
	c.news = make(chan struct{})
}

// await returns once ready, which it asks again after each piece of news.
func (c *carrier) await(ctx context.Context, ready func(h *hold, now time.Duration) bool) error {
	for {
		var news chan struct{}
		err := c.with(func(h *hold, now time.Duration) {
			if !ready(h, now) {
				news = c.news
			}
		})
		if news == nil {
			return err
		}
		select {
		case <-news:
		case <-c.ctx.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// admit fails unless the relay is fit to carry a node's batches.
func (c *carrier) admit(ctx context.Context) error {
	var stalled error
	err := c.with(func(h *hold, now time.Duration) {
		if h.stalled(now - 2*c.fleet.store.Latency()) {
			stalled = errStalled
		}
	})
	if err = errors.Join(err, stalled); err != nil {
		return err
	}
	return c.awaitAnchor(ctx, -never)
}

// awaitAnchor returns once the store is known to have had the lane lately, and about when a slot was sent. A PUT cannot tell: it succeeds in an empty store too.
func (c *carrier) awaitAnchor(ctx context.Context, sent time.Duration) error {
	return c.await(ctx, func(*hold, time.Duration) bool {
		// Safeguard: a relay's anchor.
		recent := c.clock.Wary() < c.anchoredAt+nodelog.AnchorLasts(c.fleet.store) && sent < c.anchoredAt+nodelog.AnchorTime
		if !recent {
			c.needed.Ring()
		}
		return recent
	})
}

func (c *carrier) anchor(at time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.anchoredAt = at
	c.announce()
}

// close is lane.Relay's Close. It fails with errOver if the lane must be sealed instead.
func (c *carrier) close(ctx context.Context, node string) (closed lane.Closed, err error) {
	err = c.await(ctx, func(h *hold, now time.Duration) (drained bool) {
		if closed.Batches, drained = h.close(node, now); !drained {
			c.work.Ring()
		} else if len(closed.Batches) > 0 {
			closed.Quiet = now - h.rider(node).accepted
		}
		return drained
	})
	return closed, err
}
