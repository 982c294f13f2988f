package cellops

import (
	"context"

	"sluice.dev/sluice/internal/base/rpc"
)

// The paths of the commands on a cell's runs.
const (
	ListRunsPath  = "/cells/runs/list"
	SteerRunsPath = "/cells/runs/steer"
)

// Run describes one of a cell's runs.
type Run struct {
	ID       string `json:"id"`
	Function string `json:"function"`
	State    string `json:"state"`
	// Reason says why it is stuck, is held or has failed. WaitsFor names the sleep or the event that it waits for.
	Reason   string `json:"reason,omitempty"`
	WaitsFor string `json:"waitsFor,omitempty"`
	// Entries and Bytes measure its journal.
	Entries int64 `json:"entries"`
	Bytes   int64 `json:"bytes"`
}

// Runs lists some.
type Runs struct {
	Runs []Run `json:"runs"`
}

// Steering resumes or cancels a run.
type Steering struct {
	// ID is empty for all of the cell's runs that are held.
	ID     string `json:"id,omitempty"`
	Cancel bool   `json:"cancel,omitempty"`
}

// SteerOrder is a Steering for a cell.
type SteerOrder struct {
	Cell string `json:"cell"`
	Steering
}

// ListRuns returns a cell's runs, the oldest first.
func (n Node) ListRuns(ctx context.Context, cell string) (Runs, error) {
	return rpc.Call[Runs](ctx, n.Client, n.Addr, ListRunsPath, Target{Cell: cell})
}

// SteerRuns returns the runs that the order names, as it has left them. It is safe to repeat.
func (n Node) SteerRuns(ctx context.Context, order SteerOrder) (Runs, error) {
	return rpc.Call[Runs](ctx, n.Client, n.Addr, SteerRunsPath, order)
}
