package cellmove

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

// A node of protocol 6 cannot open a fenced cell, so it serves nothing from one. But it takes that for damage, which an import
// may overwrite. So a fleet has a sign in its store from before its first fence, by which the leader refuses such a node imports.
const signKey = "fenced"

// PutSign is safe to repeat.
func PutSign(ctx context.Context, fleet record.Store) error {
	_, err := record.Swap(ctx, fleet, signKey, record.Record[bool]{}, true)
	if errors.Is(err, record.ErrConflict) {
		return nil
	}
	return err
}

// HasSign reports whether a fleet may have a fenced cell.
func HasSign(ctx context.Context, fleet record.Store) (bool, error) {
	_, err := fleet.Get(ctx, signKey)
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
