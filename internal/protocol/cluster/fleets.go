package cluster

import (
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
		err = fmt.Errorf("%w: %s is missing. %s", record.ErrDamaged, FleetsPrefix+name, LostFleetAdvice(name))
	}
	return found, err
}

// LostFleetAdvice tells an operator what to do about a record that is lost.
func LostFleetAdvice(name string) string {
	return fmt.Sprintf("Put it back from its copy, %s; or, to delete that fleet and all its data, copy %s over it", CopiesPrefix+name, NamesPrefix+name)
}
