package kernel

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
)

// mostCharged bounds what a transaction adds to the cost of its range. One that takes longer is more likely to be waiting than computing.
const mostCharged = 100 * time.Millisecond

// View is a transaction as a worker has it. Closing it cuts off a worker that is abandoned.
type View struct {
	engine.Reading
	Cell  string
	stamp reply.Stamp
	began time.Time
	// BeganAge is the cell's age just before began, which is the moment checked against the job's expiry.
	BeganAge time.Duration
	// cancel ends the handler, whose work is worthless once a read has failed.
	cancel context.CancelCauseFunc
	ctx    context.Context

	mu     sync.Mutex
	moved  *sched.Meter
	closed bool
	err    error // of the first read that failed
	// waited is the time spent in reads, which is not the app's.
	waited  atomic.Int64
	reading atomic.Bool
	// asking is the time spent waiting for other cells' answers, which is not the app's either.
	asking   waits
	hearing  hearing
	occupant occupant
	// class is set for a read, and says which gate it has passed.
	class sched.Class
	// migrationsOfRows is the node's, unless the app may run in the transaction that migrates its cell, whatever that does.
	migrationsOfRows *atomic.Int64
	holdUps          sched.HoldUps

	// These are for app.Event, and belong to the worker.
	reruns  int
	arrived time.Time

	lineage lineage

	// notBefore is for engine.Change.
	notBefore atomic.Int64

	// These belong to Running. Event does not change once the app has begun.
	Event      Event
	foundStuck bool

	// How the app did. appTime is zero until its code has returned.
	ranApp, failed atomic.Bool
	appTime        atomic.Int64
	Conduct        Conduct
	// heavyFrom, unless zero, is for heavyMigrations.from.
	heavyFrom atomic.Int64
	// These belong to MigrationFault.
	migrating       atomic.Pointer[celldb.Session]
	failedToMigrate atomic.Pointer[celldb.MigrationError]
}

// ReadAt ends the transaction if it fails.
func (v *View) ReadAt(p []byte, offset int64) (n int, _ error) {
	err := v.AwaitStore(func(ctx context.Context) (err error) {
		if err := v.moved.Add(ctx, int64(len(p))); err != nil {
			return err
		}
		v.holdUps.Begin()
		defer v.holdUps.End()
		v.occupant.fetching.Store(true)
		defer v.occupant.fetching.Store(false)
		if n, err = v.Reading.ReadAt(p, offset); n < len(p) {
			return cmp.Or(err, io.ErrUnexpectedEOF)
		}
		return nil
	})
	return n, err
}

// AwaitStore runs f as a read of the cell runs: its time is not the app's, and its failure ends the transaction, which is refused.
func (v *View) AwaitStore(f func(context.Context) error) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.closed {
		return errReturned
	}
	v.reading.Store(true)
	start := time.Since(v.began)
	err := f(v.ctx)
	v.waited.Add(int64(time.Since(v.began) - start))
	v.reading.Store(false)
	if err != nil && v.err == nil {
		v.err = fmt.Errorf("the cell's data could not be read: %w", err)
		v.cancel(v.err)
	}
	return err
}

// ownTime is the time since the transaction began, without waits for the cell's bytes and for other cells.
func (v *View) ownTime() time.Duration {
	return max(time.Since(v.began)-time.Duration(v.waited.Load())-v.asking.total(), 0) // The waits may overlap.
}

// StampNoEarlier has the transaction's commit stamped with that Unix second or a later one.
func (v *View) StampNoEarlier(second int64) { v.notBefore.Store(max(v.notBefore.Load(), second)) }

func (v *View) stuck() bool { return !v.reading.Load() && v.ownTime() > StuckAfter }

func (v *View) close() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if txn, live := v.Reading.(engine.Txn); live && !v.closed {
		txn.Charge(min(v.ownTime(), mostCharged))
	}
	v.closed = true
	return v.err
}

// Now is when the transaction takes place, in the cell's life.
func (v *View) Now() answerdb.Moment { return answerdb.Moment{Age: v.Age(), Commit: v.Info().Commit} }

// AppSucceeded reports whether the app's code has run, and has not failed.
func (v *View) AppSucceeded() bool { return v.ranApp.Load() && !v.failed.Load() }

// AppTime is how long the app's code took. It is zero until that has returned.
func (v *View) AppTime() time.Duration { return time.Duration(v.appTime.Load()) }
