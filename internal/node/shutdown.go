package node

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/protocol/control"
)

func (n *Node) retired() bool { return errors.Is(context.Cause(n.Context()), engine.ErrRetired) }

// farewell is the report of a retired node that waits for tasks.
func (n *Node) farewell(order control.ReportOrder) (_ control.Report, ok bool) {
	report := control.Report{Node: n.Kernel.Name, Nonce: order.Nonce, Finishing: n.Features.Roster.Count()}
	return report, report.Finishing > 0 && n.retired()
}
