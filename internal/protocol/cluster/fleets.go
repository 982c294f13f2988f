package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

// ReadFleet returns the record of a fleet's name. That is bucket.ErrNotFound if the name has had none, and record.ErrDamaged if it is lost.
func ReadFleet[T any](ctx context.Context, s record.Store, name string) (record.Record[T], error) {
	found, err := record.Read[T](ctx, s, FleetsPrefix+name)
	if !errors.Is(err, bucket.ErrNotFound) {
		return found, err
	}
	if _, err := s.Get(ctx, NamesPrefix+name); err != nil {
		return found, err
	}
	// The fleet may have been made since the first read. Its name is marked only after that.
	if found, err = record.Read[T](ctx, s, FleetsPrefix+name); errors.Is(err, bucket.ErrNotFound) {
		err = fmt.Errorf("%w: %s is missing. %s", record.ErrDamaged, FleetsPrefix+name, advice(name))
	}
	return found, err
}

// ReadNewestFleet is ReadFleet to which a record that has been put back from an older copy is damaged too.
func ReadNewestFleet[T any](ctx context.Context, s record.Store, name string) (record.Record[T], error) {
	marked := make(chan uint64, 1)
	go func() {
		mark, _ := record.Read[struct{}](ctx, s, NamesPrefix+name) // One that cannot be read shows nothing.
		marked <- mark.Revision
	}()
	found, err := ReadFleet[T](ctx, s, name)
	reached := <-marked
	if err == nil && found.Revision < reached {
		found, err = ReadFleet[T](ctx, s, name) // It may have changed between the two reads.
	}
	if err == nil && found.Revision < reached {
		return record.Record[T]{}, fmt.Errorf("%w: %s is an older copy: it has revision %d, and had reached %d. %s",
			record.ErrDamaged, FleetsPrefix+name, found.Revision, reached, advice(name))
	}
	return found, cmp.Or(err, context.Cause(ctx))
}

func advice(name string) string {
	return fmt.Sprintf("Put it back from its newest copy; or, to delete that fleet and all its data, copy %s over it", NamesPrefix+name)
}
