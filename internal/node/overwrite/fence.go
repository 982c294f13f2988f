package overwrite

import (
	"errors"
	"net/http"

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
