package record

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/base/bucket"
)

// Walk passes every key that has the prefix and sorts above after to visit, in order, however many more there are than
// one listing may hold. It stops at visit's first error, and returns that. Where a preview can write, visit must bound it.
func (s Store) Walk(ctx context.Context, prefix, after string, visit func(bucket.Info) error) error {
	for {
		listed, listErr := s.List(ctx, prefix, after)
		more := errors.Is(listErr, bucket.ErrTooLarge) && len(listed) > 0
		if listErr != nil && !more {
			return listErr
		}
		for _, info := range listed {
			if err := visit(info); err != nil {
				return err
			}
		}
		if !more {
			return nil
		}
		after = listed[len(listed)-1].Key
	}
}
