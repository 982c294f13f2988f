package corpus

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"sluice.dev/sluice/internal/bench/corpus/catalog"
	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file tries the releases of a set that has an app of its own.

// ReleasesOf lists a set's releases as the catalog does. A bad one has met its aim if it is stopped or held.
func ReleasesOf(name string, set sets.Set) (all []catalog.Release) {
	for _, r := range set.Releases {
		kind := catalog.Healthy
		if r.Bad {
			kind = catalog.Other
		} else if r.Kind == sets.ChangesAnswers {
			kind = catalog.Intended
		}
		all = append(all, catalog.Release{Name: r.Name, Kind: kind, About: r.Summary, Set: name, Rare: r.Rare})
	}
	return all
}

// SetTrial is one deploy of a set's release over its base release.
type SetTrial struct {
	Trial
	Set sets.Set
	// Base and Program are the two builds of its app.
	Base, Program string
	// Rebuilds are deployed between those. Each is the base release with another digest.
	Rebuilds []string
}

// TrySet starts a cluster, seeds a fleet, and deploys the release under the set's traffic. It rolls nothing back.
func (s Setup) TrySet(ctx context.Context, what SetTrial) (Outcome, error) {
	o := Outcome{Release: what.Release, Seed: what.Seed}
	err := s.withFleet(ctx, what, func(f *setFleet) error {
		if what.Release.Rare {
			if err := f.age(ctx, what.Rebuilds); err != nil {
				return fmt.Errorf("before the deploy: %w", err)
			}
		}
		return f.try(ctx, what.Program, s.Warmup, &o)
	})
	return o, err
}

// age calls the rare routes, and then lets that be long ago.
func (f *setFleet) age(ctx context.Context, rebuilds []string) error {
	if err := f.callRareRoutes(ctx); err != nil {
		return err
	}
	_, _ = f.under(ctx, f.traffic, func() error { sleep(ctx, f.Warmup); return nil })
	if err := f.deployUnwatched(ctx, rebuilds); err != nil || !f.RareRestart {
		return err
	}
	return f.restart(ctx)
}

// try deploys a program once traffic has run for a while.
func (f *setFleet) try(ctx context.Context, program string, warmup time.Duration, o *Outcome) error {
	old, err := f.status(ctx)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	traffic, seen, number := f.traffic, map[string]bool{}, old.Release+1
	traffic.Observe = func(request sets.Outcome) {
		mu.Lock()
		defer mu.Unlock()
		if request.Header.Get("Sluice-Release") == strconv.Itoa(number) {
			seen[request.Cell] = true
		}
	}
	report, err := f.under(ctx, traffic, func() error {
		sleep(ctx, warmup)
		return f.awaitEnding(ctx, program, o)
	})
	o.Failed.Requests, o.Seen = report.Unexpected, float64(len(seen))/float64(len(traffic.Cells))
	return err
}

// awaitEnding deploys a program, and follows it until it is stopped or held, or has had every cell for a while.
func (f *setFleet) awaitEnding(ctx context.Context, program string, o *Outcome) error {
	began := time.Now()
	if err := f.local.Deploy(ctx, fleetName, program); err != nil {
		return err
	}
	for o.Ending = Undecided; time.Since(began) < f.Patience && sleep(ctx, aftermath/10); {
		now, err := f.status(ctx)
		if err != nil {
			return err
		}
		o.Moved, o.Unproven, o.Comparison, o.Verdict = now.Moved, now.Unproven, now.Rollout.Comparison, now.Verdict
		if o.Ending != Passed || now.Verdict != "" {
			o.Took = time.Since(began)
		}
		switch found := cmp.Or(o.Comparison, &fleet.Comparison{}); {
		case now.Verdict != "" && now.Moved < 1:
			o.Ending = Stopped
		case now.Verdict != "":
			o.Ending = Late
		case found.Differs():
			first := slices.IndexFunc(found.Differences, func(d compare.Difference) bool { return d.Kind != compare.Unfinished })
			o.Ending, o.Verdict = Held, found.Differences[first].String()
		case len(found.Differences) > 0:
			o.Ending, o.Verdict = Untested, found.String()
		case !now.Done:
			o.Verdict = now.Reason
			continue
		default:
			if o.Ending = Passed; time.Since(began) < o.Took+aftermath {
				continue
			}
		}
		break
	}
	return context.Cause(ctx)
}
