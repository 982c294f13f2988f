package role

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"sluice.dev/sluice/internal/base/bucket"
)

const (
	// A probe asks the store at most once in storeCheckEvery, and waits storeCheckPatience: probes commonly time out after a second.
	storeCheckEvery    = time.Second
	storeCheckPatience = 750 * time.Millisecond
	// storeTolerance is how long the store may have been failing. It spans a restart.
	storeTolerance = 5 * time.Second
	// storeSilence is when a read counts as failed. A store that is only slow makes no role unready.
	storeSilence = 10 * time.Second
)

var (
	errStarting  = errors.New("starting: it has not joined the cluster")
	errStopping  = errors.New("stopping")
	errDiskFails = errors.New("the host's disk fails")
	errNoStore   = errors.New("the store does not answer, or refuses this process")
)

// readiness knows whether a role can do its job.
type readiness struct {
	// duty is nil until the role has started. It then says what keeps the role from its job, if anything.
	duty atomic.Pointer[func() error]
	// stopping may be nil.
	stopping <-chan struct{}
}

func (r *readiness) set(duty func() error) { r.duty.Store(&duty) }

// also adds to the duty that has been set.
func (r *readiness) also(duty func() error) {
	first := *r.duty.Load()
	r.set(func() error { return cmp.Or(duty(), first()) })
}

func (r *readiness) check() error {
	select {
	case <-r.stopping:
		return errStopping
	default:
	}
	duty := r.duty.Load()
	if duty == nil {
		return errStarting
	}
	return (*duty)()
}

// storeCheck reads a key when it is probed, so a role that nobody probes makes no requests for it.
type storeCheck struct {
	store bucket.Bucket
	key   string

	reads singleflight.Group

	mu sync.Mutex
	// asked is when the last read ended, and answered when the last that succeeded did.
	asked, answered time.Time
}

// check goes by the last read that has ended. A read outlives the probe that began it, or none would end on a slow store.
func (s *storeCheck) check() error {
	if asked, _ := s.times(); time.Since(asked) >= storeCheckEvery {
		select {
		case <-s.reads.DoChan(s.key, s.ask):
		case <-time.After(storeCheckPatience):
		}
	}
	if asked, answered := s.times(); asked.After(answered) && time.Since(answered) >= storeTolerance {
		return errNoStore
	}
	return nil
}

func (s *storeCheck) times() (asked, answered time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.asked, s.answered
}

func (s *storeCheck) ask() (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), storeSilence)
	defer cancel()
	_, err := s.store.Get(ctx, s.key)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked = time.Now()
	if err == nil || errors.Is(err, bucket.ErrNotFound) {
		s.answered = s.asked
	}
	return nil, err
}
