package owner

import (
	"context"
	"math"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/lease"
)

// number is the release that the node answers with. It is a floor for every range that the node
// holds or comes to hold, whatever their leases say: a fencer finds it in the node's record, and a handoff here.
type number struct {
	journal *nodelog.Writer
	release atomic.Int64
	// turns is shared by handoffs, from their last look at the number until their swaps have ended. A rise takes all of it.
	turns *semaphore.Weighted
}

const allTurns = math.MaxInt64

func newNumber(release int, journal *nodelog.Writer) *number {
	n := &number{journal: journal, turns: semaphore.NewWeighted(allTurns)}
	n.release.Store(int64(release))
	return n
}

func (n *number) get() int { return int(n.release.Load()) }

// keep stops the number from rising until done is called.
func (n *number) keep(ctx context.Context) (done func(), err error) {
	return func() { n.turns.Release(1) }, n.turns.Acquire(ctx, 1)
}

// raise makes a release durable, and only then the node's.
func (n *number) raise(ctx context.Context, release int) error {
	if err := n.turns.Acquire(ctx, allTurns); err != nil {
		return err
	}
	defer n.turns.Release(allTurns)
	// Safeguard: a number that only rises.
	if release <= n.get() {
		return nil
	}
	// Safeguard: a number that is durable before it is used.
	if err := n.journal.Renumber(release); err != nil {
		return err
	}
	n.release.Store(int64(release))
	return nil
}

// under returns a lease that the node holds, with the floor that it must leave with.
func (n *number) under(l lease.Lease) lease.Lease {
	l.Floor = max(l.Floor, n.get())
	return l
}

// self is the node under its present number.
func (l *life) self() lease.Node {
	self := l.Node
	self.Release = l.number.get()
	return self
}

// Release implements engine.Engine.
func (e *Engine) Release() int { return e.number.get() }

// Renumber implements control.Node.
func (e *Engine) Renumber(ctx context.Context, o control.RenumberOrder) error {
	if err := e.obey(o.Order); err != nil {
		return err
	}
	return startTask(func() error { return e.number.raise(e.ctx, o.Release) }).wait(ctx)
}
