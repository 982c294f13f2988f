package cellmove

import (
	"context"
	"errors"
	"fmt"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// A node of protocol 6 cannot open a fenced cell, so it serves nothing from one. But it takes that for damage, which an operator may overwrite.
// Nor does it know when a cell arrived. So a cell has a sign in its fleet's store from before its first fence, by which the leader refuses that.
const signPrefix = "fenced/"

func signKey(cell cellops.CellID) string { return fmt.Sprintf("%s%x", signPrefix, cell.Check) }

// PutSign is safe to repeat.
func PutSign(ctx context.Context, fleet record.Store, cell string) error {
	_, err := record.Swap(ctx, fleet, signKey(cellops.IDOf(cell)), record.Record[bool]{}, true)
	if errors.Is(err, record.ErrConflict) {
		return nil
	}
	return err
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
