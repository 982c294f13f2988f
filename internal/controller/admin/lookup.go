package admin

import (
	"context"

	"sluice.dev/sluice/internal/controller/chart"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

const (
	// Traffic is what the dashboard plots.
	Traffic Endpoint[Ref, chart.Traffic] = "/v1/traffic"
	// LocateCell returns the node that a cell's requests go to, which has no name if there is none. It reads
	// nothing of the cell, and does not say whether that exists.
	LocateCell Endpoint[CellRef, fleet.NodeStatus] = "/v1/cells/locate"
)

func (s *server) mountLookups() {
	serve(s, Traffic, looks(Viewer).onDashboard(), func(_ context.Context, r Ref) (chart.Traffic, error) { return s.Controller.Traffic(r.Fleet) })
	serve(s, LocateCell, touches(Viewer, "cell locate").onDashboard(), s.locateCell)
}

func (s *server) locateCell(ctx context.Context, c CellRef) (none fleet.NodeStatus, _ error) {
	if err := keyspace.CheckName(c.Cell); err != nil {
		return none, invalid("%v", err)
	}
	status, err := s.Controller.Status(ctx, c.Fleet, 0)
	if err != nil || status.Nodes == 0 || status.Asleep { // Holders would wake it.
		return none, err
	}
	hash := keyspace.HashOf(c.Cell)
	holders, err := s.Controller.Holders(ctx, c.Fleet, keyspace.At(hash, keyspace.MaxDepth))
	if err != nil {
		return none, err
	}
	_, holder, _ := keyspace.Lookup(holders, hash, keyspace.MaxDepth)
	for _, node := range status.NodeList {
		if node.Name == holder.Name {
			return node, nil
		}
	}
	return fleet.NodeStatus{Name: holder.Name, Release: holder.Release}, nil
}
