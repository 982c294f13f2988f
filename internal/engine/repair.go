package engine

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// ErrMoreDamage refuses a repair that would give up more than its operator has been shown.
var ErrMoreDamage = errors.New("more has been damaged since the loss was listed, so nothing was given up: run this again")

// Repairer is the part of an Engine that gives up what the store has lost. Its calls about a range fail with
// *MovedError unless the node holds exactly that range.
type Repairer interface {
	// Damaged lists the held ranges that are known to be.
	Damaged() []keyspace.Range
	// Loss reads a range's damaged packs again, and says what a repair would give up.
	Loss(ctx context.Context, of keyspace.Range) (damage.Loss, error)
	// BeginRepair may give up only the named objects. If the Loss is Whole, the range serves nobody but the repair until one
	// has finished, on whichever node. The caller overwrites each of the Loss's cells under ForRepair, and then calls Finish.
	BeginRepair(ctx context.Context, of keyspace.Range, objects []string) (Repair, error)
}

// Repair is one that has begun. It needs no closing, and can be begun again.
type Repair interface {
	Loss() damage.Loss
	// Left returns a cell's last whole state, which may be that of a deleted cell.
	Left(cell string) (Image, bool)
	// Awaits reports whether a cell is to be overwritten. It is not if it has become whole meanwhile. It never waits.
	Awaits(cell string) bool
	// Finish has the lease stop naming the damaged packs.
	Finish(ctx context.Context) error
}

type repairKey struct{}

// ForRepair marks the context of a repair's own transactions. Only those run on a range that is closed for it.
func ForRepair(ctx context.Context) context.Context { return context.WithValue(ctx, repairKey{}, true) }

// IsRepair reports whether a context is from ForRepair.
func IsRepair(ctx context.Context) bool { return ctx.Value(repairKey{}) != nil }

// Detached returns a context that never ends, and has nothing of ctx but the mark of ForRepair.
func Detached(ctx context.Context) context.Context {
	if IsRepair(ctx) {
		return ForRepair(context.Background())
	}
	return context.Background()
}
