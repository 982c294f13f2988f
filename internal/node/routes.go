package node

import "log/slog"

// followRoutes takes in the leader's atlas, if an order has one, and returns control.Report.LeaseReads.
// The atlas of a large fleet takes a while, so the report does not wait for it.
func (n *Node) followRoutes(atlas []byte) (leaseReads uint64) {
	if n.routes == nil {
		return 0
	}
	if atlas != nil {
		go func() {
			if err := n.routes.LearnAtlas(atlas); err != nil {
				slog.Warn("the leader's routes cannot be read", "error", err)
			}
		}()
	}
	return n.routes.LeaseReads()
}
