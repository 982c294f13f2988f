package warm

import (
	"context"
	"errors"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// round is the longest between two looks at the disk, and how long one fleet fetches before the next has its turn.
	round = 5 * time.Second
	// A request costs the store about as much as requestBytes do, and is paid for like them.
	requestBytes = 32 << 10
	chunkBytes   = 256 << 10
	// So many requests for one range are under way at once: for whole packs, and for the short runs of a working set.
	parallelPacks, parallelRuns = 4, 32
	// patience is how long the store may send nothing.
	patience = 10 * time.Second
)

var (
	errCalledOff = errors.New("the copy has been called off")
	errStalled   = errors.New("the store has stopped sending")
	errNoRoom    = errors.New("the disk has no room for the copy")
	errSplit     = errors.New("the range has been split")
	errExpired   = errors.New("the copy has expired")
)

// refresh is the work of bringing one range's copy up to date.
type refresh struct {
	fleetID string
	span    keyspace.Range
	store   record.Store
	cancel  context.CancelCauseFunc
	ended   chan struct{}
	// workingSet is the range's as the refresh began.
	workingSet uint64
	// named has the packs of the lease, and is nil until that has been read. The keeper's mu guards it.
	named files
}

// mayFetch reports whether the refresh may write a file that an erasure concerns. A lease that is being read may be from before that.
func (r *refresh) mayFetch(erased erasure) bool {
	// Safeguard: a purge that overtakes the read of a lease.
	return r.named == nil || len(erased.concerns(r.named)) > 0
}

// suits reports whether the refresh is still of use to a copy, which is nil if it is no longer wanted.
func (r *refresh) suits(c *rangeCopy) bool {
	return c != nil && (r.workingSet != 0 || c.workingSet == 0)
}

// Run fetches and deletes until ctx ends. It works on one range at a time.
func (k *Keeper) Run(ctx context.Context) {
	for ctx.Err() == nil {
		var worked bool
		for _, id := range k.Space().Fleets {
			k.tidy(id)
			worked = k.refreshDue(ctx, id) || worked
		}
		if !worked {
			_ = clock.Wait(ctx, k.config.Clock, round, k.ordered) // The loop's condition sees the error.
		}
	}
}

// tidyUntil looks at all fleets' files in each round, until a channel is closed.
func (k *Keeper) tidyUntil(done <-chan struct{}) {
	for {
		_ = clock.Wait(context.Background(), k.config.Clock, round, done) // That context never ends.
		select {
		case <-done:
			return
		default:
		}
		for _, id := range k.Space().Fleets {
			k.tidy(id)
		}
	}
}

// tidy looks at a fleet's files, and deletes those that are not needed or do not fit. It ends a refresh that would add more of those.
func (k *Keeper) tidy(fleetID string) {
	onDisk, err := k.config.Disk.List(fleetID)
	free := k.config.Disk.Free()
	var surplus []string
	k.locked(func() {
		f := k.fleets[fleetID]
		if f == nil {
			return
		}
		f.onDisk = onDisk
		f.expire(k.config.Clock.Now())
		_, evictAbove := limits(k.held(), free)
		// Safeguard: warm copies that give way on a full disk.
		excess := k.held() - evictAbove
		surplus = f.surplus(excess)
		switch r := k.current; {
		case r == nil || r.fleetID != fleetID:
			if len(f.ranges) == 0 && len(onDisk) == 0 {
				delete(k.fleets, fleetID)
			}
		case excess > 0:
			r.cancel(errNoRoom)
		case f.ranges[r.span] == nil || r.named != nil && f.ranges[r.span].needed == nil:
			r.cancel(errExpired)
		default:
			// Safeguard: sparing a warm copy that is being written.
			surplus = slices.DeleteFunc(surplus, r.named.lists)
		}
	})
	if len(surplus) > 0 {
		err = errors.Join(err, k.remove(fleetID, surplus))
	}
	if err != nil {
		k.config.Log.Warn("cannot delete old warm copies", "err", err)
	}
}

// refreshDue works on a fleet's ranges for a round at most, and reports whether any was due.
func (k *Keeper) refreshDue(ctx context.Context, fleetID string) (worked bool) {
	var spans []keyspace.Range
	k.locked(func() {
		if f := k.fleets[fleetID]; f != nil {
			spans = f.neediestFirst()
		}
	})
	end := k.config.Clock.Now() + round
	for _, span := range spans {
		if ctx.Err() != nil || k.config.Clock.Now() >= end {
			break
		}
		worked = k.refreshIfDue(ctx, fleetID, span) || worked
	}
	return worked
}

func (k *Keeper) refreshIfDue(ctx context.Context, fleetID string, span keyspace.Range) bool {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &refresh{
		fleetID: fleetID, span: span, cancel: cancel, ended: make(chan struct{}),
		store: record.Store{Bucket: bucket.Within(k.config.Bucket, cluster.DataPrefix(fleetID)), Clock: k.config.Clock},
	}
	var c *rangeCopy
	k.locked(func() {
		if f := k.fleets[fleetID]; f.due(span, k.config.Clock.Now()) {
			c, k.current, r.workingSet = f.ranges[span], r, f.ranges[span].workingSet
		}
	})
	if c == nil {
		return false
	}
	defer close(r.ended)
	var err error
	fetched := make(chan struct{})
	go func() {
		defer close(fetched)
		err = k.refresh(ctx, r, c)
	}()
	// A large range can take hours at a low rate.
	// Safeguard: deleting warm copies during a download.
	k.tidyUntil(fetched)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.current = nil
	switch {
	case errors.Is(context.Cause(ctx), errCalledOff):
	case err != nil, c.revision < c.wanted:
		c.failures++
		c.retryAt = k.config.Clock.Now() + retry.After(c.failures)
		k.config.Log.Debug("a warm copy is not up to date", "range", span, "err", err)
	default:
		c.failures = 0
	}
	return true
}

// refresh reads a range's lease, and fetches what is missing of its packs.
func (k *Keeper) refresh(ctx context.Context, r *refresh, c *rangeCopy) error {
	var current lease.Record
	err := k.paced(ctx, r, requestBytes, func() (err error) {
		current, err = lease.ReadStored(ctx, r.store, r.span)
		return err
	})
	if err != nil {
		return err
	}
	if current.Value.Split { // Its halves are about to be ordered, and begin with its files.
		return errSplit
	}
	wanted, err := k.wantedPages(ctx, r)
	if err != nil {
		return err
	}
	var missing int64
	k.locked(func() {
		r.named = filesOf(current.Value.Packs)
		c.needed, c.revision, c.confirmed = r.named, current.Revision, k.config.Clock.Now()
		for _, p := range current.Value.Packs {
			onDisk := k.fleets[r.fleetID].onDisk
			missing += wanted(p).Bytes(p.Size) - onDisk[p.FileName()].Bytes
			c.unfinished = c.unfinished || !onDisk.has(p.FileName(), p.Size)
		}
	})
	if missing > k.Space().Free {
		return errNoRoom
	}
	if err := k.fetchPacks(ctx, r, current.Value.Packs, wanted); err != nil {
		return err
	}
	k.locked(func() {
		c.unfinished, c.fetchedSet = false, r.workingSet
		for _, p := range current.Value.Packs {
			k.fleets[r.fleetID].onDisk[p.FileName()] = File{p.Size, wanted(p).Bytes(p.Size)}
		}
	})
	return nil
}

// paced pays for so many bytes, and then reads them.
func (k *Keeper) paced(ctx context.Context, r *refresh, bytes int64, read func() error) error {
	if err := k.pay(ctx, r, bytes); err != nil {
		return err
	}
	return k.patiently(r, read)
}

// patiently ends the refresh if a read takes too long.
func (k *Keeper) patiently(r *refresh, read func() error) error {
	defer k.config.Clock.AfterFunc(patience, func() { r.cancel(errStalled) })()
	return read()
}

const throttledRest = time.Second

// pay waits until the reads before this one have been paid for, at the fleet's rate.
func (k *Keeper) pay(ctx context.Context, r *refresh, bytes int64) error {
	var wait time.Duration
	k.locked(func() {
		now := k.config.Clock.Now()
		wait = max(k.paidUntil-now, 0)
		// At a rate of zero, the refresh has been called off.
		if rate := k.fleets[r.fleetID].bytesPerSecond; rate > 0 {
			// Safeguard: the pace of warm copies.
			k.paidUntil = now + wait + time.Duration(bytes)*time.Second/time.Duration(rate)
		}
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if r.store.Bucket.Gauge().Throttling() { // Users' requests need what the store has left.
		wait = max(wait, throttledRest)
	}
	return clock.Sleep(ctx, k.config.Clock, wait)
}
