package overwrite

import (
	"errors"
	"net/http"

	"sluice.dev/sluice/internal/node/celldb/fencedb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
)

// ErrMayBeFenced refuses what could let a cell serve in two fleets.
var ErrMayBeFenced = command.Refuse(http.StatusConflict, errors.New(
	"the cell has been in a move between fleets, and damage hides whether it has left: put that back, or see `sluice fleet repair`"))

// checkHiddenFence goes by the cell's sign if its fence cannot be read.
func (w *Writer) checkHiddenFence(c *kernel.Call) error {
	if _, unread := c.Fence(); unread == nil && !isBlind(c) || w.HasBeenInMove == nil {
		return nil
	}
	signed, err := w.HasBeenInMove(c.Context(), c.Cell)
	if signed {
		return ErrMayBeFenced
	}
	return err
}

// arrivalFor returns the commit before the one by which a cell's next content has arrived from another fleet, or nil.
func arrivalFor(c *kernel.Call, next Content) *uint64 {
	switch {
	case next.Purge != "" || next.Travels:
		return nil
	case next.HasArrived && next.Arrival == nil: // That commit is lost, and the repair's stands for it.
		return new(c.View.Info().Commit)
	case next.Repairs:
		return next.Arrival
	}
	arrival, _ := fencedb.Of(c.DB).Arrival() // As in HasTakenEffect.
	return arrival
}
