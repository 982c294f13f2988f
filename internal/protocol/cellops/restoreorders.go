package cellops

import (
	"context"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// The paths of a restore's orders. Each order is safe to repeat.
const (
	NoticePath     = "/restores/notice"
	NarrowHoldPath = "/restores/narrow-hold"
	FindPath       = "/restores/find"
	TakeBackPath   = "/restores/take-back"
	NameCellsPath  = "/restores/name-cells"
)

// Notice tells a node which restores are under way. It comes with every order for a report, and by itself when the controller must know that it has been heard.
type Notice struct {
	// Version rises with each change. A node ignores a notice that is older than one it has heard.
	Version uint64 `json:"version"`
	// Over is an ID up to which every restore has ended.
	Over int `json:"over,omitempty"`
	// Holds has the restores for which cells' timers and mail must wait.
	Holds []Hold `json:"holds,omitempty"`
	// HoldsAll makes those of every cell wait, whatever Holds has.
	HoldsAll bool `json:"holdsAll,omitempty"`
	// Load is the key of the backup's restore that is under way, if one is. No other may write cells.
	Load string `json:"load,omitempty"`
	// Requeues counts the times that a repair has had letters queued again. A node that hears a new count refuses
	// every parcel that was read until then, since it would overtake those letters.
	Requeues int `json:"requeues,omitempty"`
	// FixedTimes, unless nil, replaces that of the node's launch.Config. The restore of a backup can change it.
	FixedTimes *bool `json:"fixedTimes,omitempty"`
}

// WhileLoading is the notice of a leader that has yet to read the record of restores. One may be under way, and a new node may get its cells meanwhile.
// It is earlier than any notice from the record, so only a node that has heard no such notice takes it in.
func WhileLoading() Notice { return Notice{Version: 1, HoldsAll: true} }

// WithoutRecord ends the hold of WhileLoading, and no other. It stands for a leader that cannot read the record.
func WithoutRecord() Notice { return Notice{Version: 2} }

// History returns how much of it nodes are to keep, given the fleet's own. Nothing expires while a restore may be under way,
// since that reads the states which its cells go back to once more, when it settles their mail.
func (n Notice) History(own time.Duration) time.Duration {
	const longerThanAnyRestore = 366 * 24 * time.Hour
	if len(n.Holds) > 0 || n.Version == WhileLoading().Version && own > 0 {
		return own + longerThanAnyRestore
	}
	return own
}

// Hold is one restore in a Notice.
type Hold struct {
	ID int `json:"id"`
	// Cell, if set, is the only one that is held. Otherwise all are, except in the ranges that a NarrowHold has covered.
	Cell *CellID `json:"cell,omitempty"`
	// Restoring says that cells may be taken back. At any other time, the restore's orders are refused.
	Restoring bool `json:"restoring,omitempty"`
}

// Restoring reports whether the restore may take cells back.
func (n Notice) Restoring(id int) bool {
	return slices.ContainsFunc(n.Holds, func(h Hold) bool { return h.ID == id && h.Restoring })
}

// NarrowHold tells a node which cells of its ranges are in a restore's plan, so that it holds no others.
type NarrowHold struct {
	ID    int                                `json:"id"`
	Cells map[keyspace.Range][]keyspace.Hash `json:"cells"`
}

// Find asks what a restore would do to the cells of a range.
type Find struct {
	Range    keyspace.Range `json:"range"`
	Question Question       `json:"question"`
	// Only, unless empty, leaves out all other cells.
	Only []CellID `json:"only,omitempty"`
	// Names may take the place of Only. The answer then says which of them are unknown.
	Names []string `json:"names,omitempty"`
	// Where, unless empty, is a statement that only reads. It leaves out the cells in which it returns no row.
	Where string `json:"where,omitempty"`
	// KnowsLacks says that the sender reads Finding.Lacks. One that does not would take such a cell for a match.
	KnowsLacks bool `json:"knowsLacks,omitempty"`
}

// Found answers a Find.
type Found struct {
	// Findings leaves out the cells that are Untouched.
	Findings []Finding `json:"findings,omitempty"`
	// Spared counts the Untouched cells that have a commit since the point.
	Spared int `json:"spared,omitempty"`
	// Unmatched counts those that Where has left out.
	Unmatched int `json:"unmatched,omitempty"`
	// Unknown has the names of cells that do not exist, and did not at the point or since.
	Unknown []string `json:"unknown,omitempty"`
	// KnowsWithdrawn is always set. A leader of protocol 6 refuses some restores without it.
	KnowsWithdrawn bool `json:"knowsWithdrawn,omitempty"`
}

// Move is one cell of a restore's plan: the state in which it was found, and the one that it goes back to.
type Move struct {
	Cell CellID   `json:"cell"`
	From Position `json:"from"`
	To   Position `json:"to"`
}

// Hash places the move in its range.
func (m Move) Hash() keyspace.Hash { return m.Cell.Hash }

// TakeBack is one range's part of a restore's plan.
type TakeBack struct {
	ID    int            `json:"id"`
	Range keyspace.Range `json:"range"`
	Moves []Move         `json:"moves"`
	// Since is a point after which each of the cells has a commit. The node finds their names that way, unless Names has them all.
	Since           Point    `json:"since"`
	Names           []string `json:"names,omitempty"`
	SkipLaterWrites bool     `json:"skipLaterWrites,omitempty"`
	// BytesPerSecond is the node's share of the fleet's budget, for all its ranges together. The restore of a single cell has none.
	BytesPerSecond int64 `json:"bytesPerSecond,omitempty"`
	// OpensSecond makes each commit its cell's first of a second, which then names the state that the restore found.
	OpensSecond bool `json:"opensSecond,omitempty"`
}

// NameCells asks for the names of some cells of a range, and whether a restore took them back.
type NameCells struct {
	Range keyspace.Range `json:"range"`
	Cells []CellID       `json:"cells"`
	// Since is the restore's own point. Cells that no longer exist are looked for in the history from then on.
	Since Point `json:"since"`
	// Restore has the restore's ID as its BeforeRestore.
	Restore Point `json:"restore"`
}

// NamedCell is one cell of the answer to NameCells. Cells that have been purged are left out of that.
type NamedCell struct {
	Name     string `json:"name"`
	Restored bool   `json:"restored,omitempty"`
}

// Notify returns once the node acts on the notice or a later one, and all that it began before and that the notice forbids is saved or will never be.
func (n Node) Notify(ctx context.Context, notice Notice) error {
	return rpc.Command(ctx, n.Client, n.Addr, NoticePath, notice)
}

// NarrowHold lets the timers and mail of cells outside a plan go on.
func (n Node) NarrowHold(ctx context.Context, o NarrowHold) error {
	return rpc.Command(ctx, n.Client, n.Addr, NarrowHoldPath, o)
}

// Find changes nothing.
func (n Node) Find(ctx context.Context, o Find) (Found, error) {
	return rpc.Call[Found](ctx, n.Client, n.Addr, FindPath, o)
}

// TakeBack returns once each cell has had the restore, or never will.
func (n Node) TakeBack(ctx context.Context, o TakeBack) (Tally, error) {
	return rpc.Call[Tally](ctx, n.Client, n.Addr, TakeBackPath, o)
}

// NameCells changes nothing.
func (n Node) NameCells(ctx context.Context, o NameCells) ([]NamedCell, error) {
	return rpc.Call[[]NamedCell](ctx, n.Client, n.Addr, NameCellsPath, o)
}
