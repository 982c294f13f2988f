// Package damage has the record of a range's missing or corrupt packs, and what a repair asks and answers.
//
// The record only tells later holders where to look. Each holder reads the packs itself, and believes only that.
// So a record that is stale costs a few reads, and one that is lost costs the warning until a cell is read again.
// It has a key of its own, since a node that knows nothing of it would drop it from a lease. It names no cell.
package damage

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Record lists a range's damaged packs, in the order of its lease.
type Record []Pack

// Pack is one that the store has lost or corrupted.
type Pack struct {
	lease.Pack
	Cause string `json:"cause"`
	// Met is when any holder first found that, by the cluster's clock.
	Met time.Time `json:"met"`
}

const prefix = "damage/"

// Key is where the record of r is stored.
func Key(r keyspace.Range) string { return prefix + r.String() }

// Save makes one attempt. It deletes a record that lists nothing.
func Save(ctx context.Context, s record.Store, r keyspace.Range, packs Record) error {
	if len(packs) == 0 {
		return s.Bucket.Delete(ctx, Key(r))
	}
	data, err := record.Encode(1, packs)
	if err == nil {
		_, err = s.Bucket.Put(ctx, Key(r), data, bucket.Condition{})
	}
	return err
}

// Read returns the records of the ranges that are wanted. A sound fleet has none, so it costs one listing.
// A record that is damaged itself lists nothing.
func Read(ctx context.Context, s record.Store, wanted func(keyspace.Range) bool) (map[keyspace.Range]Record, error) {
	listed, err := s.List(ctx, prefix, "")
	if err != nil {
		return nil, err
	}
	records := map[keyspace.Range]Record{}
	for _, object := range listed {
		number, _ := strconv.ParseUint(strings.TrimPrefix(object.Key, prefix), 16, 64) // Zero is no range.
		r := keyspace.Range(number)
		if !r.Valid() || !wanted(r) {
			continue
		}
		switch stored, err := record.Read[Record](ctx, s, Key(r)); {
		case err == nil, errors.Is(err, record.ErrDamaged):
			records[r] = stored.Value
		case !errors.Is(err, bucket.ErrNotFound):
			return nil, err
		}
	}
	return records, nil
}
