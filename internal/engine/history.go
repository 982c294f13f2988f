package engine

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// ErrAgain means that the call is worth repeating in a moment, at whichever node holds the cell by then.
var ErrAgain = errors.New("try again")

// Historian is the part of an Engine that reads and erases the past. No call waits for a cell's
// transaction, and each shows only what is saved. They fail as Begin does, and with ErrAgain.
// Those that take a Point also fail with cellops.ErrOutsideHistory and cellops.ErrUnknownRelease.
// A node does not know of releases after its own, so to it they are ones that have written nothing.
type Historian interface {
	// Past returns a cell as it was. ctx also bounds the copy's reads, which may fail with ErrAgain.
	Past(ctx context.Context, cell string, at cellops.Point) (Past, error)
	// History says which releases wrote to a cell, and when.
	History(ctx context.Context, cell string) (cellops.History, error)
	// Steps returns a cell's steps from the first that is after a point. If the point is exact, some earlier ones may come too.
	Steps(ctx context.Context, cell string, since cellops.Point) (cellops.Steps, error)
	// VisitSteps calls visit with the Steps of each cell of a range that has any, deleted ones included, in the order in
	// which Past reads them fastest. It fails with *MovedError unless the node holds all of the range under one lease.
	VisitSteps(ctx context.Context, of keyspace.Range, since cellops.Point, visit func(cellops.CellSteps)) error
	// StepsIn returns all that VisitSteps visits. It is for a narrow range or a short time.
	StepsIn(ctx context.Context, of keyspace.Range, since cellops.Point) ([]cellops.CellSteps, error)
	// Reach returns a Unix second that no restore can go back beyond, even if the fleet's history is made longer. That is earlier
	// than Keeps says, since what has expired is deleted only later. It goes by the range of a cell, and is zero unless the node holds that.
	Reach(cell string) int64
	// Erase removes all that each cell had until it was last emptied from its range's packs and history. If the cell
	// is still empty, its name goes too, unless a lost catalog hides a life that no purge has ended.
	// Logs and disks keep it until a Flush. It is safe to repeat, and goes on if ctx ends.
	Erase(ctx context.Context, cells ...string) error
	// SweepPacks deletes at once the packs that no lease names, in the ranges of the hashes, and takes the hashes' cells
	// out of the history that their leases do not name. It fails with *MovedError unless it holds them all.
	SweepPacks(ctx context.Context, erased ...keyspace.Hash) error
	// Flush returns once the node's log has nothing from before the call but what its leases
	// still need, and its disk has no other pack that could hold a cell with one of the hashes.
	Flush(ctx context.Context, erased ...keyspace.Hash) error
}

// Past is a cell at some Point. Its Info has no bytes if it did not exist. Its Age is the cell's present one.
type Past struct {
	Copy
	// Changed is false if the cell has no commit after the point.
	Changed bool
}
