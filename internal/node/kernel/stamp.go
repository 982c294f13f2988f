package kernel

import (
	"context"
	"strconv"

	"sluice.dev/sluice/internal/node/reply"
)

// spelledStamp saves spelling the number for each transaction.
type spelledStamp struct {
	number int
	reply.Stamp
}

// stampUnder says who the node is under one of its numbers.
func (k *Live) stampUnder(number int) reply.Stamp {
	s := k.lastStamp.Load()
	if s == nil || s.number != number {
		s = &spelledStamp{number, reply.Stamp{Node: k.Name, Release: strconv.Itoa(number)}}
		k.lastStamp.Store(s)
		k.Running.Renumber(number)
	}
	return s.Stamp
}

// stampNow follows the engine's number at each call: a copy that lagged could answer for a range whose floor the engine has already reached.
func (k *Live) stampNow() reply.Stamp { return k.stampUnder(k.Engine.Release()) }

// Stamp returns what the node adds to the call's answers. It never changes, and in a transaction it has the release of the commit.
func (c *Call) Stamp() reply.Stamp {
	// Safeguard: an answer has its transaction's release.
	return c.View.stamp
}

// StampHeld returns a stamp that the node had at a moment when it served the cell.
func (k *Live) StampHeld(ctx context.Context, cell string) (reply.Stamp, error) {
	for {
		stamp := k.Stamp()
		if err := k.Engine.Holds(ctx, cell); err != nil || stamp == k.Stamp() {
			return stamp, err
		}
	}
}
