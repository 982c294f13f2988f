package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/controller/erasure"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/seeds"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/purge"
)

const (
	// One order deletes up to mostStrays logs, parallelStrays at a time. A preview may store anything.
	mostStrays, parallelStrays = 256, 16
	// cellsPerScrub bounds one call to a host.
	cellsPerScrub = 512
)

var (
	errNoHolder   = errors.New("no node holds cells")
	errNodeIsGone = errors.New("the node is gone")
)

// purgeOrder does the I/O of one erasure.Order, and fills in all of its outcome but the error.
type purgeOrder struct {
	erasure.Order
	runner  *runner
	outcome *erasure.Outcome
}

func (o purgeOrder) carryOut(ctx context.Context) (err error) {
	data := o.runner.data
	switch o.Kind {
	case erasure.Scan:
		err = o.scan(ctx)
	case erasure.Erase:
		err = o.atNode(ctx, o.erase)
	case erasure.Sweep:
		err = o.atNode(ctx, func(ctx context.Context, e cellops.Eraser) error { return e.Sweep(ctx, o.hashes()) })
	case erasure.Flush:
		err = o.atNode(ctx, func(ctx context.Context, e cellops.Eraser) error { return e.Flush(ctx, o.hashes()) })
	case erasure.ReadLog:
		o.outcome.Log, err = nodelog.ReadContents(ctx, data, o.Target)
	case erasure.Save:
		err = purge.SaveWaited(ctx, data, o.Waited)
	case erasure.DeleteStrays:
		err = o.deleteStrays(ctx)
	case erasure.Scrub:
		err = o.scrub(ctx, slices.Collect(slices.Chunk(o.cells(), cellsPerScrub))...)
	case erasure.ScrubReturned:
		err = o.scrubReturned(ctx)
	case erasure.FindLanes:
		o.outcome.Spans, err = nodelog.BusyLanes(ctx, data)
	case erasure.WatchLanes:
		o.outcome.Spans, err = nodelog.SpansOf(ctx, data, o.Lanes)
	case erasure.TidyLanes:
		err = nodelog.TidyBusyLanes(ctx, data, timing.DeadLane)
	case erasure.Finish:
		err = o.finish(ctx)
	default:
		err = fmt.Errorf("an order of unknown kind %d", o.Kind)
	}
	return err
}

func (o purgeOrder) cells() []string {
	cells := make([]string, len(o.Intents))
	for i, in := range o.Intents {
		cells[i] = in.Cell
	}
	return cells
}

func (o purgeOrder) hashes() []keyspace.Hash { return hashesOf(o.Intents) }

func hashesOf(intents []purge.Intent) []keyspace.Hash {
	hashes := make([]keyspace.Hash, len(intents))
	for i, in := range intents {
		hashes[i] = keyspace.HashOf(in.Cell)
	}
	return hashes
}

func (o purgeOrder) amend(ctx context.Context, change func(*fleet.Fleet)) error {
	return o.runner.amend(ctx, func(f fleet.Fleet) (fleet.Fleet, error) {
		if f.Deleted {
			return f, unknownFleet(o.runner.name)
		}
		change(&f)
		return f, nil
	})
}

func (o purgeOrder) scan(ctx context.Context) (err error) {
	known := map[purge.ID]bool{}
	for _, in := range o.Intents {
		known[in.ID] = true
	}
	o.outcome.Found, o.outcome.More, err = purge.Pending(ctx, o.runner.data, func(id purge.ID) bool { return known[id] }, o.Room)
	if err == nil && len(o.outcome.Found) > 0 && !o.runner.policy.Confined {
		o.outcome.Waited, err = purge.ReadWaited(ctx, o.runner.data)
	}
	if err != nil {
		return err
	}
	o.runner.samples.beginPurge(hashesOf(o.outcome.Found))
	// An erasure removes the mark with which a cell's holder would remind the next leader, so this must be saved first.
	return o.amend(ctx, func(f *fleet.Fleet) { f.Purges.UnderWay = len(known)+len(o.outcome.Found) > 0 })
}

// atNode calls the order's target. The call ends if that node does.
func (o purgeOrder) atNode(ctx context.Context, call func(context.Context, cellops.Eraser) error) error {
	r := o.runner
	var node *contact
	r.note(func() {
		if n := r.known.Node(o.Target); n != nil && !n.Gone() {
			node = new(r.contact(n))
		}
	})
	if node == nil {
		return errNodeIsGone
	}
	return r.send(func(ctx context.Context) error {
		return call(ctx, r.term.config.DialEraser(ctx, r.id, node.Addr, r.policy.Confined))
	}, o.Patience, ctx, node.link.ctx)
}

func (o purgeOrder) erase(ctx context.Context, e cellops.Eraser) (err error) {
	o.outcome.Erasures, err = e.Erase(ctx, o.Intents)
	if err == nil && len(o.outcome.Erasures) != len(o.Intents) {
		return errors.New("its answer is malformed")
	}
	return err
}

// scrub sends the order's host a call for each batch of cells. An empty batch stands for all.
func (o purgeOrder) scrub(ctx context.Context, batches ...[]string) error {
	r, t := o.runner, o.runner.term
	hosts, _ := t.hosts.observe(nil)
	i := slices.IndexFunc(hosts, func(h observe.Host) bool { return h.Name == o.Target })
	if i < 0 {
		return errors.New("the host has been forgotten")
	}
	_, up := t.hosts.reach(o.Target)
	for _, cells := range batches {
		order := host.ScrubOrder{Order: t.hostOrder(o.Target), FleetID: r.id, Cells: cells, Nodes: o.Nodes}
		if err := r.send(func(ctx context.Context) error { return t.config.ScrubLogs(ctx, hosts[i].Addr, order) }, o.Patience, ctx, up); err != nil {
			return err
		}
	}
	return nil
}

// scrubReturned has a host erase the lines about all cells, since nothing says any more which ones were purged.
func (o purgeOrder) scrubReturned(ctx context.Context) error {
	if err := o.scrub(ctx, []string(nil)); err != nil {
		return err
	}
	return o.amend(ctx, func(f *fleet.Fleet) { f.Purges = f.Purges.ScrubbedBy(o.Target) })
}

// finish takes cells' names out of the controller's own records, their intents last.
func (o purgeOrder) finish(ctx context.Context) error {
	r, t := o.runner, o.runner.term
	versioned, err := bucket.Retry(ctx, t.config.Clock, t.config.KeepsVersions)
	if err != nil {
		return fmt.Errorf("ask whether the bucket keeps old versions: %w", err)
	}
	if err := r.samples.endPurge(ctx, o.hashes()); err != nil {
		return err
	}
	if !r.policy.Confined { // A preview has no seeds.
		if err := (seeds.Shelf{Store: r.data}).Erase(ctx, o.cells()); err != nil {
			return fmt.Errorf("take the cells out of the seeds: %w", err)
		}
	}
	r.events.forget(o.cells())
	err = o.amend(ctx, func(f *fleet.Fleet) {
		*f = r.events.redacted(*f)
		f.Purges = f.Purges.MissedBy(o.Away, o.Nodes)
		f.Purges.Versioned = versioned
	})
	if err != nil {
		return err
	}
	message := fmt.Sprint("purges finished: ", len(o.Intents))
	if versioned {
		message += ", but " + fleet.VersionsKept
	}
	// Saving an event saves all that are before it, as they are now.
	if err := r.events.record(ctx, fleet.Event{Kind: "purge", Message: message}); err != nil {
		return err
	}
	if err := t.trail().ForgetCells(ctx, r.id, o.cells()); err != nil {
		return fmt.Errorf("take the names out of the audit trail: %w", err)
	}
	return purge.Finish(ctx, r.data, o.Intents, t.config.Calendar.Now())
}

// deleteStrays has holders delete the logs of nodes that the controller does not know: their hosts are away, and no lease names them.
func (o purgeOrder) deleteStrays(ctx context.Context) error {
	r := o.runner
	names, err := o.findStrays(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	holders := slices.DeleteFunc(r.holders(), func(h contact) bool { return !h.heard })
	if len(holders) == 0 {
		r.wantHolders()
		return errNoHolder
	}
	failure := each(names[:min(len(names), mostStrays)], parallelStrays, func(name string) error {
		h := holders[uint64(keyspace.HashOf(name))%uint64(len(holders))]
		order := control.RecoverOrder{Order: h.head, Lost: name}
		if err := r.send(r.forOlderSweeper(order, with(h.link.Recover, order)), o.Patience, ctx, h.link.ctx); err != nil {
			return fmt.Errorf("the log of node %.100s: %w", name, err)
		}
		return nil
	})
	if failure != nil {
		return failure
	}
	names, err = o.ownLogsOfStrays(ctx)
	// Safeguard: a purge that does not wait for what a damaged log has borrowed.
	if names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(o.Nodes, name) }); err == nil && len(names) > 0 {
		err = fmt.Errorf("the log of node %.100s is still in the store", names[0])
	}
	return err
}

// findStrays returns the unknown nodes that have slots or tails of their own, or batches in a lane that still count.
func (o purgeOrder) findStrays(ctx context.Context) ([]string, error) {
	r := o.runner
	own, err := o.ownLogsOfStrays(ctx)
	if len(own) > 0 {
		o.outcome.Strays = erasure.EndedStrays
	}
	if err != nil || r.policy.Confined {
		return own, err
	}
	inLanes, err := nodelog.SurveyBusyLanes(ctx, r.data)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var open []string
	_ = each(slices.Concat(own, o.unknown(inLanes)), parallelReads, func(name string) error { // None fails.
		if !nodelog.Ended(ctx, r.data, name) {
			mu.Lock()
			defer mu.Unlock()
			open, o.outcome.Strays = append(open, name), erasure.OpenStrays
		}
		return nil
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(own, open)))), nil
}

func (o purgeOrder) ownLogsOfStrays(ctx context.Context) ([]string, error) {
	survey := nodelog.SurveyOwn
	if o.runner.policy.Confined {
		survey = nodelog.SurveyPreview
	}
	logs, err := survey(ctx, o.runner.data)
	return o.unknown(logs), err
}

// unknown returns, in order, the nodes among those of a survey that the controller does not know.
func (o purgeOrder) unknown(logs map[string]string) []string {
	o.runner.note(func() { maps.DeleteFunc(logs, func(name, _ string) bool { return o.runner.known.Node(name) != nil }) })
	return slices.Sorted(maps.Keys(logs))
}
