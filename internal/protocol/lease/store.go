package lease

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Record is a stored revision of a lease, or what wills have made of one.
type Record = record.Record[Lease]

// Key is where the lease of r is stored, within its fleet's prefix.
func Key(r keyspace.Range) string { return prefix + r.String() }

const (
	prefix           = "leases/"
	parallelRequests = 256
)

// Provision creates the unheld, empty leases of a new fleet. It is safe to repeat
// until the fleet first serves, and must not be called afterwards: a missing
// lease then means lost data.
func Provision(ctx context.Context, s record.Store, depth int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRequests)
	for _, r := range keyspace.Level(depth) {
		group.Go(func() error {
			_, err := create(ctx, s, Lease{Range: r})
			return err
		})
	}
	return group.Wait()
}

func create(ctx context.Context, s record.Store, l Lease) (Record, error) {
	created, err := record.Swap(ctx, s, Key(l.Range), Record{}, l)
	if errors.Is(err, record.ErrConflict) {
		err = nil
	}
	return created, err
}

// Swap is record.Swap for a lease. Any reader may finish a split, even before the holder has learnt that the swap
// which began it has landed. That is no conflict, since only the holder splits a lease: Swap then returns the finished one.
func Swap(ctx context.Context, s record.Store, old Record, next Lease) (Record, error) {
	next.Wills = 0
	current, err := record.Swap(ctx, s, Key(next.Range), old, next)
	// Safeguard: a split that another has finished is no conflict.
	if next.Split && current.Value.Split && current.Value.Epoch == next.Epoch && errors.Is(err, record.ErrConflict) {
		return current, nil
	}
	return current, err
}

// Read returns the lease of r, with its holders' wills applied. It must exist: a missing one is record.ErrDamaged.
func Read(ctx context.Context, s record.Store, r keyspace.Range) (Record, error) {
	return NewReader(s).Read(ctx, r)
}

// Read is the function of that name.
func (r *Reader) Read(ctx context.Context, span keyspace.Range) (Record, error) {
	found, err := ReadStored(ctx, r.store, span)
	if err != nil {
		return found, err
	}
	return r.resolve(ctx, found)
}

// ReadStored is Read for a caller that needs only the packs, the history or the revision. The holder may have made a will since.
func ReadStored(ctx context.Context, s record.Store, r keyspace.Range) (Record, error) {
	found, err := record.Read[Lease](ctx, s, Key(r))
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return found, fmt.Errorf("%w: %w", record.ErrDamaged, err)
	case err == nil && (found.Value.Range != r || found.Value.Split && r.Depth() >= keyspace.MaxDepth):
		return Record{}, fmt.Errorf("%w: %s is not a lease of that range", record.ErrDamaged, Key(r))
	}
	return found, err
}

// Find returns the lease that covers h, following splits down from r. It writes
// nothing, so in the middle of a split it may return the split lease itself,
// whose holder is also its halves'.
func Find(ctx context.Context, s record.Store, r keyspace.Range, h keyspace.Hash) (Record, error) {
	found, err := Read(ctx, s, r)
	for err == nil && found.Value.Split {
		parent := found
		found, err = Read(ctx, s, keyspace.At(h, parent.Value.Range.Depth()+1))
		if errors.Is(err, bucket.ErrNotFound) && !parent.Value.HalvesMade {
			return parent, nil
		}
	}
	return found, err
}

// All returns the leases that together cover the key space, and finishes any split that it meets.
func All(ctx context.Context, s record.Store) ([]Record, error) {
	return AllThrough(ctx, s, func(_ context.Context, read func() error) error { return read() })
}

// AllThrough is All that gives each range's reading to pass, which may make it wait.
func AllThrough(ctx context.Context, s record.Store, pass func(ctx context.Context, read func() error) error) ([]Record, error) {
	listed, err := s.List(ctx, prefix, "")
	if err != nil {
		return nil, err
	}
	first := keyspace.Range(math.MaxUint64)
	for _, info := range listed {
		if r, err := strconv.ParseUint(strings.TrimPrefix(info.Key, prefix), 16, 64); err == nil && r > 0 {
			first = min(first, keyspace.Range(r))
		}
	}
	// The largest ranges are those that the fleet began with, and it began with a whole level.
	if !first.Valid() || 1<<first.Depth() > len(listed) {
		return nil, fmt.Errorf("%w: some of the fleet's leases are missing", record.ErrDamaged)
	}
	level := keyspace.Level(first.Depth())
	leaves, reader := make([][]Record, len(level)), NewReader(s)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRequests)
	for i, r := range level {
		group.Go(func() error {
			return pass(ctx, func() (err error) {
				leaves[i], err = reader.Leaves(ctx, r)
				return err
			})
		})
	}
	err = group.Wait()
	return slices.Concat(leaves...), err
}

// Leaves returns the leases that together cover r, and finishes any split that it meets.
func Leaves(ctx context.Context, s record.Store, r keyspace.Range) ([]Record, error) {
	return NewReader(s).Leaves(ctx, r)
}

// Leaves is the function of that name.
func (r *Reader) Leaves(ctx context.Context, span keyspace.Range) ([]Record, error) {
	found, err := ReadStored(ctx, r.store, span)
	if err != nil {
		return nil, err
	}
	return r.leavesOf(ctx, found)
}

func (r *Reader) leavesOf(ctx context.Context, found Record) ([]Record, error) {
	if !found.Value.Split {
		leaf, err := r.resolve(ctx, found)
		if err != nil {
			return nil, err
		}
		return []Record{leaf}, nil
	}
	halves, err := FinishSplit(ctx, r.store, found)
	if err != nil {
		return nil, err
	}
	var leaves []Record
	for _, half := range halves {
		below, err := r.leavesOf(ctx, half)
		if err != nil {
			return nil, err
		}
		leaves = append(leaves, below...)
	}
	return leaves, nil
}

// FinishSplit returns the stored leases of the halves of a split lease. It makes them, unless that has been done.
func FinishSplit(ctx context.Context, s record.Store, parent Record) ([2]Record, error) {
	var halves [2]Record
	var group errgroup.Group
	for i, half := range parent.Value.Range.Halves() {
		group.Go(func() (err error) {
			if parent.Value.HalvesMade {
				halves[i], err = ReadStored(ctx, s, half)
			} else {
				halves[i], err = create(ctx, s, parent.Value.Half(half))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil || parent.Value.HalvesMade {
		return halves, err
	}
	finished := parent.Value
	finished.HalvesMade = true
	// Whoever else swaps a split lease writes the same bytes, so there is no conflict.
	_, err := Swap(ctx, s, parent, finished)
	return halves, err
}
