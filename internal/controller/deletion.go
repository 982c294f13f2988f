package controller

import (
	"context"
	"errors"
	"slices"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
)

// This file removes what a deleted fleet leaves behind.

// removeFleet removes all of a deleted fleet once its nodes are gone. Its record
// goes last, so that a new leader finishes what this one does not.
func (r *runner) removeFleet(ctx context.Context) error {
	t, prefix := r.term, cluster.DataPrefix(r.id)
	r.events.close()
	r.restorer.Close()
	if err := errors.Join(t.deleteOrphans(), t.config.Credentials.Revoke(ctx, prefix)); err != nil {
		return err
	}
	t.hosts.deleteLogs(ctx, r.id)
	if err := errors.Join(t.store.DeleteAll(ctx, prefix), t.store.DeleteAll(ctx, restoresPrefix(r.id)), t.store.Bucket.Delete(ctx, eventsKey(r.id))); err != nil {
		return err
	}
	return r.amend(t.ctx, func(fleet.Fleet) (fleet.Fleet, error) { return fleet.Fleet{}, nil })
}

// deleteOrphans deletes the previews of fleets that have been deleted.
func (t *term) deleteOrphans() error {
	return each(t.runners(), parallelReads, func(r *runner) error {
		f := t.record(r.name).Value
		parent := t.record(f.Parent)
		if orphaned := parent.Revision != 0 && (parent.Value.Deleted || !f.IsPreviewOf(parent.Value)); !orphaned || f.Deleted {
			return nil
		}
		return r.amend(t.ctx, func(f fleet.Fleet) (fleet.Fleet, error) {
			f.Deleted = true
			return f, nil
		})
	})
}

// deleteLogs has every host that answers delete the logs of a fleet. The others let them expire.
func (h *hostTable) deleteLogs(ctx context.Context, fleetID string) {
	ctx, cancel := h.term.timeout(ctx, timing.HostSilent)
	defer cancel()
	hosts, _ := h.observe(nil)
	_ = each(slices.DeleteFunc(hosts, silent), allAtOnce, func(seen observe.Host) error {
		client, _ := h.reach(seen.Name)
		return client.Remove(ctx, host.NodeOrder{Order: h.term.hostOrder(seen.Name), Purge: fleetID})
	})
}

// orphan reports whether a process's fleet has been deleted. Another may have its name by now.
func (t *term) orphan(p host.Process) bool {
	current := t.record(p.Fleet)
	return p.FleetID != "" && current.Revision != 0 && current.Value.ID != p.FleetID
}

// reap ends a host's orphans, and removes their files and logs. What fails is tried again after the host's next answer.
func (h *hostTable) reap(m *machine, client host.Host, state host.State) {
	t := h.term
	orphans := slices.DeleteFunc(slices.Clone(state.Processes), func(p host.Process) bool { return !t.orphan(p) })
	if len(orphans) == 0 || m.reaping.Swap(true) {
		return
	}
	t.spawn(func() {
		defer m.reaping.Store(false)
		ctx, cancel := t.timeout(t.ctx, timing.Order.First)
		defer cancel()
		for _, p := range orphans {
			if order := (host.NodeOrder{Order: t.hostOrder(state.Name), Node: p.Node.Name, Purge: p.FleetID}); client.Kill(ctx, order) == nil {
				_ = client.Remove(ctx, order)
			}
		}
	})
}
