package admin

import (
	"context"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// The endpoints for a cell's runs.
const (
	ListRuns   Endpoint[CellRef, cellops.Runs] = "/v1/runs/list"
	ResumeRuns Endpoint[RunRef, cellops.Runs]  = "/v1/runs/resume"
	CancelRuns Endpoint[RunRef, cellops.Runs]  = "/v1/runs/cancel"
)

// RunRef names a run of a cell, or with no Run all of the cell's that are held.
type RunRef struct {
	CellRef
	Run string `json:"run,omitempty"`
}

func (s *server) mountRuns() {
	serve(s, ListRuns, touches(Admin, "run list"), func(ctx context.Context, c CellRef) (cellops.Runs, error) {
		return atHolder(ctx, s, c, func(ctx context.Context, n cellops.Node) (cellops.Runs, error) { return n.ListRuns(ctx, c.Cell) })
	})
	steer := func(cancel bool) func(context.Context, RunRef) (cellops.Runs, error) {
		return func(ctx context.Context, r RunRef) (cellops.Runs, error) {
			order := cellops.SteerOrder{Cell: r.Cell, Steering: cellops.Steering{ID: r.Run, Cancel: cancel}}
			return atHolder(ctx, s, r.CellRef, func(ctx context.Context, n cellops.Node) (cellops.Runs, error) { return n.SteerRuns(ctx, order) })
		}
	}
	serve(s, ResumeRuns, acts(Admin, "run resume"), steer(false))
	serve(s, CancelRuns, acts(Admin, "run cancel"), steer(true))
}
