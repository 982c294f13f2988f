package observe

import "sluice.dev/sluice/internal/protocol/lease"

// PredatesWills reports whether a node that may get cells runs a program that cannot resolve wills.
func (n *Node) PredatesWills() bool {
	return n.Report != nil && n.Report.Protocol < lease.WillProtocol && !n.Gone() && !n.OnDryRun()
}
