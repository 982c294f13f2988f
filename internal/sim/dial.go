package sim

import (
	"context"

	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
)

func (s *simulation) dial(from *world.Process, addr string) remote.Node {
	return s.reach(from, s.node(addr))
}

func (s *simulation) reach(from *world.Process, to *node) remote.Node {
	if to == nil {
		return remote.Node{}
	}
	return remote.Node{
		From: from, To: to.Process,
		Engine: func(context.Context) (*owner.Engine, error) { return s.engineOf(to) },
		Reporter: func(e *owner.Engine, ctx context.Context, o control.ReportOrder) (control.Report, error) {
			report, err := e.Report(ctx, o)
			if err == nil {
				s.oracle.reported(report)
			}
			return report, err
		},
	}
}
