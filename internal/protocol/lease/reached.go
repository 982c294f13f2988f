package lease

import (
	"context"
	"errors"
	"fmt"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A node's record, and the notes of its takers, show a lease that names the node to be an older copy. An unheld lease names no node.
// So whoever takes such a range saves a note of the revision that its lease has reached, before it serves the range.

// ReachedKey is where that note is stored.
func ReachedKey(r keyspace.Range) string { return "reached/" + r.String() }

// NoteReached saves the revision of a lease that is in the store. A note that lands late says less, but is still true.
func NoteReached(ctx context.Context, s record.Store, stored Record) error {
	data, err := record.Encode(stored.Revision, struct{}{})
	if err != nil {
		return err
	}
	_, err = bucket.Retry(ctx, s.Clock, func(ctx context.Context) (string, error) {
		return s.Bucket.Put(ctx, ReachedKey(stored.Value.Range), data, bucket.Condition{})
	})
	return err
}

// Reached returns the revision that has been noted for the lease of r. That is zero if the note is missing or corrupt.
func Reached(ctx context.Context, s record.Store, r keyspace.Range) (uint64, error) {
	note, err := record.Read[struct{}](ctx, s, ReachedKey(r))
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged) {
		return 0, nil
	}
	return note.Revision, err
}

// OlderCopy is the error for a lease of which the object at some key shows a later revision.
func OlderCopy(stored Record, evidence string) error {
	return fmt.Errorf("%w: %s is an older copy: it has revision %d, and %s knows a later one", record.ErrDamaged, Key(stored.Value.Range), stored.Revision, evidence)
}
