package bench

import (
	"context"
	"errors"
	"slices"
	"time"
)

// spared has the steps that only set up or check, and so run without contention and with all of S3's limits.
var spared = []string{"seed", "wipe", "read-back", "migrated"}

// runStep runs the result's step under the workload's hardships.
func (s *session) runStep(ctx context.Context, r *Result) (err error) {
	if slices.Contains(spared, r.Step) {
		return Steps[r.Step].run(s, ctx, r)
	}
	if s.S3Share != 0 {
		defer func() { err = errors.Join(err, s.shareS3(context.WithoutCancel(ctx), 0)) }()
		if err := s.shareS3(ctx, s.S3Share); err != nil {
			return err
		}
	}
	if s.Contended {
		defer s.local.Contend(ctx, s.unlisted)()
	}
	return Steps[r.Step].run(s, ctx, r)
}

func (s *session) shareS3(ctx context.Context, share float64) error {
	if s.store == nil {
		return errNoStoreAccess
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	faults, err := s.store.Faults(ctx)
	if err != nil {
		return err
	}
	faults.S3Share = share
	return s.store.SetFaults(ctx, faults)
}
