package admin

import (
	"context"
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// charge is a program that a fleet's preview token has uploaded. It is stored as an empty object, whose key says all.
type charge struct {
	digest   string
	size     int64
	parentID string
}

const chargeFormat = cluster.ChargesPrefix + "%64s-%d-%s"

func (c charge) key() string { return fmt.Sprintf(chargeFormat, c.digest, c.size, c.parentID) }

func readCharges(ctx context.Context, store record.Store) (charges []charge, _ error) {
	listed, err := store.List(ctx, cluster.ChargesPrefix, "")
	for _, info := range listed {
		var c charge
		if _, err := fmt.Sscanf(info.Key, chargeFormat, &c.digest, &c.size, &c.parentID); err == nil {
			charges = append(charges, c)
		}
	}
	return charges, err
}

// isChargedTo reports whether one of a fleet's preview tokens has uploaded a program that is still stored.
func (s *server) isChargedTo(ctx context.Context, parentName, digest string) (bool, error) {
	parent, err := s.Controller.Fleet(parentName)
	if err != nil {
		return false, err
	}
	charges, err := readCharges(ctx, s.store)
	return slices.ContainsFunc(charges, func(c charge) bool { return c.digest == digest && c.parentID == parent.ID }), err
}

func keysOfCharges(charges []charge, programKey string) (keys []string) {
	for _, c := range charges {
		if cluster.ProgramKey(c.digest) == programKey {
			keys = append(keys, c.key())
		}
	}
	return keys
}

// chargeUpload counts a program toward the parent's previews.programs, or refuses it. The quota covers
// what the previews' histories name, and what the tokens uploaded that has not been swept yet.
func (s *server) chargeUpload(ctx context.Context, parent fleet.Fleet, digest string, size int64) error {
	fleets, err := s.Controller.Fleets()
	if err != nil {
		return err
	}
	stored, err := s.store.List(ctx, cluster.ProgramKey(""), "")
	if err != nil {
		return err
	}
	sizeOf := map[string]int64{}
	for _, program := range stored {
		sizeOf[program.Key] = program.Size
	}

	s.charging.Lock()
	defer s.charging.Unlock()
	charges, err := readCharges(ctx, s.store)
	if err != nil {
		return err
	}
	counted := map[string]int64{cluster.ProgramKey(digest): size}
	for _, c := range charges {
		if key := cluster.ProgramKey(c.digest); c.parentID == parent.ID {
			counted[key] = max(counted[key], c.size)
		}
	}
	for _, f := range fleets {
		for _, kept := range f.Programs() {
			if key := cluster.ProgramKey(kept); f.IsPreviewOf(parent) {
				counted[key] = max(counted[key], sizeOf[key])
			}
		}
	}
	var total fleet.Bytes
	for _, size := range counted {
		total += fleet.Bytes(size)
	}
	if quota := parent.Spec.Previews.Programs; total > quota {
		return fleet.ConflictError(fmt.Sprintf("the programs of %s's previews would come to %s, and previews.programs is %s: "+
			"raise it, or delete previews, whose programs go an hour or more later", parent.Name, total, quota))
	}
	_, err = bucket.Retry(ctx, s.store.Clock, func(ctx context.Context) (string, error) {
		return s.Bucket.Put(ctx, charge{digest, size, parent.ID}.key(), nil, bucket.Condition{})
	})
	return err
}
