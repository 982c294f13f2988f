package lease

import (
	"context"
	"fmt"

	"sluice.dev/sluice/internal/base/lazy"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

var nodeName = lazy.Regexp(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,255}$`)

// ReadPreview returns the one lease of a preview, whose code may have written anything there.
// No will counts for it. The holder's address is not safe to dial until a supervisor has vouched for it.
func ReadPreview(ctx context.Context, s record.Store) (Record, error) {
	found, err := ReadStored(ctx, s, keyspace.Root)
	if holder := found.Value.Holder.Name; err == nil && (found.Value.Split || holder != "" && !nodeName().MatchString(holder)) {
		return Record{}, fmt.Errorf("%w: %s is not a preview's lease", record.ErrDamaged, Key(keyspace.Root))
	}
	return found, err
}
