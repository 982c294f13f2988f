package node

import (
	"context"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	historyPath = "/node/history"
	// historyPatience is about as long as a history is of use.
	historyPatience = 5 * time.Second
)

// sendHistory introduces each taker to the gateways, and tells it how its cells have done. Nothing waits for that, and a taker
// that does not hear only has less to tell an old fault from a new one by.
func (n *Node) sendHistory(order control.HandoffOrder) {
	for _, move := range order.Moves {
		if !n.Kernel.Confined && move.To.Addr != "" && order.Target == n.Kernel.Name {
			n.introduce(&move.To)
			go func() {
				ctx, cancel := context.WithTimeout(n.Kernel.Context(), historyPatience)
				defer cancel()
				_ = rpc.Command(ctx, n.client, move.To.Addr, historyPath, n.Kernel.Evidence.History(move.Ranges, order.RollsBack))
				n.Comparison.Bequeath(ctx, move)
			}()
		}
	}
}

// introduce has the gateways connect to a successor, if there is one, so that the requests which are sent on to it find a link.
func (n *Node) introduce(successor *lease.Node) {
	if successor != nil && !n.Kernel.Confined && n.links != nil {
		n.links.Announce(successor.Addr)
	}
}

func (n *Node) mountHistory(mux *http.ServeMux) {
	n.Comparison.Mount(mux)
	rpc.HandleCommand(mux, historyPath, func(_ context.Context, h evidence.History) error {
		n.Kernel.Evidence.Inherit(h)
		return nil
	})
}
