package command

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
)

var passing = []error{
	sched.ErrOverloaded, sched.ErrCellBusy, sched.ErrExpired, kernel.ErrSlowStore, context.Canceled,
	engine.ErrOverloaded, engine.ErrAgain, engine.ErrFenced, engine.ErrRetired,
}

// IsPassing reports whether an error says nothing about its cell, which is then tried again.
func IsPassing(err error) bool {
	if refusal, ok := errors.AsType[*rpc.Error](err); ok {
		return refusal.Status == http.StatusMisdirectedRequest || refusal.Status == http.StatusServiceUnavailable
	}
	return kernel.IsMoved(err) || slices.ContainsFunc(passing, func(target error) bool { return errors.Is(err, target) })
}

// busyPatience is how long one cell of a stream waits for a node that is overloaded.
const busyPatience = time.Minute

var afterBusy = backoff.Policy{First: 20 * time.Millisecond, Most: time.Second}

// WhileBusy repeats the work for one cell of a stream while the node is overloaded, since a refusal would have the whole stream sent again.
func WhileBusy(ctx context.Context, work func() error) error {
	for tries, began := 1, time.Now(); ; tries++ {
		err := work()
		refusal, refused := errors.AsType[*rpc.Error](err)
		if !refused || refusal.Status != http.StatusServiceUnavailable || time.Since(began) > busyPatience {
			return err
		}
		if clock.Sleep(ctx, clock.System(), afterBusy.After(tries)) != nil {
			return err
		}
	}
}
