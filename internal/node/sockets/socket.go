package sockets

import (
	"errors"
	"net/http"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	// maxOutboxBytes is how much of its own messages a socket may lack before it is closed.
	maxOutboxBytes = 64 << 20
	// WebSocket close codes.
	closeUnsupportedData, closeInternalError = 1003, 1011
)

// Accept implements sluice.Accept.
func (hs *Hubs) Accept(c *kernel.Call) (string, error) {
	if c.Request == nil || c.Request.Socket.Op != link.SocketOpen {
		return "", app.ErrNotWebSocket
	}
	return hs.open(c, c.Request.Socket.ID)
}

// opening is the state of a request's call that has asked for its socket or its stream. It has that only while the cell has its row.
type opening struct{ id string }

// Opened returns the socket or stream that a request's handler has opened, unless a savepoint has undone that.
func Opened(c *kernel.Call) string {
	if o := kernel.StateIfAny[opening](c); o != nil && socketdb.Of(c.DB).Has(o.id) {
		return o.id
	}
	return ""
}

// open gives the request its socket or its stream. It is called within WhileAppRuns.
func (hs *Hubs) open(c *kernel.Call, id string) (string, error) {
	if Opened(c) != "" {
		return id, nil
	}
	if err := hs.admit(c, id); err != nil {
		c.Refuse(err)
		return "", err
	}
	err := socketdb.Of(c.DB).Add(id)
	if err == nil && c.App.Has(app.OnClose) {
		err = socketdb.Of(c.DB).SetFarewell(id)
	}
	if err == nil {
		kernel.State[opening](c).id = id
	}
	return id, err
}

// closing is the state of a call of OnClose. Its socket has ended, but still has its row, for the sake of its state.
type closing struct{ id string }

// ListOpen implements sluice.Sockets.
func ListOpen(c *kernel.Call) (open []string, _ error) {
	all, err := socketdb.Of(c.DB).All()
	ended := kernel.StateIfAny[closing](c)
	for _, socket := range all {
		if socket.Phase == socketdb.Open && (ended == nil || ended.id != socket.ID) {
			open = append(open, socket.ID)
		}
	}
	return open, err
}

// ErrNotAccepted is the failure of a handler that has only pretended to accept a WebSocket.
var ErrNotAccepted = errors.New("the app answered 101 without calling sluice.Accept")

// SettleOpening returns the answer that goes with what a handler has opened, or else cancels that.
func SettleOpening(c *kernel.Call, a reply.Answer) (reply.Answer, error) {
	opened := Opened(c)
	switch handshake := c.Request.Socket.Op == link.SocketOpen; {
	case opened != "" && handshake && (a.Status == http.StatusOK || a.Status == http.StatusSwitchingProtocols):
		a.Status, a.Body = http.StatusSwitchingProtocols, nil
		if c.Caller != "" {
			a.Header[link.CallerHeader] = []string{c.Caller}
		}
	case a.Status == http.StatusSwitchingProtocols:
		return a, ErrNotAccepted
	case opened != "" && a.Status == http.StatusOK:
		return asStream(a)
	case opened != "":
		return a, socketdb.Of(c.DB).Remove(opened)
	}
	return a, nil
}

// hasWork is the state of a call that leaves its cell's hub something to look at, such as a socket that it has opened.
type hasWork struct{ opened string }

// Prepare trims the outbox, and notes whether the cell's hub has work.
func (hs *Hubs) Prepare(c *kernel.Call) (err error) {
	if _, replaced := c.Replacement(); !replaced {
		if err := noteOwedClose(c); err != nil {
			return err
		}
	}
	var work bool
	switch replacement, replaced := c.Replacement(); {
	case replaced:
		if work = replacement != nil; work {
			hs.noteChanges(c.Cell, socketdb.AnyRow)
		}
	case socketdb.Of(c.DB).Touched():
		hs.noteChanges(c.Cell, socketdb.Of(c.DB).Changed()...)
		work, err = true, socketdb.OutboxOf(c.DB).Trim(&positions{hubs: hs, cell: c.Cell, tenure: c.View.Tenure()}, maxOutboxBytes)
	// Sockets that lost both their gateway and their node, or still need their OnClose, are found when their cell is next used or woken.
	case socketdb.Of(c.DB).MayHaveAny() && !hs.has(c.Cell):
		work, err = socketdb.Of(c.DB).HasAny(c.App.Has(app.OnClose))
	}
	if work {
		kernel.State[hasWork](c).opened = Opened(c)
	}
	return err
}

// PositionsIn returns a function that says how far each of a cell's sockets is known to have had its messages.
func (hs *Hubs) PositionsIn(cell string) func(socket string) int64 {
	return func(socket string) int64 { return hs.position(cell, socket) }
}
