package owner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/history"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// pageBytes is how much of a part one request reads. A restore goes through a range's cells in order, so it needs the rest soon.
	pageBytes     = 256 << 10
	parallelParts = 64
	// What was read of history is kept until none has been for this long.
	volumesLinger = time.Minute
	loadPatience  = time.Minute
)

// volumes reads and saves the objects of history.
type volumes struct {
	*life
	catalogs memo[lease.Archive, history.Catalog]
	parts    memo[lease.Archive, history.Part]
	pages    memo[page, []byte]
	lastRead atomic.Int64 // on the clock
}

type page struct {
	part   lease.Archive
	number int64
}

func newVolumes(l *life) *volumes {
	v := &volumes{life: l}
	v.catalogs.budget, v.parts.budget, v.pages.budget = l.CacheBytes/256, l.CacheBytes/16, max(l.CacheBytes/16, 2*pageBytes)
	return v
}

// forget drops all that was read. An erasure may have rewritten any part.
func (v *volumes) forget() {
	v.catalogs.clear()
	v.parts.clear()
	v.pages.clear()
}

func (v *volumes) tidy() {
	if v.clock.Now() > time.Duration(v.lastRead.Load())+volumesLinger {
		v.forget()
	}
}

func (v *volumes) get(ctx context.Context, name lease.Archive, offset, length int64) ([]byte, error) {
	data, err := readObject(ctx, v.Store, name.Key(), offset, length)
	if errors.Is(err, bucket.ErrNotFound) {
		err = fmt.Errorf("%w: %s is missing: %w", record.ErrDamaged, name.Key(), err)
	}
	return data, err
}

// readObject is Bucket.Open with retries. A body that ends cleanly but early is a short object. A broken one is an error.
func readObject(ctx context.Context, s record.Store, key string, offset, length int64) ([]byte, error) {
	return bucket.Retry(ctx, s.Clock, func(ctx context.Context) ([]byte, error) {
		body, err := s.Bucket.Open(ctx, key, offset, length)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		return io.ReadAll(body)
	})
}

// shared is get for whichever callers come to wait for it.
func (v *volumes) shared(name lease.Archive, offset, length int64) ([]byte, error) {
	ctx, cancel := clock.WithTimeout(v.ctx, v.clock, loadPatience)
	defer cancel()
	return v.get(ctx, name, offset, length)
}

// catalog returns the volumes of h. A stand-in is replaced with those that it stands for, if their catalog has been put back.
func (v *volumes) catalog(ctx context.Context, h lease.History) (all history.Catalog, _ error) {
	stored, err := v.storedCatalog(ctx, h)
	for _, volume := range stored {
		if !volume.IsStandIn() {
			all = append(all, volume)
			continue
		}
		switch earlier, err := v.catalog(ctx, lease.History{Catalog: volume.Parts[0]}); {
		case errors.Is(v.damage.note(ctx, err), record.ErrDamaged):
			all = append(all, volume)
		case err != nil:
			return nil, err
		default:
			all = append(all, earlier...)
		}
	}
	return all, err
}

func (v *volumes) storedCatalog(ctx context.Context, h lease.History) (history.Catalog, error) {
	if h.Catalog == (lease.Archive{}) {
		return nil, nil
	}
	v.lastRead.Store(int64(v.clock.Now()))
	return v.catalogs.get(ctx, h.Catalog, func() (history.Catalog, int64, error) {
		data, err := v.shared(h.Catalog, 0, -1)
		if err != nil {
			return nil, 0, err
		}
		catalog, err := history.DecodeCatalog(h.Catalog, data)
		return catalog, 4 * int64(len(data)), err
	})
}

func (v *volumes) reader(ctx context.Context) history.Read {
	return func(part lease.Archive, offset, length int64) (data []byte, _ error) {
		v.lastRead.Store(int64(v.clock.Now()))
		for at, end := offset, offset+length; at < end; at += pageBytes - at%pageBytes {
			number := at / pageBytes
			held, err := v.pages.get(ctx, page{part, number}, func() ([]byte, int64, error) {
				held, err := v.shared(part, number*pageBytes, pageBytes)
				return held, int64(cap(held)), err
			})
			if err != nil {
				return nil, err
			}
			size := int64(len(held))
			if data = append(data, held[min(at%pageBytes, size):min(end-number*pageBytes, size)]...); size < pageBytes {
				break
			}
		}
		return data, nil
	}
}

func (v *volumes) part(ctx context.Context, name lease.Archive) (history.Part, error) {
	if name.IsCatalog {
		return history.Part{}, fmt.Errorf("%w: %s is missing or corrupt", record.ErrDamaged, name.Key())
	}
	return v.parts.get(ctx, name, func() (history.Part, int64, error) {
		part, err := history.OpenPart(name, v.reader(v.ctx))
		return part, 2*part.Bytes + 160*int64(len(part.Chapters)), err
	})
}

// open returns the parts of each volume.
func (v *volumes) open(ctx context.Context, c history.Catalog) ([][]history.Part, error) {
	opened := make([][]history.Part, len(c))
	var group errgroup.Group
	group.SetLimit(parallelParts)
	for i, volume := range c {
		opened[i] = make([]history.Part, len(volume.Parts))
		for j, name := range volume.Parts {
			group.Go(func() (err error) {
				opened[i][j], err = v.part(ctx, name)
				return err
			})
		}
	}
	return opened, group.Wait()
}

// list returns the objects that were written for a range.
func (v *volumes) list(ctx context.Context, r keyspace.Range) (stored []lease.Archive, _ error) {
	listed, err := v.Store.List(ctx, lease.ArchivePrefix(r), "")
	for _, info := range listed {
		if a, ok := lease.ParseArchive(info.Key); ok {
			stored = append(stored, a)
		}
	}
	return stored, err
}

// create never overwrites, so an attempt that lands late cannot undo an erasure.
func (v *volumes) create(ctx context.Context, name lease.Archive, data []byte) error {
	// Safeguard: parts that are only created.
	if err := v.put(ctx, name, data, bucket.Condition{IfAbsent: true}); !errors.Is(err, bucket.ErrPrecondition) {
		return err
	}
	return nil
}

func (v *volumes) put(ctx context.Context, name lease.Archive, data []byte, when bucket.Condition) error {
	_, err := bucket.RetryTransfer(ctx, v.clock, int64(len(data)), func(ctx context.Context) (string, error) {
		return v.Store.Bucket.Put(ctx, name.Key(), data, when)
	})
	return err
}
