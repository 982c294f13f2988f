package cluster

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

// ErrOtherCluster means that a store is in use by a cluster with another secret.
var ErrOtherCluster = errors.New("the store belongs to another cluster")

func (c Config) identity() string { return hex.EncodeToString(c.derive("identity")) }

// CheckOwner fails if the store is another cluster's, and reports whether no cluster has claimed it. It writes nothing.
func (c Config) CheckOwner(ctx context.Context, s record.Store) (unclaimed bool, _ error) {
	// A role that is starting had better exit than wait for a store that refuses it.
	found, err := bucket.Insist(ctx, func(ctx context.Context) (record.Record[string], error) {
		object, err := s.Bucket.Get(ctx, IdentityKey)
		if err != nil {
			return record.Record[string]{}, err
		}
		return record.Decode[string](IdentityKey, object)
	})
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return true, nil
	case errors.Is(err, record.ErrDamaged):
		slog.Error("cannot tell whose the store is: delete that object, and restart the leading controller, whose successor writes it again", "err", err)
	case err != nil:
		return false, err
	case found.Value != c.identity():
		return false, fmt.Errorf("%w, as %s shows. Use that cluster's file, or give this one a bucket or a prefix of its own. "+
			"If the store is this cluster's after all, stop the other one and delete that object", ErrOtherCluster, IdentityKey)
	}
	return false, nil
}

// ClaimIfUnused is for a role that is about to write its record. A store that has had a leader may be that of a cluster
// of protocol 3, which made no claim. So only a controller that has come to lead there calls Claim.
func (c Config) ClaimIfUnused(ctx context.Context, s record.Store) error {
	if _, err := s.Get(ctx, LeaderKey); errors.Is(err, bucket.ErrNotFound) {
		return c.Claim(ctx, s)
	}
	_, err := c.CheckOwner(ctx, s)
	return err
}

// Claim is CheckOwner that makes an unclaimed store this cluster's.
func (c Config) Claim(ctx context.Context, s record.Store) error {
	unclaimed, err := c.CheckOwner(ctx, s)
	if unclaimed {
		if _, err = record.Swap(ctx, s, IdentityKey, record.Record[string]{}, c.identity()); errors.Is(err, record.ErrConflict) {
			_, err = c.CheckOwner(ctx, s)
		}
	}
	return err
}
