package owner

import (
	"sync"

	"sluice.dev/sluice/internal/protocol/control"
)

// orderBook decides which orders a node may still carry out, and counts those that go on although nobody waits for them.
type orderBook struct {
	mu sync.Mutex
	// epoch is that of the newest leader. It has withdrawn its numbered orders up to and including withdrawn.
	epoch, withdrawn uint64
	// running has the orders under way that may move or split ranges.
	running map[*control.Order]struct{}
}

// check refuses an order that a deposed leader gave, or that has been withdrawn.
func (b *orderBook) check(o control.Order) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.admit(o)
}

// admit is check for a caller that holds mu.
func (b *orderBook) admit(o control.Order) error {
	if o.LeaderEpoch > b.epoch {
		b.epoch, b.withdrawn = o.LeaderEpoch, 0
	}
	return b.objection(o)
}

func (b *orderBook) objection(o control.Order) error {
	// Safeguard: the epoch at nodes.
	if o.LeaderEpoch < b.epoch {
		return refusal("the order is from leader epoch %d, and %s has heard from epoch %d", o.LeaderEpoch, o.Target, b.epoch)
	}
	// Safeguard: refusing a withdrawn order.
	if o.Number != 0 && o.Number <= b.withdrawn {
		return refusal("the leader no longer waits for order %d", o.Number)
	}
	return nil
}

// begin is check, and also counts the order as running until end is called.
func (b *orderBook) begin(o control.Order) (end func(), err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.admit(o); err != nil {
		return nil, err
	}
	if b.running == nil {
		b.running = map[*control.Order]struct{}{}
	}
	b.running[&o] = struct{}{}
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.running, &o)
	}, nil
}

// settle withdraws the orders that a report's order says are over. It returns how many
// are running that would now be refused. If that is zero, no such order will ever move a range.
func (b *orderBook) settle(o control.ReportOrder) (abandoned int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if o.NoneAwaited && o.LeaderEpoch == b.epoch {
		b.withdrawn = max(b.withdrawn, o.Nonce)
	}
	for running := range b.running {
		if b.objection(*running) != nil {
			abandoned++
		}
	}
	return abandoned
}
