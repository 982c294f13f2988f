package controller

import (
	"context"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/leader"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// Hosts have carriersPatience to tell the time, and the rest have stragglersPatience once one has.
const carriersPatience, stragglersPatience = time.Second, 100 * time.Millisecond

// Time returns the cluster's. It is zero until the controller has led, or seen a leader.
func (c *Controller) Time() clock.Reading { return c.config.Calendar.Tell() }

// AwaitTime returns once a time has come, or a fresh reading of the store's clock has shown that it is in the future.
func (c *Controller) AwaitTime(ctx context.Context, at time.Time) error {
	return c.config.Calendar.Await(ctx, at)
}

// UnknownTime says why this controller takes no seat although one is free, or is empty.
func (c *Controller) UnknownTime() string {
	if why := c.unknownTime.Load(); why != nil && c.Time().At.IsZero() {
		return why.String()
	}
	return ""
}

func (c *Controller) timekeeper() leader.Timekeeper {
	keeper := leader.Timekeeper{Calendar: c.config.Calendar, Refuse: func(why leader.UnknownTime) {
		if c.unknownTime.Swap(&why) == nil {
			c.config.Log.Error(why.String())
		}
	}}
	if c.config.CarriedTime != nil {
		keeper.Carried = c.carriedTime
	}
	return keeper
}

// carriedTime returns the latest that any host tells, since a monotonic clock may miss a pause but never runs fast.
func (c *Controller) carriedTime(ctx context.Context, origin int64) time.Time {
	ticks := c.config.Clock
	roster := cluster.Roster{Store: c.store, Prefix: cluster.HostsPrefix}
	hosts, err := roster.Members(ctx)
	if err != nil && ctx.Err() == nil {
		c.config.Log.Error("cannot list the hosts", "error", err)
	}
	ctx, cancel := clock.WithTimeout(ctx, ticks, carriersPatience)
	defer cancel()
	// Each answer is kept as the time at tick zero, so that those which come at different moments can be compared.
	atZero := make([]time.Time, len(hosts))
	var calls sync.WaitGroup
	var first sync.Once
	for i, h := range hosts {
		calls.Go(func() {
			if told, err := c.config.CarriedTime(ctx, h.Addr); err == nil && told.Origin == origin {
				atZero[i] = told.At.Add(-ticks.Now())
				first.Do(func() { ticks.AfterFunc(stragglersPatience, cancel) })
			}
		})
	}
	calls.Wait()
	var latest time.Time
	for _, told := range atZero {
		if told.After(latest) {
			latest = told
		}
	}
	if latest.IsZero() {
		return latest
	}
	return latest.Add(ticks.Now())
}
