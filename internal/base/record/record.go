// Package record keeps small values in the store and changes them only by compare-and-swap.
package record

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
)

// An object states the oldest format that describes it, so that every build which understands it may read it.

// Format is the newest that this build reads and writes.
const Format = 4

// WillFormat is that of a node's record that has a will or a loan, of a batch whose mark comes before a will, and of the record of a fleet with a front door.
const WillFormat = 4

// CommitFormat is that of an object that has commits: a batch, a tail, a pack or a volume.
const CommitFormat = 3

// SharedFormat is that of every other object, such as a record.
const SharedFormat = 2

// OldestFormat is the oldest that it reads.
const OldestFormat = 1

// CheckFormat fails for a format that this build does not read.
func CheckFormat(format int) error {
	if format < OldestFormat || format > Format {
		return fmt.Errorf("it has format %d, and this Sluice has format %d and reads none before %d", format, Format, OldestFormat)
	}
	return nil
}

var (
	// ErrConflict means that the record's counter has moved on. The swap will
	// never land from now on, but it may have landed and been overwritten.
	ErrConflict = errors.New("the record was changed by someone else")
	// ErrLost comes with ErrDamaged from a swap whose record has vanished, or gone back to an earlier revision.
	ErrLost = errors.New("the store has lost a revision")
	// ErrDamaged is bucket.ErrDamaged, which also covers records that do not verify.
	ErrDamaged = bucket.ErrDamaged
)

// Record is one revision of a value. The zero Record stands for an absent key.
type Record[T any] struct {
	Value T `json:"value"`
	// Revision rises with each swap, so that no two revisions share an ETag.
	Revision uint64 `json:"revision"`
	ETag     string `json:"etag"`
}

// Store reads and swaps records. Its operations retry until the outcome is known or their context ends.
type Store struct {
	Bucket bucket.Bucket
	Clock  clock.Clock
	// repeats, unless nil, has a place for each attempt at a record that follows one which hung.
	repeats *semaphore.Weighted
}

// mostRepeats keeps the queue of even a very slow store shorter than smallPatience.
const mostRepeats = 8

// InBulk returns s for a caller that reads or swaps many records at once. Once those have hung, only a few are tried again at a time.
// If all were, a store that has queued them for longer than smallPatience would never be heard again, and its queue would only grow.
func (s Store) InBulk() Store {
	s.repeats = semaphore.NewWeighted(mostRepeats)
	return s
}

// smallPatience is how long one attempt at a record may hang, however long an outage has lasted. Only a slow store stretches it.
const smallPatience = 5 * time.Second

func retrySmall[T any](ctx context.Context, s Store, attempt func(context.Context) (T, error)) (T, error) {
	hung := false
	return bucket.Retry(ctx, s.Clock, func(attemptCtx context.Context) (result T, err error) {
		if hung && s.repeats != nil {
			if s.repeats.Acquire(ctx, 1) != nil {
				return result, context.Cause(ctx)
			}
			defer s.repeats.Release(1)
			attemptCtx = ctx // Its time begins only now.
		}
		attemptCtx, cancel := bucket.WithPatience(attemptCtx, s.Clock, smallPatience)
		defer cancel()
		result, err = attempt(attemptCtx)
		hung = attemptCtx.Err() != nil
		return result, err
	})
}

func (s Store) getRecord(ctx context.Context, key string) (bucket.Object, error) {
	return retrySmall(ctx, s, func(ctx context.Context) (bucket.Object, error) { return s.Bucket.Get(ctx, key) })
}

// Latency is how long the store has lately taken over this process's small calls.
func (s Store) Latency() time.Duration { return s.Bucket.Gauge().Latency() }

// Get is Bucket.Get with retries.
func (s Store) Get(ctx context.Context, key string) (bucket.Object, error) {
	return bucket.Retry(ctx, s.Clock, func(ctx context.Context) (bucket.Object, error) {
		return s.Bucket.Get(ctx, key)
	})
}

// List is Bucket.List with retries.
func (s Store) List(ctx context.Context, prefix, after string) ([]bucket.Info, error) {
	return bucket.Retry(ctx, s.Clock, func(ctx context.Context) ([]bucket.Info, error) {
		return s.Bucket.List(ctx, prefix, after)
	})
}

// Delete is Bucket.Delete with retries.
func (s Store) Delete(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	_, err := bucket.Retry(ctx, s.Clock, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, s.Bucket.Delete(ctx, keys...)
	})
	return err
}

// DeleteAll deletes every key that has the prefix, however many more there are than one listing may hold.
func (s Store) DeleteAll(ctx context.Context, prefix string) error {
	for after := ""; ; {
		listed, listErr := s.List(ctx, prefix, after)
		keys := make([]string, len(listed))
		for i, info := range listed {
			keys[i], after = info.Key, info.Key
		}
		// One attempt, so that a key which the store will not delete is reported.
		if err := s.Bucket.Delete(ctx, keys...); err != nil {
			return err
		}
		if !errors.Is(listErr, bucket.ErrTooLarge) || len(keys) == 0 {
			return listErr
		}
	}
}

// Read returns the current revision, or bucket.ErrNotFound.
func Read[T any](ctx context.Context, s Store, key string) (Record[T], error) {
	object, err := s.getRecord(ctx, key)
	if err != nil {
		return Record[T]{}, fmt.Errorf("read %s: %w", key, err)
	}
	return Decode[T](key, object)
}

// Swap replaces old with next. With ErrConflict it returns the current revision.
// After any other error but ErrDamaged the swap may still land.
func Swap[T any](ctx context.Context, s Store, key string, old Record[T], next T) (Record[T], error) {
	// Safeguard: no swap without an ETag.
	if old.Revision > 0 && old.ETag == "" {
		return old, fmt.Errorf("swap %s: %w: it gave the record no ETag", key, bucket.ErrUnsound)
	}
	data, err := Encode(old.Revision+1, next)
	if err != nil {
		return old, err
	}
	etag, err := retrySmall(ctx, s, func(ctx context.Context) (string, error) {
		// Safeguard: compare-and-swap.
		return s.Bucket.Put(bucket.Urgent(ctx), key, data, bucket.Condition{IfAbsent: old.Revision == 0, IfMatch: old.ETag})
	})
	if err == nil {
		return Record[T]{next, old.Revision + 1, etag}, nil
	}
	var object bucket.Object
	if errors.Is(err, bucket.ErrPrecondition) {
		// An attempt whose reply was lost may be what the last one ran into.
		object, err = s.getRecord(ctx, key)
	}
	if errors.Is(err, bucket.ErrNotFound) {
		return old, fmt.Errorf("%w: %w: %s has vanished: %w", ErrDamaged, ErrLost, key, err)
	}
	if err != nil {
		return old, fmt.Errorf("swap %s: %w", key, err)
	}
	current, err := Decode[T](key, object)
	switch {
	case err != nil:
		return old, err
	case bytes.Equal(object.Data, data):
		return current, nil
	case current.Revision <= old.Revision:
		return old, fmt.Errorf("%w: %w: %s went back from revision %d to %d", ErrDamaged, ErrLost, key, old.Revision, current.Revision)
	}
	return current, ErrConflict
}

type envelope struct {
	Format   int             `json:"format"`
	Revision uint64          `json:"revision"`
	Checksum uint32          `json:"crc32"`
	Value    json.RawMessage `json:"value"`
}

func checksum(revision uint64, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(strconv.AppendUint(nil, revision, 10)), crc32.IEEETable, value)
}

// Encode returns what is stored for a revision. It has SharedFormat, unless the value has a method StoredFormat.
func Encode[T any](revision uint64, value T) ([]byte, error) {
	raw, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	format := SharedFormat
	if stated, ok := any(value).(interface{ StoredFormat() int }); ok {
		format = stated.StoredFormat()
	}
	return json.Marshal(envelope{format, revision, checksum(revision, raw), raw})
}

// Decode verifies and parses the object stored at key.
func Decode[T any](key string, object bucket.Object) (Record[T], error) {
	var e envelope
	var value T
	err := json.Unmarshal(object.Data, &e)
	switch {
	case err != nil:
	case CheckFormat(e.Format) != nil:
		err = CheckFormat(e.Format)
	case e.Checksum != checksum(e.Revision, e.Value):
		err = errors.New("wrong checksum")
	default:
		err = json.Unmarshal(e.Value, &value)
	}
	if err != nil {
		return Record[T]{}, fmt.Errorf("%w: %s: %w", ErrDamaged, key, err)
	}
	return Record[T]{value, e.Revision, object.ETag}, nil
}
