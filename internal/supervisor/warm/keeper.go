package warm

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Config is a keeper's world.
type Config struct {
	Disk Disk
	// Bucket is the whole of the cluster's store.
	Bucket bucket.Bucket
	Clock  clock.Clock
	Log    *slog.Logger
}

// Keeper keeps the warm copies of one host.
type Keeper struct {
	config  Config
	ordered clock.Bell
	fetched atomic.Int64

	// mu guards all below. No I/O is done under it.
	mu      sync.Mutex
	fleets  map[string]*fleetCopies
	deleted map[string]bool
	// current is the one refresh that is under way, or nil.
	current *refresh
	// paidUntil is when the reads so far will have been paid for.
	paidUntil time.Duration
}

// NewKeeper returns a keeper that knows of the files that an earlier one has left. It fetches nothing until it is Run.
func NewKeeper(config Config) *Keeper {
	k := &Keeper{config: config, ordered: clock.NewBell(), fleets: map[string]*fleetCopies{}, deleted: map[string]bool{}}
	ids, _ := config.Disk.Fleets() // What cannot be listed is of no use as a cache, and an erasure lists it again.
	for _, id := range ids {
		onDisk, _ := config.Disk.List(id)
		k.fleets[id] = found(onDisk, config.Clock.Now())
	}
	return k
}

// Fetched counts the bytes of packs that it has read from the store.
func (k *Keeper) Fetched() int64 { return k.fetched.Load() }

func (k *Keeper) locked(do func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	do()
}

// held is the size of all copies. The caller has mu.
func (k *Keeper) held() (bytes int64) {
	for _, f := range k.fleets {
		bytes += f.onDisk.bytes()
	}
	return bytes
}

// Space describes the copies of all fleets.
func (k *Keeper) Space() host.CopySpace {
	free := k.config.Disk.Free()
	k.mu.Lock()
	defer k.mu.Unlock()
	held := k.held()
	fillTo, _ := limits(held, free)
	return host.CopySpace{Free: max(fillTo-held, 0), Fleets: slices.Sorted(maps.Keys(k.fleets))}
}

func refusal(status int, format string, args ...any) error {
	return &rpc.Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

// checkID refuses what would name anything but a directory of the disk.
func checkID(fleetID string) error {
	if !filepath.IsLocal(fleetID) || filepath.Base(fleetID) != fleetID || fleetID == "." {
		return refusal(http.StatusBadRequest, "%q is not a fleet's ID", fleetID)
	}
	return nil
}

// Keep is host.Host's KeepCopies.
func (k *Keeper) Keep(o host.CopyOrder) (host.Copies, error) {
	if err := checkID(o.FleetID); err != nil {
		return host.Copies{}, err
	}
	if i := slices.IndexFunc(o.Ranges, func(want host.WantedCopy) bool { return !want.Range.Valid() }); i >= 0 {
		return host.Copies{}, refusal(http.StatusBadRequest, "%s is not a range", o.Ranges[i].Range)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	// Safeguard: no warm copies of a deleted fleet.
	if k.deleted[o.FleetID] {
		return host.Copies{}, refusal(http.StatusGone, "the fleet has been deleted")
	}
	f, answer := k.fleets[o.FleetID], host.Copies{Dir: k.config.Disk.Path(o.FleetID)}
	if f == nil {
		f = &fleetCopies{onDisk: files{}}
	}
	if !o.Look {
		f.obey(o, k.config.Clock.Now())
		k.fleets[o.FleetID] = f
		if r := k.current; r != nil && r.fleetID == o.FleetID && (o.BytesPerSecond <= 0 || !r.suits(f.ranges[r.span])) {
			r.cancel(errCalledOff)
		}
		k.ordered.Ring()
	}
	for _, span := range f.sortedRanges() {
		answer.Ranges = append(answer.Ranges, f.describe(span))
	}
	return answer, nil
}

// Erase deletes a fleet's files that may have one of some cells, or all if none is named. No lease may name a pack with those cells any more.
func (k *Keeper) Erase(ctx context.Context, fleetID string, cells []string) error {
	if err := checkID(fleetID); err != nil {
		return err
	}
	erased := make(erasure, len(cells))
	for i, cell := range cells {
		erased[i] = keyspace.HashOf(cell)
	}
	// Safeguard: a purge that ends the download of a warm copy.
	if err := k.interrupt(ctx, fleetID, erased); err != nil {
		return err
	}
	onDisk, err := k.config.Disk.List(fleetID)
	return errors.Join(err, k.remove(fleetID, erased.concerns(onDisk)))
}

// interrupt returns once no refresh that began before the call can write a file that an erasure concerns.
func (k *Keeper) interrupt(ctx context.Context, fleetID string, erased erasure) error {
	var r *refresh
	k.locked(func() {
		if k.current != nil && k.current.fleetID == fleetID && k.current.mayFetch(erased) {
			r = k.current
		}
	})
	if r == nil {
		return nil
	}
	r.cancel(errCalledOff)
	select {
	case <-r.ended:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (k *Keeper) remove(fleetID string, names []string) error {
	err := k.config.Disk.Remove(fleetID, names)
	k.mu.Lock()
	defer k.mu.Unlock()
	if f := k.fleets[fleetID]; f != nil {
		for _, name := range names {
			delete(f.onDisk, name)
		}
	}
	return err
}

// EraseAll deletes the files of all fleets.
func (k *Keeper) EraseAll(ctx context.Context) error {
	ids, err := k.config.Disk.Fleets()
	for _, id := range slices.Compact(slices.Sorted(slices.Values(append(ids, k.Space().Fleets...)))) {
		err = errors.Join(err, k.Erase(ctx, id, nil))
	}
	return err
}

// Forget deletes the files of a deleted fleet, and refuses any later order for it.
func (k *Keeper) Forget(ctx context.Context, fleetID string) error {
	k.locked(func() {
		k.deleted[fleetID] = true
		if f := k.fleets[fleetID]; f != nil {
			clear(f.ranges)
		}
	})
	return k.Erase(ctx, fleetID, nil)
}
