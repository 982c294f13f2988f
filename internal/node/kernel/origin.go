package kernel

import (
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// commitOrigin says who has made the call's commit, and what it does to the data that the app can see. The session must have finished.
//
// Whatever is not known to be somebody's change is upkeep: the app's code may have run, but only Sluice has written.
func (c *Call) commitOrigin() cellops.Origin {
	did := c.DB.Impact()
	o := cellops.Origin{Maker: cellops.ByUpkeep, MovedMail: did.MovedMail}
	author := cellops.ByApp
	if c.ByOperator {
		author = cellops.ByOperator
	}
	switch {
	case c.Origin != nil:
		return *c.Origin
	case c.Overwrites:
		o.Maker, o.Impact = author, cellops.Replaced
	case did.Changed || c.ChangesData:
		o.Maker, o.Impact, o.Cancels = author, cellops.DataChanged, c.Cancels && !c.ByOperator
	case did.Migrations != cellops.NoImpact:
		o.Maker, o.Impact, o.OtherTails, o.ChangingHeads = cellops.ByMigration, did.Migrations, did.OtherTails, did.ChangingHeads
	case c.BeginsLeg:
		o.Maker = cellops.ByApp
	}
	return o
}

// label says who has made a change, what it must be stamped after, and which schema it leaves, unless it is a new file that has said so itself.
func (c *Call) label(change *engine.Change) {
	if change == nil {
		return
	}
	change.Origin, change.NotBefore = c.commitOrigin(), c.View.notBefore.Load()
	// No restore goes back over a purge, so none undoes the arrival of a letter that asked for it.
	change.Origin.MovedMail = change.Origin.MovedMail && !change.Afresh
	switch {
	case IsEmpty(cellops.Info{Bytes: SizeAfter(change)}):
		change.Schema = cellops.NoSchema
	case change.Schema == cellops.UnknownSchema:
		change.Schema = cellops.SchemaAfter(c.DB.MigrationsNow())
	}
}

// SizeAfter is the size of the cell that a change leaves.
func SizeAfter(change *engine.Change) int64 {
	if change.File != nil {
		return change.File.Size()
	}
	return change.Size
}

// IsEmpty reports whether a cell does not exist, as far as the app can tell.
func IsEmpty(cell cellops.Info) bool { return cell.Bytes == 0 || celldb.IsRemnant(cell.Bytes) }

// WakeAt is a change to nothing but a cell's wake time.
func (c *Call) WakeAt(wake int64) *engine.Change {
	cell := c.View.Info()
	return &engine.Change{Patch: patch.Patch{Keep: cell.Bytes, Size: cell.Bytes}, Wake: wake, OwesClose: cell.OwesClose, SchemaID: cell.SchemaID}
}
