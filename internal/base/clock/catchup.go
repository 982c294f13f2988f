package clock

import (
	"context"
	"errors"
	"time"
)

const (
	// leaderSpeaksWithin is the longest between two of a live leader's orders to a node.
	leaderSpeaksWithin = 2 * time.Second
	listenEvery        = 10 * time.Millisecond
)

// steps adds up the wall clock's steps forward, from an arbitrary origin.
func (c *Calendar) steps() time.Duration { return c.clock.Wary() - c.clock.Now() }

// stepped reports whether there is a sign of a pause that CatchUp has yet to look into.
func (c *Calendar) stepped() bool {
	return c.storeClock != nil && (c.steps()-time.Duration(c.explained.Load()) > noticedStep || c.lost.Load() != 0)
}

// Lost takes in that another machine has seen this one's clocks lose so much time. The next CatchUp treats that as a step of the wall clock.
func (c *Calendar) Lost(d time.Duration) {
	for was := c.lost.Load(); d > noticedStep && int64(d) > was && !c.lost.CompareAndSwap(was, int64(d)); {
		was = c.lost.Load()
	}
}

// AskStoreBy gives CatchUp a way to read the store's clock. It must be called before any CatchUp, which does nothing otherwise.
func (c *Calendar) AskStoreBy(storeClock func(context.Context) (Span, error)) {
	c.storeClock = storeClock
}

// CatchUp returns at once, unless the wall clock has stepped forward, or time was Lost. That may be all that shows of a hypervisor's pause,
// and the calendar would then date what follows before the pause. So CatchUp asks the store's clock. If that has moved
// on too, the leader's word settles it, and with no leader the calendar goes by the two that agree.
func (c *Calendar) CatchUp(ctx context.Context) error {
	if !c.stepped() {
		return nil
	}
	select {
	case c.catchingUp <- struct{}{}:
		defer func() { <-c.catchingUp }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for c.stepped() {
		steps, lost := c.steps(), c.lost.Load()
		store, err := c.askStore(ctx)
		if err != nil {
			return err
		}
		if err := c.settle(ctx, store, max(steps-time.Duration(c.explained.Load()), time.Duration(lost))); err != nil {
			return err
		}
		c.explained.Store(int64(steps))
		c.lost.CompareAndSwap(lost, 0)
	}
	return nil
}

var errLeaderSpoke = errors.New("the leader has told the time meanwhile")

// askStore returns a zero Span if the store is slow, and the leader has told the time too late to have done so before a pause.
// A node that saves through a relay can serve although it is cut off from the store.
func (c *Calendar) askStore(ctx context.Context) (Span, error) {
	asking, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer c.clock.AfterFunc(leaderSpeaksWithin, func() {
		for told := c.words(); Sleep(asking, c.clock, listenEvery) == nil; {
			if c.words() != told {
				cancel(errLeaderSpoke)
			}
		}
	})()
	store, err := c.storeClock(asking)
	if err != nil && errors.Is(context.Cause(asking), errLeaderSpoke) {
		return Span{}, nil
	}
	return store, err
}

func (c *Calendar) settle(ctx context.Context, store Span, step time.Duration) error {
	c.mu.Lock()
	present, told := c.dial.at(c.clock.Now()), c.told
	witnessed := present.afterStep(store.less(c.storeAhead, present.At), step)
	c.mu.Unlock()
	if witnessed == present {
		return nil
	}
	// The leader's first words may be older than the pause, or the leader may have shared it and not know yet. So only a later word denies it.
	for heard := present.tick; c.clock.Now()-heard < leaderSpeaksWithin; {
		if err := Sleep(ctx, c.clock, listenEvery); err != nil {
			return err
		}
		if words := c.words(); words != told {
			d := c.current()
			if witnessed.at(d.tick).At.Sub(d.At) <= transit || d.tick-present.tick >= leaderSpeaksWithin {
				return nil
			}
			heard, told = d.tick, words
		}
	}
	c.change(func(d dial, _ time.Time) dial {
		if caughtUp := witnessed.at(d.tick); caughtUp.At.After(d.At) {
			c.jumps = c.jumps.with(jump(d.At, caughtUp.At))
			return caughtUp
		}
		return d
	})
	return nil
}

// Await is for a time that is about to be refused as future. This machine may just have been paused, so Await returns once the time
// has come, or the calendar has been checked against a fresh reading of the store's clock, or no leader has spoken for long.
func (c *Calendar) Await(ctx context.Context, at time.Time) error {
	hasCome := func() bool { return at.Unix() <= c.Now().Unix() }
	if hasCome() {
		return nil
	}
	if err := c.CatchUp(ctx); err != nil || hasCome() {
		return err
	}
	if c.storeClock != nil {
		if store, err := c.storeClock(ctx); err != nil || store.To.Before(at) {
			return err
		}
	}
	// The next word may be older than the pause. The one after it is not.
	for began, told := c.clock.Now(), c.words(); !hasCome() && c.words() < told+2 && c.clock.Now()-began < 2*leaderSpeaksWithin; {
		if err := Sleep(ctx, c.clock, listenEvery); err != nil {
			return err
		}
	}
	return nil
}

func (c *Calendar) words() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.told
}
