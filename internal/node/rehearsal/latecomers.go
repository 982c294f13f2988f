package rehearsal

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A latecomer is a cell that moves in a state which has had no trial. No request is held for a trial, so a busy fleet has some in
// every handoff. The giver sends those states to the taker, which tries them at once, and counts a failure against its own release.

const latecomersPath = "/rehearsal/latecomers"

// Departure gathers the latecomers of one handoff. A nil Departure has none.
type Departure struct {
	visit *visit

	mu sync.Mutex
	// written has each cell's state after its last commit since the handoff began.
	written map[string]engine.Image
	// uploaded says whether that commit was a file. The state in written then lacks it.
	uploaded map[string]bool
	// listed has the cells that needed a trial when the last look began.
	listed []*sample
}

// beforeCommit returns what is to be called once a change is committed, or nil.
func (d *Departure) beforeCommit(txn engine.Txn, change *engine.Change) func() {
	if d == nil || change == nil {
		return nil
	}
	image, ok := txn.Image()
	if !ok {
		return nil
	}
	image.Tail, image.Info.Bytes = append(slices.Clip(image.Tail), change.Patch), change.Size
	image.Info.Commit++
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.written[image.Info.Name], d.uploaded[image.Info.Name] = image, change.File != nil
	}
}

// latecomers is what a giver sends, in gob. Migrations is how many its own release has.
type latecomers struct {
	To         string
	Migrations int
	Images     []engine.Image
	// Uploaded has the range of each cell whose image the taker is to take itself.
	Uploaded map[string]keyspace.Range
}

// End sends each taker its latecomers. moves is empty if the handoff has failed.
func (d *Departure) End(ctx context.Context, moves []control.Move) {
	if d == nil {
		return
	}
	svc := d.visit.service
	svc.departure.CompareAndSwap(d, nil)
	ctx, cancel := context.WithTimeout(ctx, lastLookPatience)
	defer cancel()
	for _, move := range moves {
		sent := latecomers{move.To.Name, len(svc.kernel.App.Migrations), d.untriedIn(move.Ranges), d.uploadedIn(move.Ranges)}
		if move.To.Release != d.visit.to.Release || len(sent.Images)+len(sent.Uploaded) == 0 {
			continue
		}
		if err := sent.send(ctx, svc.director.client, move.To.Addr); err != nil {
			slog.Warn("the last writes of some cells were not rehearsed", "node", move.To.Name, "cells", len(sent.Images), "error", err)
		}
	}
}

// untriedIn leaves out the cells that failed under the old release too, when they were last tried.
func (d *Departure) untriedIn(ranges []keyspace.Range) (images []engine.Image) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.listed {
		if _, later := d.written[s.Image.Info.Name]; !later {
			d.written[s.Image.Info.Name] = s.Image
		}
	}
	for name, image := range d.written {
		var last triedCell
		d.visit.findings.with(func() { last = d.visit.findings.cells[name] })
		moves := slices.ContainsFunc(ranges, func(r keyspace.Range) bool { return r.Contains(keyspace.HashOf(name)) })
		if moves && !d.uploaded[name] && last.ruling != excused && !last.covers(image.Info) && !kernel.IsEmpty(image.Info) {
			image.Tail = image.Tail.Merged()
			images = append(images, image)
		}
	}
	return images
}

func (d *Departure) uploadedIn(ranges []keyspace.Range) map[string]keyspace.Range {
	d.mu.Lock()
	defer d.mu.Unlock()
	cells := map[string]keyspace.Range{}
	for name, uploaded := range d.uploaded {
		if i := slices.IndexFunc(ranges, func(r keyspace.Range) bool { return uploaded && r.Contains(keyspace.HashOf(name)) }); i >= 0 {
			cells[name] = ranges[i]
		}
	}
	return cells
}

func (l latecomers) send(ctx context.Context, client *rpc.Client, addr string) error {
	var request bytes.Buffer
	if err := gob.NewEncoder(&request).Encode(l); err != nil {
		return err
	}
	body, err := client.Stream(ctx, addr, latecomersPath, &request)
	if err != nil {
		return err
	}
	return body.Close()
}

// arrivals has the trials of latecomers that a taker has yet to run.
type arrivals struct {
	// trying is held while they run, one at a time.
	trying sync.Mutex

	mu sync.Mutex
	// In waiting, Spare is how many migrations the giver lacked.
	waiting []trial
}

// serveLatecomers has all the migrations tried before any App.Check, which may be slow.
func (svc *Service) serveLatecomers(w http.ResponseWriter, r *http.Request) {
	var sent latecomers
	err := gob.NewDecoder(r.Body).Decode(&sent)
	if err == nil {
		err = svc.mustBe(sent.To)
	}
	if err != nil {
		rpc.Fail(w, err)
		return
	}
	for name, span := range sent.Uploaded {
		images, err := svc.kernel.Engine.Images(r.Context(), span, func(cell cellops.Info) bool { return cell.Name == name && !kernel.IsEmpty(cell) })
		if err != nil {
			slog.Warn("a file that came during a handoff was not rehearsed", "range", span, "error", err)
		}
		sent.Images = append(sent.Images, images...)
	}
	var migrations, checks []trial
	for _, image := range sent.Images {
		migrations = append(migrations, trial{Image: image, Unchecked: true})
		if added := len(svc.kernel.App.Migrations) - sent.Migrations; added > 0 && svc.kernel.App.Has(app.OnCheck) {
			checks = append(checks, trial{Image: image, Spare: added})
		}
	}
	a := &svc.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting = slices.Concat(migrations, a.waiting, checks)
	go func() {
		a.trying.Lock()
		defer a.trying.Unlock()
		for t, ok := a.take(); ok; t, ok = a.take() {
			began, waited := time.Now(), svc.kernel.Scheduler.Gate.Waited()
			svc.tryLatecomer(t)
			// The node serves by now. Without a rest, Go would run trials for 10 ms each time that a request had to wait for anything.
			time.Sleep(restAfter(time.Since(began), svc.kernel.Scheduler.Gate.Waited()-waited, firstRest))
		}
	}()
}

func (a *arrivals) take() (t trial, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.waiting) == 0 {
		return t, false
	}
	t, a.waiting[0] = a.waiting[0], trial{}
	a.waiting = a.waiting[1:]
	return t, true
}

func (a *arrivals) forget(purged func(cell string) bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting = slices.DeleteFunc(a.waiting, func(t trial) bool { return purged(t.Image.Info.Name) })
}

// migrateLive reports whether a cell has committed the node's migrations. It waits for a request that is applying them.
func (svc *Service) migrateLive(cell string) bool {
	k := svc.kernel
	ctx, cancel := context.WithTimeout(k.Context(), k.HandlerTime())
	defer cancel()
	for {
		err := k.Migrate(ctx, cell)
		busy := errors.Is(err, sched.ErrOverloaded) || errors.Is(err, sched.ErrCellBusy) || errors.Is(err, sched.ErrExpired)
		if !busy || clock.Sleep(ctx, clock.System(), retryRange) != nil {
			return err == nil
		}
	}
}

// tryLatecomer blames the release for a failure of App.Check only if the cell does not fail in the same way without the new migrations.
func (svc *Service) tryLatecomer(before trial) {
	k, after := svc.kernel, before
	after.Spare = 0
	// A backfill of a large copy, beside that of the cell itself, would take the node's memory twice.
	if cell := before.Image.Info; cell.Bytes > copyBytes && svc.migrateLive(cell.Name) && before.Unchecked {
		return
	}
	var found result
	for range confirmations {
		switch found = svc.perform(k.Context(), k.Engine, after); found.Fault {
		case control.FaultMigration, control.FaultSize:
			number := strconv.Itoa(cmp.Or(found.Migration, len(k.App.Migrations)))
			k.Tell(after.Image.Info.Name, evidence.Call{Work: evidence.Migrations, Route: number, Ending: evidence.Failure, Line: found.Cause})
			return
		case control.FaultCheck:
			if earlier := svc.perform(k.Context(), k.Engine, before); earlier.Void || earlier.Cause == found.Cause {
				return
			}
		default:
			return
		}
	}
	k.Tell(after.Image.Info.Name, evidence.Call{Work: evidence.Invariants, Route: "the migrations", Ending: evidence.Failure, Line: found.Cause})
}
