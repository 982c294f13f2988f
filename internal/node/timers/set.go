package timers

import (
	"context"
	"errors"
	"strings"
	"time"

	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/tracing"
)

var errOwnName = errors.New("timers whose names start with " + timerdb.Own + " are Sluice's own")

// Set implements sluice.SetTimer.
func Set(c *kernel.Call, name string, at time.Time, payload []byte) error {
	if strings.HasPrefix(name, timerdb.Own) {
		return errOwnName
	}
	if err := c.View.AwaitStore(func(ctx context.Context) (err error) {
		at, err = c.Calendar.Meant(ctx, at)
		return err
	}); err != nil {
		return err
	}
	timer := timerdb.Timer{Name: name, Due: dueAt(at), Payload: payload}
	c.Leave(keyOf(c, timer))
	return c.DB.ForApp(func() error { return timerdb.Of(c.DB).Set(timer) })
}

// keyOf is that of a timer's cause.
func keyOf(c *kernel.Call, t timerdb.Timer) tracing.Key { return tracing.KeyOf(c.Cell, t.Name, t.Due) }

// Cancel implements sluice.CancelTimer.
func Cancel(c *kernel.Call, name string) error {
	if strings.HasPrefix(name, timerdb.Own) {
		return errOwnName
	}
	before := c.DB.RowsChanged()
	err := c.DB.ForApp(func() error { return timerdb.Of(c.DB).Cancel(name) })
	c.Cancels = c.Cancels || c.DB.RowsChanged() != before
	return err
}

// dueAt rounds a time up to Unix milliseconds, from 1 to the end of the year 9999. Beyond some point, UnixMilli would overflow.
func dueAt(at time.Time) int64 {
	const lastSecond = 253402300799
	switch second := at.Unix(); {
	case second < 0:
		return 1
	case second >= lastSecond:
		return lastSecond * 1000
	}
	return max(at.Add(time.Millisecond-1).UnixMilli(), 1)
}
