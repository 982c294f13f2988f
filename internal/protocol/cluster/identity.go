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

// Identity tells clusters apart, and reveals nothing of their secrets.
func (c Config) Identity() string { return hex.EncodeToString(c.Now().derive("identity")) }

// CheckOwner fails if the store is another cluster's, and reports whether no cluster has claimed it. It writes nothing.
func (c Config) CheckOwner(ctx context.Context, s record.Store) (unclaimed bool, _ error) {
	found, err := readAtStart[string](ctx, s, IdentityKey)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		err = c.checkLeader(ctx, s)
		return err == nil, err
	case errors.Is(err, record.ErrDamaged):
		slog.Error("the object that says whose the store is cannot be read: delete that object, and the next role to start writes it again", "err", err)
		return false, c.checkLeader(ctx, s)
	case err == nil && !c.accepts(found.Value):
		return false, otherCluster(IdentityKey)
	}
	return false, err
}

// checkLeader stands in for a claim that is missing. It fails if the last leader was another cluster's.
func (c Config) checkLeader(ctx context.Context, s record.Store) error {
	last, err := readAtStart[Leader](ctx, s, LeaderKey)
	switch {
	case errors.Is(err, bucket.ErrNotFound), errors.Is(err, record.ErrDamaged):
		return nil
	case err != nil, c.HasHad(last.Value.Cluster), last.Value.Cluster == "": // A leader before 0.3.0 named none.
		return err
	}
	return otherCluster(LeaderKey)
}

// readAtStart is record.Read for a role that is starting, which had better exit than wait for a store that refuses it.
func readAtStart[T any](ctx context.Context, s record.Store, key string) (record.Record[T], error) {
	return bucket.Insist(ctx, func(ctx context.Context) (record.Record[T], error) {
		object, err := s.Bucket.Get(ctx, key)
		if err != nil {
			return record.Record[T]{}, err
		}
		return record.Decode[T](key, object)
	})
}

func otherCluster(key string) error {
	return fmt.Errorf("%w, as %s shows. Use that cluster's file, as it is since any change of its secret, or give this one a bucket or a prefix of its own. "+
		"If the store is this cluster's after all, stop the other one and delete that object", ErrOtherCluster, key)
}

// Claim is CheckOwner that makes an unclaimed store this cluster's.
func (c Config) Claim(ctx context.Context, s record.Store) error {
	unclaimed, err := c.CheckOwner(ctx, s)
	if unclaimed {
		if _, err = record.Swap(ctx, s, IdentityKey, record.Record[string]{}, c.Identity()); errors.Is(err, record.ErrConflict) {
			_, err = c.CheckOwner(ctx, s)
		}
	}
	return err
}

// Reclaim puts the present secret's identity in the store's claim, after which no role starts with only an earlier secret.
func (c Config) Reclaim(ctx context.Context, s record.Store) error {
	found, err := record.Read[string](ctx, s, IdentityKey)
	if identity := c.Identity(); errors.Is(err, bucket.ErrNotFound) || err == nil && found.Value != identity && c.HasHad(found.Value) {
		if found, err = record.Swap(ctx, s, IdentityKey, found, identity); errors.Is(err, record.ErrConflict) && found.Value == identity {
			return nil
		}
	}
	return err
}
