package controller

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// board tells those who watch a fleet when its status has changed.
type board struct {
	version uint64
	posted  time.Duration
	gist    gist
	changed chan struct{}
}

// gist is the part of a status whose change is told at once. The rest is told within timing.Sample.
type gist struct {
	revision       uint64
	phase          fleet.Phase
	moved          float64
	nodes, holders int
}

// post ends a pass. The caller has the lock.
func (r *runner) post(revision uint64) {
	b, o := &r.board, r.known
	now := gist{revision: revision, phase: r.decision.Phase, moved: r.decision.Moved, nodes: len(o.Nodes), holders: r.diagnosis.Serving}
	if now != b.gist || o.Now-b.posted >= timing.Sample {
		close(b.changed)
		*b = board{r.term.version(), o.Now, now, make(chan struct{})}
	}
}

// await returns once a pass has seen the record as it is now, and ready holds.
// If ready never does, it returns when ctx ends. Ready runs under the lock.
func (r *runner) await(ctx context.Context, ready func() bool) error {
	current := r.term.record(r.name)
	for {
		r.mu.Lock()
		done, changed := r.board.gist.revision >= current.Revision && ready(), r.board.changed
		r.mu.Unlock()
		if done {
			return nil
		}
		if err := r.term.awaitClosing(ctx, r.ctx, r.name, changed); err != nil {
			return err
		}
	}
}

// status describes the fleet as of the last pass.
func (r *runner) status() fleet.Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := plan.Status(r.diagnosis, r.advisor.Advice, r.decision)
	s.Restore, s.Purges, s.WarmCopies = r.restoreStatus(), r.purgeStatus(), r.copies.shown
	s = r.withStuckRestore(s)
	s.Freeze = r.known.Record.FrozenAt(r.term.config.Calendar.Present())
	r.migrating.describe(r.known, &s)
	if load := r.known.Record.Loading; load != nil {
		s.Loading = &fleet.Load{Backup: load.Backup, Began: load.Began}
	}
	if s.Version = r.board.version; !r.term.Valid() {
		s.Reason = "the store does not answer the controller, which gives no orders meanwhile"
		s.Health, s.Problems = fleet.HealthUnknown, append([]string{s.Reason}, s.Problems...)
	}
	return s
}
