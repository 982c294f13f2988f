package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/controller/restorer"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file connects a fleet's restorer to its runner.

func restoresPrefix(fleetID string) string { return "meta/restores/" + fleetID + "/" }

// Restorer returns what runs a fleet's restores.
func (c *Controller) Restorer(name string) (*restorer.Restorer, error) {
	r, err := c.runner(name)
	if err != nil {
		return nil, err
	}
	return r.restorer, nil
}

func newRestorer(r *runner) *restorer.Restorer {
	t := r.term
	client := sync.OnceValue(func() *rpc.Client {
		client := t.config.NodeClient(r.id, r.policy.Confined)
		context.AfterFunc(r.ctx, client.Close)
		return client
	})
	return restorer.New(r.ctx, restorer.Config{
		Fleet: restoredFleet{r, client}, Epoch: t.Epoch, Now: t.config.Calendar.Now, Log: t.config.Log.With("fleet", r.name),
		Store: record.Store{Bucket: bucket.Within(t.store.Bucket, restoresPrefix(r.id)), Clock: t.store.Clock},
	})
}

// restoredFleet implements restorer.Fleet.
type restoredFleet struct {
	r      *runner
	client func() *rpc.Client
}

func (f restoredFleet) Record() (fleet.Fleet, uint64) {
	current := f.r.term.record(f.r.name)
	return current.Value.AcrossJumps(f.r.term.config.Calendar.Present()), current.Revision
}

func (f restoredFleet) Amend(ctx context.Context, change func(fleet.Fleet) fleet.Fleet) error {
	return f.r.amend(ctx, func(current fleet.Fleet) (fleet.Fleet, error) { return change(current), nil })
}

func (f restoredFleet) Nodes() (nodes restorer.Nodes) {
	r := f.r
	r.note(func() {
		o := r.known
		if !o.Awake() {
			o.Turn.Wanted = true
			r.wake.Ring()
		}
		if !o.Surveyed {
			return
		}
		nodes.Stranded = o.StrandedRanges()
		for _, n := range o.Nodes {
			if n.Addr != "" && !n.Gone() {
				knowsMoves := n.Report != nil && n.Report.Protocol >= repairProtocol
				live := restorer.Node{Holder: sweep.Holder{Node: n.Node, Ranges: n.Ranges}, Life: r.link(n).ctx, KnowsMoves: knowsMoves}
				if n.Report != nil {
					live.Unended = n.Report.Migrations.Unended
				}
				nodes.Live = append(nodes.Live, live)
			}
		}
	})
	return nodes
}

func (f restoredFleet) Call(ctx context.Context, n restorer.Node, patience time.Duration, do func(context.Context, cellops.Node) error) error {
	return f.r.send(func(ctx context.Context) error {
		return do(ctx, cellops.Node{Client: f.client(), Addr: n.Addr})
	}, patience, ctx, n.Life)
}

func (f restoredFleet) Budget() int64 {
	current, _ := f.Record()
	return plan.RestoreBudget(current)
}

func (f restoredFleet) Changed() { f.r.wake.Ring() }

func (f restoredFleet) Event(message string) {
	f.r.events.add(fleet.Event{Kind: "restore", Message: message})
}

func (f restoredFleet) Spawn(work func()) { f.r.term.spawn(work) }

// tendRestores tells the planner of the fleet's restore. The caller has the lock.
func (r *runner) tendRestores() { r.known.Restoring = r.restorer.OfFleet().Running() }

// restoreStatus is nil if the fleet remembers no restore. The caller has the lock.
func (r *runner) restoreStatus() *fleet.RestoreStatus {
	latest := r.restorer.OfFleet()
	if latest.Number == 0 {
		return nil
	}
	return &latest
}

// withStuckRestore adds a problem to a status if timers and mail wait for a restore that cannot go on, or may do so.
func (r *runner) withStuckRestore(s fleet.Status) fleet.Status {
	var problem string
	holding := r.restorer.Holding()
	if err := r.restorer.Unreadable(); err != nil {
		problem = fmt.Sprintf("no restore can go on, and timers and mail may wait for one: in %s, %v", restoresPrefix(r.id), err)
	} else if i := slices.IndexFunc(holding, func(r fleet.RestoreStatus) bool { return r.Reason != "" }); i >= 0 {
		problem = fmt.Sprintf("timers and mail wait for restore %d: %s", holding[i].ID, holding[i].Reason)
	} else {
		return s
	}
	s.Problems = append(slices.Clip(s.Problems), problem)
	if s.Health == fleet.Healthy {
		s.Health = fleet.Degraded
	}
	return s
}
