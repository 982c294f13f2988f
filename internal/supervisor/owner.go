package supervisor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/checked"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
)

// deletedFleet stands for the ID of a fleet that is gone, and that a record did not name.
const deletedFleet = "deleted"

// ownerOf returns the ID of a process's fleet, or nothing while that is unknown. The caller holds mu.
func (s *Supervisor) ownerOf(p host.Process) string { return cmp.Or(p.FleetID, s.owners[p.Node.Name]) }

// processOf describes a node, even a removed one.
func (s *Supervisor) processOf(name string) host.Process {
	n, process := s.find(name)
	if n == nil {
		record, _ := checked.ReadFile[saved](s.home(name).saved()) // Without one, the node is nobody's.
		process = record.Process
	}
	return process
}

// belongs reports whether a node, even a removed one, is known to be a fleet's.
func (s *Supervisor) belongs(name, fleetID string) bool {
	process := s.processOf(name)
	s.mu.Lock()
	defer s.mu.Unlock()
	return fleetID != "" && s.ownerOf(process) == fleetID
}

// findOwners asks the store about the nodes whose records have only their fleet's name.
func (s *Supervisor) findOwners() {
	store := record.Store{Bucket: s.config.Bucket, Clock: clock.System()}
	for _, entry := range listDir(s.homes()) {
		found, err := checked.ReadFile[saved](s.home(entry.name).saved())
		if err != nil || found.FleetID != "" {
			continue
		}
		if id, err := findOwner(s.ctx, store, found.Process); err == nil {
			s.change(func() { s.owners[entry.name] = id })
		} else if s.ctx.Err() == nil {
			slog.Warn("cannot tell whose a node is", "node", entry.name, "err", err)
		}
	}
}

// findOwner relies on a node's record in the store, which stays until its fleet is deleted.
func findOwner(ctx context.Context, store record.Store, p host.Process) (string, error) {
	named, err := record.Read[fleet.Fleet](ctx, store, fleet.Key(p.Fleet))
	if err == nil && named.Value.Exists() {
		if _, err = store.Get(ctx, cluster.DataPrefix(named.Value.ID)+"nodes/"+p.Node.Name); err == nil {
			return named.Value.ID, nil
		}
	}
	if errors.Is(err, bucket.ErrNotFound) {
		err = nil
	}
	return deletedFleet, err
}
