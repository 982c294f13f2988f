package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"path"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/bucket"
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
	// spared has the keys of the programs for which this sweeper has left a spare.
	spared sync.Map

	// mu is held during a deletion, so that no deploy sees a program which is about to go.
	mu sync.Mutex
	// unused has the time since which each program's key has been of no use.
	unused map[string]time.Time
}

// keep must come before a look at whether a program exists.
func (s *sweeper) keep(digest string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unused, cluster.ProgramKey(digest))
}

// nudge follows an upload, since nothing else makes programs pile up. unopposed says that no other controller can have led since the nudge.
func (s *sweeper) nudge(unopposed func() bool) {
	s.pace.Do(func() {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), sweepEvery)
			defer cancel()
			if err := s.sweep(ctx, unopposed); err != nil {
				slog.Warn("unused programs were not deleted", "error", err)
			}
		}()
	})
}

func (s *sweeper) sweep(ctx context.Context, unopposed func() bool) error {
	charges, err := readCharges(ctx, s.store)
	if err != nil {
		return err
	}
	candidates, err := s.unnamed(ctx, charges)
	if err != nil {
		return err
	}
	for _, key := range s.expired(candidates) {
		program, err := s.store.Get(ctx, key)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		if err := s.remove(ctx, key, program.Data, charges, unopposed); err != nil {
			return err
		}
	}
	return nil
}

// expired notes which programs are of no use now, and returns those that have been for long enough.
func (s *sweeper) expired(candidates map[string]time.Time) (keys []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key := range candidates {
		if since, seen := s.unused[key]; seen {
			candidates[key] = since
		}
		if time.Since(candidates[key]) > programGrace {
			keys = append(keys, key)
		}
	}
	s.unused = candidates
	return keys
}

// remove deletes a program and its charges, unless it has been asked for. A deletion has no condition, and may land after a pause in
// which another leader has deployed the program. So a spare is saved first. Unless a late deletion is ruled out afterwards,
// the spare stays for good, and the program is put back.
func (s *sweeper) remove(ctx context.Context, key string, program []byte, charges []charge, unopposed func() bool) error {
	spare, err := s.saveSpare(ctx, key, program)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	deleting, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	if _, unused := s.unused[key]; !unused || !unopposed() {
		return s.store.Delete(deleting, spare)
	}
	delete(s.unused, key)
	if err = s.store.Bucket.Delete(deleting, key); err == nil && unopposed() {
		return s.store.Delete(deleting, append(keysOfCharges(charges, key), spare...))
	}
	if len(program) > 0 {
		s.spared.Store(key, true)
		go s.putBack(context.WithoutCancel(ctx), key, program)
	}
	return err
}

// saveSpare copies a program to a key that no other deletion names, and returns that key, unless no copy is needed.
func (s *sweeper) saveSpare(ctx context.Context, key string, program []byte) ([]string, error) {
	if _, spared := s.spared.Load(key); spared || len(program) == 0 {
		return nil, nil
	}
	spare := cluster.SparesPrefix(path.Base(key)) + rand.Text()
	_, err := s.store.Bucket.Put(ctx, spare, program, bucket.Condition{})
	return []string{spare}, err
}

func (s *sweeper) putBack(ctx context.Context, key string, program []byte) {
	ctx, cancel := context.WithTimeout(ctx, programGrace)
	defer cancel()
	_, err := bucket.Retry(ctx, s.store.Clock, func(ctx context.Context) (string, error) {
		return s.store.Bucket.Put(ctx, key, program, bucket.Condition{})
	})
	if err != nil {
		slog.Warn("a program that may be in use was not put back, so hosts will read its spare", "key", key, "error", err)
	}
}

// unnamed reads the fleets from the store, and fails if it cannot read one: the controller leaves a damaged or lost record out.
func (s *sweeper) unnamed(ctx context.Context, charges []charge) (map[string]time.Time, error) {
	programs, err := s.store.List(ctx, cluster.ProgramKey(""), "")
	if err != nil {
		return nil, err
	}
	unnamed := map[string]time.Time{}
	for _, program := range programs {
		unnamed[program.Key] = time.Now()
	}
	for _, c := range charges { // Its upload may have failed.
		unnamed[cluster.ProgramKey(c.digest)] = time.Now()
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
		f, err := fleet.ReadNewest(ctx, s.store, name)
		if err != nil {
			return nil, err
		}
		for _, digest := range f.Value.Programs() {
			delete(unnamed, cluster.ProgramKey(digest))
		}
	}
	return unnamed, nil
}
