package owner

import (
	"context"
	"fmt"
	"net/http"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/control"
)

// obey refuses an order that is for another node or from a deposed leader.
func (e *Engine) obey(o control.Order) error {
	if o.Target != e.Node.Name {
		return refusal("this is %s, not %s", e.Node.Name, o.Target)
	}
	for {
		newest := e.leaderEpoch.Load()
		if o.LeaderEpoch < newest {
			return refusal("the order is from leader epoch %d, and %s has heard from epoch %d", o.LeaderEpoch, e.Node.Name, newest)
		}
		if e.leaderEpoch.CompareAndSwap(newest, o.LeaderEpoch) {
			break
		}
	}
	e.copier.setBudget(o.BytesPerSecond)
	return context.Cause(e.ctx)
}

func refusal(format string, args ...any) error {
	return &rpc.Error{Status: http.StatusConflict, Message: fmt.Sprintf(format, args...)}
}

// Retire implements control.Node.
func (e *Engine) Retire(_ context.Context, o control.Order) error {
	if err := e.obey(o); err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.held) > 0 {
		return refusal("%s still holds %d leases", e.Node.Name, len(e.held))
	}
	e.retiring = true
	e.chores.Ring()
	return nil
}
