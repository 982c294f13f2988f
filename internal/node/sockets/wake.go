package sockets

import (
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
)

// noteOwedClose sets the call's OwesClose. It asks the cell only if the cell's last commit cannot tell.
func noteOwedClose(c *kernel.Call) (err error) {
	if !socketdb.Of(c.DB).MayHaveAny() && !socketdb.Of(c.DB).Touched() {
		return nil
	}
	c.OwesClose = c.View.Info().OwesClose
	if !c.App.Has(app.OnClose) { // The next release that has one must find the cell.
		return nil
	}
	if c.RenewsWake || timerdb.Of(c.DB).Touched() || !c.OwesClose && socketdb.Of(c.DB).Touched() {
		c.OwesClose, err = socketdb.Of(c.DB).HasAny(true)
	}
	return err
}

// Watches reports whether a cell has a hub, which closes its sockets if they lose their gateway.
func (hs *Hubs) Watches(cell string) bool { return hs.has(cell) }
