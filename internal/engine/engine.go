// Package engine is the seam between running cells and keeping them: above it a
// cell is a SQLite database, below it a file of bytes under a lease.
package engine

import (
	"context"
	"errors"
	"io"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

var (
	// ErrOverloaded means that too much is waiting to be saved. Nothing was committed.
	ErrOverloaded = errors.New("too many writes are waiting for the store")
	// ErrFull means that the commit would pass the fleet's storage quota. Nothing was committed.
	ErrFull = errors.New("the storage quota is used up")
	// ErrFenced means that another node has sealed this node's log.
	ErrFenced = errors.New("this node has been fenced")
	// ErrOutdated means that a snapshot's state is no longer kept. A new snapshot will do.
	ErrOutdated = errors.New("the cell's state has been erased since the read began")
	// ErrRetired means that the node stopped on its controller's order.
	ErrRetired = errors.New("this node has retired")
)

// MovedError means that the node does not serve the cell, and that nothing was committed.
type MovedError struct {
	// Routes says where the node's ranges went, as far as it knows: all of them, not only this cell's.
	Routes []lease.Route
}

func (*MovedError) Error() string { return "this node does not hold the cell" }

// Engine keeps the cells of one node. Its reports have Node, Release, Nonce, Uptime and Storage.
type Engine interface {
	control.Server
	Rehearser
	Historian
	Repairer
	// Begin starts a transaction. The caller runs one at a time on each cell, and
	// ctx bounds its reads too. Begin waits while the cell is being handed off.
	// It fails with *MovedError, record.ErrDamaged or ctx's cause.
	Begin(ctx context.Context, cell string) (Txn, error)
	// Snapshot is Begin for a transaction that only reads. Any number may run on a cell, beside the one that writes.
	Snapshot(ctx context.Context, cell string) (Snapshot, error)
	// Holds returns nil once it is proved that the node served the cell at some moment during the
	// call. It reads nothing, and may run beside the cell's transaction. It waits and fails as Begin does.
	Holds(ctx context.Context, cell string) error
	// HeldFor returns a time for which no other node has served the cell, or zero. It never waits.
	HeldFor(cell string) time.Duration
	// Age returns the Reading.Age that a transaction on the cell would have now. It never waits, and fails only with *MovedError.
	Age(cell string) (time.Duration, error)
	// Gains rises whenever the node begins to serve a range, before any transaction on that. A split does not count.
	Gains() uint64
	// Arrivals rises whenever Due begins to cover a range. That may be well after its gain, since its indexes must be read first.
	Arrivals() uint64
	// ArrivalOf returns the value to which the cell's range has last raised Arrivals, or zero. It never waits.
	ArrivalOf(cell string) uint64
	// Doubt says that the machine's clocks may have stood still. Nothing that was saved or sent before now is then
	// proof for a later transaction, or for Holds. It never waits.
	Doubt()
	// OnSaved has note told how far the node's log is saved, as in control.RecoverOrder, before any Proof that rests on that is in.
	OnSaved(note func(logNext uint64))
	// Renew returns nil once the store has shown that the node was not fenced when the call began. Other calls go on meanwhile, on the proofs that they have.
	Renew(ctx context.Context) error
	// Cells lists the cells, other than empty ones, of the ranges that it returns:
	// those that the node holds and is not handing off. With a cellops.Damaged, it still lists the rest.
	Cells(ctx context.Context) ([]cellops.Info, []keyspace.Range, error)
	// CellsAt is Cells for only the cells with these hashes, and the ranges that they lie in.
	CellsAt(ctx context.Context, hashes []keyspace.Hash) ([]cellops.Info, []keyspace.Range, error)
	// Release is the node's number, which may rise. An answer must carry that of its
	// transaction. If it has none, it must carry one that was the same before and after Holds.
	Release() int
	// Time returns the node's copy of the cluster's clock, which stamps its commits.
	Time() *clock.Calendar
	// FleetStore is the part of the store that is the fleet's own.
	FleetStore() record.Store
	// Keeps is how long the fleet keeps history. It is a hundred years until a controller has said.
	Keeps() time.Duration
	// Due lists the held cells whose wake time is set and not after now, in Unix milliseconds.
	Due(now int64) []string
	// OwingClose lists the held cells that have cellops.Info.OwesClose.
	OwingClose() []string
	// Context ends when the engine stops, with ErrRetired, ErrFenced or another cause.
	// The process should then let its answers leave, and exit.
	Context() context.Context
}

// Reading is a view of one cell that cannot change it.
type Reading interface {
	// ReadAt reads the cell's file, and may wait for the disk or the store. If it
	// fails with anything but io.EOF, the transaction must not be answered or committed.
	io.ReaderAt
	// Info describes the cell as the transaction found it. A new cell has no bytes.
	Info() cellops.Info
	// Tenure ends when the node stops serving the cell. Within one Tenure, equal
	// commit numbers mean equal files.
	Tenure() context.Context
	// Age is a clock that moves with the cell from node to node. It never gains on
	// real time, but stands still while no node holds the cell, and may step back by ten seconds in a crash.
	Age() time.Duration
	// Stamped is the Unix second in the stamp of the cell's last commit. It is zero for a new cell, for a copy, and if a wrong clock put it far ahead.
	Stamped() int64
}

// Txn is a view of one cell, with every earlier commit, saved or not. Nothing
// learnt from it may leave the node until the Proof of its Commit is in. To undo
// a transaction and still answer, commit no change. A Txn needs no closing.
type Txn interface {
	Reading
	// Release is the node's number as the transaction began. Its commit is stamped with that, even if the node's has risen since.
	Release() int
	// Image returns the cell as the transaction found it, unless the transaction can no longer commit. It never waits.
	Image() (Image, bool)
	// Charge adds to control.RangeLoad.Busy of the cell's range. It never waits, and may be called beside a read.
	Charge(took time.Duration)
	// FollowSplit is for the end of a tenure. If the range was split, the transaction goes on in the cell's half, whose tenure it returns.
	// Tenure stays the first, as if the split had come just after the commit. It may be called beside a read.
	// Reads and commits follow a split by themselves. Only a large commit fails with *MovedError, and may then be made again.
	FollowSplit() (context.Context, bool)
	// Commit is the commit point, and ends the transaction. A nil change commits
	// nothing. The next transaction may begin as soon as it returns. After
	// *MovedError, ErrOverloaded or ErrFull, the transaction has had no effect.
	// For a change of megabytes it takes as long as saving that does, even if Begin's ctx ends.
	Commit(change *Change) (Proof, error)
}

// Snapshot is a Txn that shows its cell as it found it, whatever is committed later. Its commit point is its beginning,
// and its Commit takes no change. It must be closed, since the engine keeps for it what later commits overwrite.
type Snapshot interface {
	Txn
	// Context ends when the snapshot can no longer be read: the cell has left the node or is being purged. A split does not end it.
	// Reads and Commit then fail with its cause, which is *MovedError or ErrOutdated.
	Context() context.Context
	Close()
}

// Change is what a transaction wrote. The engine keeps its memory.
type Change struct {
	patch.Patch
	// File, if set, takes the place of Patch as all that the cell has afterwards. It may
	// be larger than memory. Commit reads it until it is uploaded, and has no effect if a read fails.
	// It must not read the cell's own past, since that waits for the commit.
	File *io.SectionReader
	// Wake is when the cell's earliest timer is due, in Unix milliseconds, or zero for none.
	Wake int64
	// Schema is kept for Info and for reports, SchemaID for Info, and OwesClose for Info and OwingClose.
	Schema    cellops.Schema
	SchemaID  cellops.SchemaID
	OwesClose bool
	// Origin is kept in the cell's history.
	Origin cellops.Origin
	// Afresh has the cell emptied first, by a commit that is saved with this one or not at all. Erase stops there. It needs a Patch.
	Afresh bool
	// NotBefore is the earliest Unix second that the commit may be stamped with.
	NotBefore int64
	// Repeatable says that if the change were lost, the cell's next holder would make it again, with the same result, before
	// it ran the app's code. It is saved like any other, but Proof.WaitForApp does not wait for it. It needs a Patch.
	Repeatable bool
	// MigratedBytes is how much of the growth is that of migrations. The storage quota does not refuse it, or a full fleet could neither read nor delete.
	MigratedBytes int64
	// Incidental says that the rest of the growth is only Sluice's records of a request, which may pass the quota by an eighth, for the same reason.
	Incidental bool
	// Repairs is set by the engine for a transaction under ForRepair. The quota does not refuse it, or the cells of a full fleet would stay closed.
	Repairs bool
}

// Proof stands for a transaction being safe to answer.
type Proof interface {
	// Wait returns nil once all that the transaction wrote or could read is in the
	// store, and no other node can have served the cell before its commit point.
	// After an error, what it wrote may or may not take effect.
	Wait(ctx context.Context) error
	// WaitForApp is Wait, except that Repeatable changes need not be in the store yet. That is enough for an answer
	// to the app's users. It is not enough for an operator, who sees a cell as it is stored.
	WaitForApp(ctx context.Context) error
}
