package restore

import (
	"errors"
	"slices"

	"sluice.dev/sluice/internal/node/celldb/fencedb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/cellops"
)

var errBeforeArrival = errors.New("the cell was still in another fleet then")

// IsHeld reports whether a restore of the fleet or of a backup may take a cell.
func (rs *Restorer) IsHeld(cell string) bool { return rs.holds.IsHeld(cell) }

// checkMoves refuses a cell that has a fence, or that would go back to before it arrived. The fleet that it came from no longer has it.
func (rs *Restorer) checkMoves(c *kernel.Call, order CellOrder) error {
	if err := c.CheckFence(); err != nil {
		return err
	}
	before, _ := fencedb.Of(c.DB).Arrival() // A damaged cell has none. Any other failure ends the transaction.
	if before == nil {
		return nil
	}
	steps, err := rs.kernel.Engine.Steps(c.Context(), c.Cell, cellops.Point{Position: order.To})
	undone, _ := steps.Since(order.To)
	if slices.ContainsFunc(undone, func(s cellops.Step) bool {
		return s.Maker == cellops.ByOperator && s.Impact == cellops.Replaced && s.From <= *before && *before < s.To
	}) {
		return errBeforeArrival
	}
	return err
}
