package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/base/build"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func unknownFleet(name string) error { return fmt.Errorf("fleet %s: %w", name, fleet.ErrUnknown) }

func (c *Controller) runner(name string) (*runner, error) {
	t, err := c.leading()
	if err != nil {
		return nil, err
	}
	if r := t.runner(name); r != nil {
		return r, nil
	}
	return nil, cmp.Or(t.damageTo(name), unknownFleet(name))
}

// Update swaps a fleet's record for what change makes of it. Change may run more than
// once, and gets the zero Fleet if there is none. A deletion under way is waited out first.
func (c *Controller) Update(ctx context.Context, name string, change func(fleet.Fleet) (fleet.Fleet, error)) (fleet.Fleet, error) {
	t, err := c.leading()
	if err != nil {
		return fleet.Fleet{}, err
	}
	if r, current := t.runner(name), t.record(name); r != nil && current.Value.Deleted {
		if err := r.await(ctx, func() bool { return false }); !errors.Is(err, fleet.ErrUnknown) {
			return current.Value, fmt.Errorf("%s is still being deleted: %w", name, err)
		}
	}
	vault := fleet.NewVault(t.config.Cluster)
	return t.update(ctx, name, func(current fleetRecord) (fleet.Fleet, error) {
		// A change may copy secrets from a parent's record that it read before a rotation sealed them anew.
		next, err := change(current.Value.Rekeyed(vault))
		return next.Rekeyed(vault), err
	})
}

// Fleet returns a fleet's record.
func (c *Controller) Fleet(name string) (fleet.Fleet, error) {
	t, err := c.leading()
	if err != nil {
		return fleet.Fleet{}, err
	}
	if f := t.record(name).Value; f.Exists() {
		return f, nil
	}
	return fleet.Fleet{}, cmp.Or(t.damageTo(name), unknownFleet(name))
}

// Fleets returns every fleet and preview, in order of name.
func (c *Controller) Fleets() ([]fleet.Fleet, error) {
	t, err := c.leading()
	if err != nil {
		return nil, err
	}
	return t.fleets(), nil
}

// Status waits while the status has the known version, until ctx ends. It is never
// older than an Update that has returned.
func (c *Controller) Status(ctx context.Context, name string, known uint64) (fleet.Status, error) {
	r, err := c.runner(name)
	if err != nil {
		return fleet.Status{}, err
	}
	if known != 0 {
		_ = r.await(ctx, func() bool { return r.board.version != known }) // The status is returned all the same.
	}
	if err := r.await(context.WithoutCancel(ctx), func() bool { return true }); err != nil {
		return fleet.Status{}, err
	}
	if _, err := c.runner(name); err != nil {
		return fleet.Status{}, err
	}
	status := r.status()
	if waits := c.config.StoreWaits; waits != nil {
		if why := waits(); why != "" {
			status.Problems = append([]string{why}, status.Problems...)
		}
	}
	return status, nil
}

// journal returns a fleet's, or for an empty name the cluster's.
func (c *Controller) journal(name string) (*journal, error) {
	t, err := c.leading()
	if err != nil {
		return nil, err
	}
	if name == "" {
		return t.events, nil
	}
	if r := t.runner(name); r != nil {
		return r.events, nil
	}
	return nil, cmp.Or(t.damageTo(name), unknownFleet(name))
}

// Record adds an event, and returns once it is in the store.
func (c *Controller) Record(ctx context.Context, name string, e fleet.Event) error {
	j, err := c.journal(name)
	if err != nil {
		return err
	}
	return j.record(ctx, e)
}

// Events returns the recent events whose Seq is above after.
func (c *Controller) Events(ctx context.Context, name string, after uint64) ([]fleet.Event, error) {
	j, err := c.journal(name)
	if err != nil {
		return nil, err
	}
	events, stored := j.all(ctx)
	if stored == nil {
		return nil, errEventsUnread
	}
	return slices.DeleteFunc(events, func(e fleet.Event) bool { return e.Seq <= after }), nil
}

// DryRun has a release rehearsed that is in no record, and says how far that has come. It goes on only while the request is repeated.
func (c *Controller) DryRun(name, request string, release fleet.Release) (result fleet.DryRun, _ error) {
	r, err := c.runner(name)
	if err != nil {
		return result, err
	}
	id := observe.DryRunID(r.term.version())
	r.note(func() {
		switch last, o := r.decision.Memo.DryRun, r.known; {
		case !o.AskDryRun(request, id, release):
			result.Reason = "waiting for another dry run to end"
		case last.ID != o.DryRun.ID:
			result.Reason = "it is about to begin"
			r.wake.Ring()
		default:
			result, o.DryRun.Told = last.Result, last.Result.Done
		}
	})
	return result, nil
}

// Wake asks for a sleeping preview to be served again. It does not wait for that.
func (c *Controller) Wake(_ context.Context, name string) error {
	r, err := c.runner(name)
	if err == nil {
		r.learn(func() { r.known.Turn.Wanted = true })
	}
	return err
}

// Holders returns the node of each range, once every range has one. It wakes a sleeping preview.
// Given only, it returns the ranges that cover one of those, and does not wait for others.
// If some can have no node because of damage, it returns the rest with a cellops.Damaged.
func (c *Controller) Holders(ctx context.Context, name string, only ...keyspace.Range) (holders map[keyspace.Range]lease.Node, _ error) {
	r, err := c.runner(name)
	if err != nil {
		return nil, err
	}
	var barred string
	var stranded cellops.Damaged
	err = r.await(ctx, func() (complete bool) {
		o := r.known
		if holders, stranded, complete = o.HoldersOf(only); !complete {
			o.Turn.Wanted, barred = true, o.Turn.Barred
			r.wake.Ring()
		}
		return complete
	})
	if err != nil && barred != "" {
		err = fmt.Errorf("%s: %w", barred, err)
	} else if err == nil && len(stranded) > 0 {
		err = stranded
	}
	return holders, err
}

// Drain empties a host of nodes and keeps it so, or gives it back.
func (c *Controller) Drain(ctx context.Context, host string, drained bool) error {
	t, err := c.leading()
	if err != nil {
		return err
	}
	return t.hosts.setDrained(ctx, host, drained)
}

// Hosts describes every host that has announced itself.
func (c *Controller) Hosts() ([]fleet.HostStatus, error) {
	t, err := c.leading()
	if err != nil {
		return nil, err
	}
	t.hosts.refresh.Ring()
	nodes, stuck := map[string]int{}, map[string][]string{}
	unkillable := t.unkillableNodes()
	for _, p := range t.nodeProcesses() {
		if unkillable[p.Name] {
			stuck[p.Host] = append(stuck[p.Host], p.Name)
		} else {
			nodes[p.Host]++
		}
	}
	hostless := t.hostlessNodes()
	h := t.hosts
	h.mu.Lock()
	defer h.mu.Unlock()
	hosts := make([]fleet.HostStatus, len(h.sorted))
	for i, m := range h.sorted {
		hosts[i] = fleet.HostStatus{
			Name: m.Name, Addr: m.Addr, Reachable: m.reachable(t.now()), Drained: h.drained(m), Build: build.Of(m.Build),
			Nodes: nodes[m.Name] + h.describe(m, t.now()).Nodes - m.nodes, Unkillable: stuck[m.Name], CannotConfine: m.state.CannotConfine,
		}
		if verdict := h.judge.Of(m.Name); verdict.Named() {
			hosts[i].Slow, hosts[i].SlowDetail = verdict.Cause, verdict.Detail()
		}
		if m.heard == 0 {
			hosts[i].Nodes += hostless
		}
	}
	return hosts, nil
}
