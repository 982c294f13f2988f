package sluice

import (
	"context"
	"errors"
	"strings"
	"time"

	"sluice.dev/sluice/internal/node"
	"sluice.dev/sluice/internal/node/celldb"
)

// SetTimer has the cell call [App.OnTimer] at the given time, or as soon after it
// as it can, even if the cell has moved or left memory. It replaces any timer of the
// same name. The timer is removed in the transaction that it fires in, so it takes effect once.
func SetTimer(ctx context.Context, name string, at time.Time, payload []byte) error {
	if err := checkTimerName(name); err != nil {
		return err
	}
	timer := celldb.Timer{Name: name, Due: dueAt(at), Payload: payload}
	return inTransaction(ctx, func(c node.Call) error {
		return c.DB.ForApp(func() error { return c.DB.SetTimer(timer) })
	})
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

// CancelTimer removes a timer, if there is one of that name.
func CancelTimer(ctx context.Context, name string) error {
	if err := checkTimerName(name); err != nil {
		return err
	}
	return inTransaction(ctx, func(c node.Call) error {
		return c.DB.ForApp(func() error { return c.DB.CancelTimer(name) })
	})
}

func checkTimerName(name string) error {
	if strings.HasPrefix(name, celldb.OwnTimers) {
		return errors.New("timers whose names start with " + celldb.OwnTimers + " are Sluice's own")
	}
	return nil
}
