package purge

import (
	"context"
	"errors"
	"fmt"
	"math"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

// A purge erases what its cell has had, and a restore may bring back a letter whose sender never learned that it had arrived.
// So each purged name leaves one record under its digest, which says until when letters to it were for the purged cell.
const lastPrefix = "last-purge/"

// UnderWay stands in for the second in which a purge has erased a name, until it has.
const UnderWay int64 = math.MaxInt64

// Digest is the beginning of the SHA-256 of a cell's name.
type Digest = [12]byte

// IsErased reports whether a result of Last says that a purge has erased the name, and that none has been filed since.
func IsErased(last int64) bool { return last != 0 && last != UnderWay }

func lastKey(name Digest) string { return fmt.Sprintf("%s%x", lastPrefix, name) }

// NoteLast stores the Unix second in which a name was erased, or UnderWay. It must come before anything is erased.
func NoteLast(ctx context.Context, s record.Store, name Digest, second int64) error {
	return replace(ctx, s, lastKey(name), second)
}

// Last returns what NoteLast has stored, or zero for a name that was never purged. A damaged record counts as UnderWay.
func Last(ctx context.Context, s record.Store, name Digest) (second int64, _ error) {
	stored, err := record.Read[int64](ctx, s, lastKey(name))
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return 0, nil
	case errors.Is(err, record.ErrDamaged):
		return UnderWay, nil
	}
	return stored.Value, err
}
