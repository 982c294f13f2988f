package sim

import (
	"context"
	"slices"
	"strings"
	"sync"

	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

type lookup struct {
	from keyspace.Range
	hash keyspace.Hash
}

// findLease is lease.Find in the store as it is now. The answer is kept until a lease or a will is written,
// or a lease deleted: parsing leases again would be a sixth of a seed's work.
func (s *simulation) findLease(from keyspace.Range, hash keyspace.Hash) (lease.Record, error) {
	find, _ := s.lookups.LoadOrStore(lookup{from, hash}, sync.OnceValues(func() (lease.Record, error) {
		return lease.Find(context.Background(), s.truth(), from, hash)
	}))
	return find.(func() (lease.Record, error))()
}

func (b *auditedBucket) Delete(ctx context.Context, keys ...string) error {
	if slices.ContainsFunc(keys, func(key string) bool { return strings.Contains(key, "leases/") }) {
		defer b.sim.lookups.Clear()
	}
	return b.Bucket.Delete(ctx, keys...)
}
