package cellmove

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A cell has a sign in its fleet's store from before its first fence. It is never deleted, since a deletion could land late.
const signPrefix = "fenced/"

func signKey(cell cellops.CellID) string { return fmt.Sprintf("%s%x", signPrefix, cell.Check) }

// UnmarshalJSON also reads a sign of version 0.6.0, which is only true.
func (s *Sign) UnmarshalJSON(text []byte) error {
	type fields Sign
	if s.Unknown = string(text) == "true"; s.Unknown {
		return nil
	}
	return json.Unmarshal(text, (*fields)(s))
}

// StoredSign is one revision of a cell's sign. Its Revision is zero if the cell has none.
type StoredSign = record.Record[Sign]

// ReadSign returns a damaged one as Unknown, in a revision that SwapSign can replace.
func ReadSign(ctx context.Context, fleet record.Store, cell string) (StoredSign, error) {
	return readSign(ctx, fleet, signKey(cellops.IDOf(cell)))
}

func readSign(ctx context.Context, fleet record.Store, key string) (StoredSign, error) {
	object, err := fleet.Get(ctx, key)
	if errors.Is(err, bucket.ErrNotFound) {
		return StoredSign{}, nil
	} else if err != nil {
		return StoredSign{}, err
	}
	stored, err := record.Decode[Sign](key, object)
	if err != nil {
		return StoredSign{Value: Sign{Unknown: true}, Revision: 1, ETag: object.ETag}, nil //nolint:nilerr // Unknown stands for the damage.
	}
	return stored, nil
}

// SwapSign fails with record.ErrConflict unless the sign is still old, which must have been read before the cell was.
// It writes even a sign that is unchanged, so that no swap which rests on an earlier sight of the cell can land afterwards.
func SwapSign(ctx context.Context, fleet record.Store, cell string, old StoredSign, next Sign) error {
	if next.ID, next.Cell = cellops.IDOf(cell), ""; next.Fence.Phase != "" && (next.Next == nil || next.Next.Fence.Phase != "") {
		next.Cell = cell
	}
	_, err := record.Swap(ctx, fleet, signKey(next.ID), old, next)
	return err
}

// GiveUpArrival is for a cell that damage has left no trace of, not even its name.
func GiveUpArrival(ctx context.Context, fleet record.Store, sign StoredSign) (err error) {
	for sign.Value.Arrived != "" || sign.Value.Untold || sign.Value.Next != nil {
		next, _ := sign.Value.Repaired(Remains{}, Remains{})
		if sign, err = record.Swap(ctx, fleet, signKey(next.ID), sign, next); !errors.Is(err, record.ErrConflict) {
			return err
		}
	}
	return nil
}

// HasSign reports whether a cell may have been in a move.
func HasSign(ctx context.Context, fleet record.Store, cell string) (bool, error) {
	_, err := fleet.Get(ctx, signKey(cellops.IDOf(cell)))
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// Signs has all those of a fleet.
type Signs map[string]bool

// ReadSigns must not be given the store of a preview, which may have anything.
func ReadSigns(ctx context.Context, fleet record.Store) (Signs, error) {
	signs := Signs{}
	return signs, fleet.Walk(ctx, signPrefix, "", func(info bucket.Info) error {
		signs[info.Key] = true
		return nil
	})
}

// Has is HasSign.
func (s Signs) Has(cell cellops.CellID) bool { return len(s) > 0 && s[signKey(cell)] }

// In reads every sign, and returns those of a range's cells, but for the Unknown ones.
func (s Signs) In(ctx context.Context, fleet record.Store, span keyspace.Range) (found []StoredSign, _ error) {
	const parallel = 64
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(parallel)
	for key := range s {
		reads.Go(func() error {
			stored, err := readSign(ctx, fleet, key)
			mu.Lock()
			defer mu.Unlock()
			if stored.Revision > 0 && !stored.Value.Unknown && span.Contains(stored.Value.ID.Hash) {
				found = append(found, stored)
			}
			return err
		})
	}
	err := reads.Wait()
	return found, err
}
