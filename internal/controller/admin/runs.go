package admin

import (
	"context"
	"slices"

	"sluice.dev/sluice/internal/controller/restorer"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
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

func (s *server) mayHaveRuns(name string) bool {
	f, err := s.Controller.Fleet(name)
	return err != nil || f.Progress.HadRuns
}

// mayCopyRuns is false while every node is of 0.5.0, since no cell that has had a run is copied then.
func (s *server) mayCopyRuns(name string) bool {
	if !s.mayHaveRuns(name) {
		return false
	}
	restores, err := s.Controller.Restorer(name)
	if err != nil {
		return true
	}
	live := restores.Fleet.Nodes().Live
	return len(live) == 0 || slices.ContainsFunc(live, func(n restorer.Node) bool { return n.KnowsMoves })
}

// checkHoldsRuns refuses a backup's cells for a program of 0.5.0, if they may have runs.
func (s *server) checkHoldsRuns(name string, mayHaveRuns bool) error {
	if !mayHaveRuns {
		return nil
	}
	if outdated, err := s.Controller.Outdated(name); !outdated || err != nil {
		return err
	}
	return fleet.ConflictError("the backup may have runs, which a program of Sluice 0.5.0 would let repeat their steps: build the app with a newer Sluice, and deploy that to " + name + " first")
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
