package controller

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
)

// This file removes what a deleted fleet leaves behind.

// strays says whether a node may run, and serve, that its fleet's runner does not know of.
type strays struct {
	// accounted says that this leader has known every holder of the living fleet, and forgotten that it has dropped a node whose exit nobody witnessed.
	accounted, forgotten bool
}

func (s strays) possible() bool { return s.forgotten || !s.accounted }

// survey follows each of o's.
func (s *strays) survey(o *observe.Fleet) {
	unserved := o.Record.Progress.Asleep || !o.Record.Progress.Provisioned
	allKnown := o.Unknown == 0 && o.Damage == ""
	s.accounted = s.accounted || !o.Record.Deleted && (unserved || allKnown)
}

// ended takes in one of observe.News.Ended. A node without an address never ran, unless a preview's lease named it.
func (s *strays) ended(o *observe.Fleet, n *observe.Node) {
	mayRun := !n.Witnessed && (n.Addr != "" || o.Confined)
	s.forgotten = s.forgotten || mayRun && o.Node(n.Name) != n
}

// removeFleet removes all of a deleted fleet once its nodes are gone. Its record
// goes last, so that a new leader finishes what this one does not.
func (r *runner) removeFleet(ctx context.Context) error {
	t, prefix := r.term, cluster.DataPrefix(r.id)
	r.events.close()
	r.restorer.Close()
	if err := errors.Join(t.deleteOrphans(), t.config.Credentials.Revoke(ctx, prefix)); err != nil {
		return err
	}
	notice := &deletionNotice{term: t, fleetID: r.id}
	notice.deliver(ctx)
	if err := t.deleteObjects(ctx, r.id); err != nil {
		return err
	}
	var unfenced bool
	r.note(func() { unfenced = r.strays.possible() })
	if unfenced {
		// A node that still runs finds its record gone. Until then it may answer, also in the place of a fleet that has the same name.
		if err := clock.Sleep(ctx, t.config.Clock, nodelog.LastAnswer); err != nil {
			return err
		}
		if err := t.deleteObjects(ctx, r.id); err != nil {
			return err
		}
	}
	if !t.mark(ctx, cluster.DeletedPrefix+r.id, nil) {
		return errors.New("the store does not take the note of a deleted fleet")
	}
	if err := t.unmark(ctx, r.name); err != nil {
		return err
	}
	t.spawn(func() { t.finishDeletion(notice) })
	return r.amend(t.ctx, func(f fleet.Fleet) (fleet.Fleet, error) {
		return f.AfterRemoval(fleet.NewID(), fleet.NewVault(t.config.Cluster), t.config.Calendar.Now()), nil
	})
}

func (t *term) deleteObjects(ctx context.Context, fleetID string) error {
	return errors.Join(
		t.store.DeleteAll(ctx, cluster.DataPrefix(fleetID)), t.store.DeleteAll(ctx, restoresPrefix(fleetID)), t.store.Bucket.Delete(ctx, eventsKey(fleetID)),
		t.store.DeleteAll(ctx, cluster.ReportsPrefix(fleetID)), t.trail().ForgetFleet(ctx, fleetID),
	)
}

// resumeSweeps goes on with the sweeps that earlier leaders have not finished.
func (t *term) resumeSweeps() {
	listed, err := t.store.List(t.ctx, cluster.DeletedPrefix, "")
	if err != nil && t.ctx.Err() == nil {
		t.config.Log.Error("cannot list the deleted fleets", "error", err)
	}
	for _, info := range listed {
		notice := &deletionNotice{term: t, fleetID: strings.TrimPrefix(info.Key, cluster.DeletedPrefix)}
		t.spawn(func() { t.finishDeletion(notice) })
	}
}

// finishDeletion keeps the note of a deleted fleet until neither a host nor the store can have anything of it.
func (t *term) finishDeletion(notice *deletionNotice) {
	delivered := clock.NewBell()
	t.spawn(func() {
		for !notice.deliver(t.ctx) {
			if !t.sleep(t.ctx, timing.RetellDeletion, nil) {
				return
			}
		}
		delivered.Ring()
	})
	if t.sweepDeleted(notice.fleetID) && t.await(t.ctx, delivered) {
		_ = t.store.Delete(t.ctx, []string{cluster.DeletedPrefix + notice.fleetID}) // If it stays, the next leader sweeps again.
	}
}

// sweepDeleted deletes what lands after a fleet's deletion: late writes, and those of nodes and relays that were paused.
// A silent host may have such a process, so the sweeps begin again when the last one has come back or been forgotten.
func (t *term) sweepDeleted(fleetID string) (finished bool) {
	for sweeps := 0; sweeps < timing.LateSweeps; {
		if !t.sleep(t.ctx, timing.LateSweep.After(sweeps+1), nil) {
			return false
		}
		if t.deleteObjects(t.ctx, fleetID) == nil {
			sweeps++
		}
		if sweeps == timing.LateSweeps && t.hosts.anySilent() {
			for t.hosts.anySilent() {
				if !t.sleep(t.ctx, timing.Resync, nil) {
					return false
				}
			}
			sweeps = 0
		}
	}
	return true
}

func (h *hostTable) anySilent() bool {
	hosts, _ := h.observe(nil)
	return slices.ContainsFunc(hosts, silent)
}

// deleteOrphans deletes the previews of fleets that have been deleted.
func (t *term) deleteOrphans() error {
	return each(t.runners(), parallelReads, func(r *runner) error {
		f := t.record(r.name).Value
		parent := t.record(f.Parent)
		if orphaned := parent.Revision != 0 && (parent.Value.Deleted || !f.IsPreviewOf(parent.Value)); !orphaned || f.Deleted && !f.Resetting {
			return nil
		}
		return r.amend(t.ctx, func(f fleet.Fleet) (fleet.Fleet, error) { return f.Delete(), nil })
	})
}

// deletionNotice has each host delete the logs and warm copies of a fleet. They may have cells whose purges the host has missed.
type deletionNotice struct {
	term    *term
	fleetID string
	// taken has the names of the hosts that have done so.
	taken sync.Map
}

// deliver reports whether every host has taken the notice. One that is forgotten meanwhile erases by itself, before it joins again.
func (n *deletionNotice) deliver(ctx context.Context) bool {
	t := n.term
	ctx, cancel := t.timeout(ctx, timing.HostSilent)
	defer cancel()
	hosts, _ := t.hosts.observe(nil)
	hosts = slices.DeleteFunc(hosts, func(seen observe.Host) bool {
		_, taken := n.taken.Load(seen.Name)
		return taken
	})
	anyAway := slices.ContainsFunc(hosts, silent)
	err := each(slices.DeleteFunc(hosts, silent), allAtOnce, func(seen observe.Host) error {
		client, _ := t.hosts.reach(seen.Name)
		err := client.Remove(ctx, host.NodeOrder{Order: t.hostOrder(seen.Name), Purge: n.fleetID})
		if err == nil {
			n.taken.Store(seen.Name, nil)
		}
		return err
	})
	return err == nil && !anyAway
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
