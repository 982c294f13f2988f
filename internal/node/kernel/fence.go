package kernel

import (
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb/fencedb"
	"sluice.dev/sluice/internal/protocol/cellmove"
)

// A cell that is moving between fleets, or has moved, has a fence. The app's code never runs in it. A frozen one takes no
// commit but its move's, and never wakes. One that is gone is a remnant: Sluice keeps its records, and nothing overwrites it.

// FencedError is the refusal of such a cell. The fence may not be saved yet.
type FencedError struct{ cellmove.Fence }

func (e FencedError) Error() string { return e.String() }

// Unwrap makes it a [Refusal].
func (e FencedError) Unwrap() error { return Refusal(e.Error()) }

// Fence returns the cell's, as the call found it. A rehearsal's copy has none.
func (c *Call) Fence() (cellmove.Fence, error) {
	if !c.DB.BeganFenced() || c.Rehearsing() {
		return cellmove.Fence{}, nil
	}
	return fencedb.Of(c.DB).Fence()
}

// IsFrozen reports whether the cell has data, and a fence. It runs no SQL.
func (c *Call) IsFrozen() bool {
	return c.DB.BeganFenced() && !IsEmpty(c.View.Info()) && !c.Rehearsing()
}

// CheckFence fails if the cell has a fence.
func (c *Call) CheckFence() error {
	fence, err := c.Fence()
	if fence.Phase != "" {
		return FencedError{fence}
	}
	return err
}

// SetsFence lets the call commit whatever fence its cell has, and says which it leaves.
func (c *Call) SetsFence(next cellmove.Fence) { c.nextFence = &next }

// finishWithinFence is finish for a cell that may have a fence.
func (c *Call) finishWithinFence(was int64) (*engine.Change, error) {
	var refusal error
	// Safeguard: a frozen cell takes no commit.
	if c.nextFence == nil && (c.IsFrozen() || c.Overwrites) {
		refusal = c.CheckFence()
	}
	change, err := c.finish(was)
	switch {
	case change == nil || err != nil:
		return nil, err
	case refusal != nil:
		return nil, refusal
	case c.nextFence != nil && c.nextFence.IsFrozen():
		change.Wake = 0
	}
	return change, nil
}
