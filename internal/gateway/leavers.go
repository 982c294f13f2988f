package gateway

import (
	"sync"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/link"
)

// A request whose client has left may have opened a stream, and the gateway cannot tell. So it closes what each may have opened.
// Clients leave in crowds when a cell is stuck or a node is overloaded, so these closes are few, and give up when they are refused.
const (
	// mostLeaverCells bounds a fleet's closes that are on their way, and mostLeavers those that wait behind each.
	mostLeaverCells, mostLeavers = 128, 256
)

var leaverPatience = courier.Patience{Hold: courier.HoldTime, Total: link.RetryWindow, Losses: 1}

// leavers has the IDs of a fleet's abandoned requests, for each cell that is being told of one.
type leavers struct {
	mu     sync.Mutex
	byCell map[string][]string
}

// add reports whether the caller is to tell the cell, of this request and then of those that next returns.
func (ls *leavers) add(cell, id string) (first bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	waiting, busy := ls.byCell[cell]
	switch {
	case busy && len(waiting) < mostLeavers:
		ls.byCell[cell] = append(waiting, id)
	case !busy && len(ls.byCell) < mostLeaverCells:
		if ls.byCell == nil {
			ls.byCell = map[string][]string{}
		}
		ls.byCell[cell] = nil
		return true
	}
	return false
}

// next forgets the cell's other requests, unless the cell has answered.
func (ls *leavers) next(cell string, answered bool) (id string, more bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	waiting := ls.byCell[cell]
	if len(waiting) == 0 || !answered {
		delete(ls.byCell, cell)
		return "", false
	}
	ls.byCell[cell] = waiting[1:]
	return waiting[0], true
}

// hangUpInTurn is hangUp for a stream that may not exist. It does not wait.
func (l *line) hangUpInTurn() {
	if !l.tenant.leavers.add(l.who.Cell, l.id) {
		return
	}
	go func() {
		for more := true; more; {
			response := l.tell(l.gateway.life, &link.Request{Socket: link.Socket{Op: link.SocketClose, Code: int(websocket.StatusAbnormalClosure)}}, leaverPatience)
			l.id, more = l.tenant.leavers.next(l.who.Cell, response.Outcome == link.Answered)
		}
	}()
}
