package corpus

import (
	"context"
	"slices"
	"time"

	"sluice.dev/sluice/internal/bench/corpus/catalog"
)

// State is how a fleet is at a deploy.
type State string

// The states.
const (
	// Quiet has one request a second.
	Quiet State = "quiet"
	Busy  State = "busy"
	// Restarted has just had every process of its cluster replaced. Its traffic begins with the deploy.
	Restarted State = "restarted"
)

// Rebuild names a release that is the base release with another digest.
const Rebuild = "rebuild"

// TryHarmless deploys each of a trial's rebuilds to one fleet, and then its release. All routes are called first, and the rare ones only then.
// A release that does not pass is rolled back. The result has an outcome for each deploy, with no ending if that was not reached.
func (s Setup) TryHarmless(ctx context.Context, what SetTrial) ([]Outcome, error) {
	var outcomes []Outcome
	for range what.Rebuilds {
		outcomes = append(outcomes, Outcome{Release: catalog.Release{Name: Rebuild, Kind: catalog.Healthy, Set: what.Release.Set}, Seed: what.Seed, State: what.State})
	}
	outcomes = append(outcomes, Outcome{Release: what.Release, Seed: what.Seed, State: what.State})
	return outcomes, s.withFleet(ctx, what, func(f *setFleet) error {
		if err := f.callRareRoutes(ctx); err != nil {
			return err
		}
		_, _ = f.under(ctx, f.traffic, func() error { sleep(ctx, s.Warmup); return nil })
		if what.State == Quiet {
			f.traffic.Users, f.traffic.Pause = 1, time.Second
		}
		for i, program := range append(slices.Clone(what.Rebuilds), what.Program) {
			if err := f.tryOrUndo(ctx, program, &outcomes[i]); err != nil {
				return err
			}
		}
		return nil
	})
}

func (f *setFleet) tryOrUndo(ctx context.Context, program string, o *Outcome) error {
	if o.State == Restarted {
		if err := f.restart(ctx); err != nil {
			return err
		}
	}
	if err := f.try(ctx, program, 0, o); err != nil || o.Ending == Passed {
		return err
	}
	return rollback(ctx, f.local.CLI, f.Patience)
}
