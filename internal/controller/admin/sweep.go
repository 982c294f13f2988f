package admin

import (
	"context"
	"log/slog"
	"path"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	sweepEvery = 10 * time.Minute
	// programGrace covers the time from an upload to the release that names it.
	programGrace  = time.Hour
	deleteTimeout = 10 * time.Second
)

// sweeper deletes the programs that no fleet's history has named for programGrace.
type sweeper struct {
	store record.Store
	pace  rate.Sometimes

	// mu is held during a deletion, so that no deploy sees a program which is about to go.
	mu sync.Mutex
	// unused has the time since which each program's key has been of no use.
	unused map[string]time.Time
	// charges has, by key, the uploads of preview tokens.
	charges map[string]charge
}

// keep must come before a look at whether a program exists.
func (s *sweeper) keep(digest string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unused, cluster.ProgramKey(digest))
}

// nudge follows an upload, since nothing else makes programs pile up.
func (s *sweeper) nudge(leading func() bool) {
	s.pace.Do(func() {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), sweepEvery)
			defer cancel()
			if err := s.sweep(ctx, leading); err != nil {
				slog.Warn("unused programs were not deleted", "error", err)
			}
		}()
	})
}

func (s *sweeper) sweep(ctx context.Context, leading func() bool) error {
	candidates, err := s.unnamed(ctx)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var expired []string
	for key := range candidates {
		if since, seen := s.unused[key]; seen && time.Since(since) > programGrace {
			expired = append(expired, key)
			delete(candidates, key)
			delete(s.charges, key)
		} else if seen {
			candidates[key] = since
		}
	}
	if s.unused = candidates; len(expired) == 0 || !leading() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	return s.store.Bucket.Delete(ctx, expired...)
}

// unnamed reads the fleets from the store, and fails if it cannot read one: the controller leaves a damaged or lost record out.
func (s *sweeper) unnamed(ctx context.Context) (map[string]time.Time, error) {
	programs, err := s.store.List(ctx, cluster.ProgramKey(""), "")
	if err != nil {
		return nil, err
	}
	unnamed := map[string]time.Time{}
	for _, program := range programs {
		unnamed[program.Key] = time.Now()
	}
	marked, err := s.store.List(ctx, cluster.NamesPrefix, "")
	if err != nil {
		return nil, err
	}
	fleets, err := s.store.List(ctx, cluster.FleetsPrefix, "")
	if err != nil {
		return nil, err
	}
	names := map[string]bool{}
	for _, info := range append(marked, fleets...) {
		names[path.Base(info.Key)] = true
	}
	for name := range names {
		f, err := cluster.ReadNewestFleet[fleet.Fleet](ctx, s.store, name)
		if err != nil {
			return nil, err
		}
		for _, release := range f.Value.Releases {
			delete(unnamed, cluster.ProgramKey(release.Digest))
		}
	}
	return unnamed, nil
}
