package kernel

import (
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// Stats counts what the app has done since the start.
type Stats struct {
	began time.Time
	// lastActive is the time since began of the last request or timer.
	lastActive atomic.Int64
	// lastVisit is the same without timers and tasks.
	lastVisit atomic.Int64
	tasks     atomic.Int64
	// stirred gets a value when astir becomes true.
	astir   atomic.Bool
	stirred chan struct{}

	errors, migrationFailures atomic.Uint64
	latency                   [control.LatencyBuckets]atomic.Uint64
	appTime                   atomic.Int64
	// usersServed and usersFailed count the transactions that a user waited for.
	usersServed, usersFailed atomic.Uint64
}

func newStats() *Stats { return &Stats{began: time.Now(), stirred: make(chan struct{}, 1)} }

// Touch notes that the node is not idle.
func (s *Stats) Touch() {
	s.lastActive.Store(int64(time.Since(s.began)))
	s.Stir()
}

// Stir wakes the caller of Settle.
func (s *Stats) Stir() {
	if !s.astir.Load() && !s.astir.Swap(true) {
		select {
		case s.stirred <- struct{}{}:
		default:
		}
	}
}

// Settle reports whether there has been no Stir since its last call, and returns a channel that tells of the next. It has one caller.
func (s *Stats) Settle() (stirred <-chan struct{}, calm bool) {
	select {
	case <-s.stirred:
	default:
	}
	return s.stirred, !s.astir.Swap(false)
}

// Visit is Touch for work that somebody has asked for.
func (s *Stats) Visit() {
	now := int64(time.Since(s.began))
	s.lastActive.Store(now)
	s.lastVisit.Store(now)
	s.Stir()
}

// count adds a transaction in which the app ran.
func (s *Stats) count(took time.Duration, failed, failedToMigrate bool) {
	s.latency[evidence.BucketOf(took)].Add(1)
	s.appTime.Add(int64(took))
	if failed {
		s.errors.Add(1)
	}
	if failedToMigrate {
		s.migrationFailures.Add(1)
	}
}

// countUser adds a transaction that a user waited for.
func (s *Stats) countUser(failed bool) {
	if failed {
		s.usersFailed.Add(1)
	} else {
		s.usersServed.Add(1)
	}
}

// Unvisited is the time since the last Visit.
func (s *Stats) Unvisited() time.Duration {
	return time.Since(s.began) - time.Duration(s.lastVisit.Load())
}

// Tasks is how many are running.
func (s *Stats) Tasks() int { return int(s.tasks.Load()) }

// AppTime adds up the time of all transactions in which the app ran.
func (s *Stats) AppTime() time.Duration { return time.Duration(s.appTime.Load()) }

// Traffic returns the part of the node's that the kernel knows.
func (k *Live) Traffic() control.Traffic {
	s := k.Stats
	// Errors are read first, so that they never outnumber requests.
	t := control.Traffic{MigrationFailures: s.migrationFailures.Load(), Errors: s.errors.Load()}
	for i := range s.latency {
		t.Latency[i] = s.latency[i].Load()
		t.Requests += t.Latency[i]
	}
	failed := s.usersFailed.Load()
	t.Users = evidence.Share{Hits: failed, Of: failed + s.usersServed.Load()}
	handlers, stuck := k.Running.Count()
	t.Stuck = stuck
	if handlers == 0 && s.Tasks() == 0 {
		t.Idle = time.Since(s.began) - time.Duration(s.lastActive.Load())
		t.Unvisited = s.Unvisited()
	}
	return t
}
