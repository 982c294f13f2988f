package kernel_test

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

func TestARequestOutwaitsALargeCommitOnASlowStore(t *testing.T) {
	// The commit takes three writes.
	for latency, postponed := range map[time.Duration]bool{5 * time.Second: false, 8 * time.Second: true} {
		behind := func(t *testing.T, w *World) {
			w.Wrap = func(e engine.Engine) engine.Engine { return slowCommits{e, 3 * latency} }
			w.RollOut()
			large := w.Attempt(w.Script("a", `INSERT INTO t VALUES (1)`))
			time.Sleep(time.Second)
			got := <-w.Attempt(w.Script("a", `SELECT count(*) FROM t`))
			if got.IsPostponed() != postponed || !postponed && Describe(got) != "200 1." {
				t.Errorf("at %v a call, the request behind the commit got %s", latency, Describe(got))
			}
			time.Sleep(sched.MaxHeldUp)
			w.ExpectFrom(large, "200")
		}
		t.Run(latency.String(), func(t *testing.T) { InWorld(t, Scripted(`CREATE TABLE t (v)`), behind) })
	}
}

// slowCommits is an engine whose commits keep their cell, as large ones do.
type slowCommits struct {
	engine.Engine
	takes time.Duration
}

func (s slowCommits) Begin(ctx context.Context, cell string) (engine.Txn, error) {
	txn, err := s.Engine.Begin(ctx, cell)
	return slowCommit{txn, s.takes}, err
}

type slowCommit struct {
	engine.Txn
	takes time.Duration
}

func (s slowCommit) Commit(change *engine.Change) (engine.Proof, error) {
	if change != nil {
		time.Sleep(s.takes)
	}
	return s.Txn.Commit(change)
}

func TestARequestBehindAStuckHandlerIsRefusedForGood(t *testing.T) {
	amidHeavy(t, func(t *testing.T, w *World) {
		w.Attempt(w.Request("first", "/hang"))
		time.Sleep(time.Second)
		began := time.Now()
		got := <-w.Attempt(w.Script("first", `SELECT 1`))
		if got.Outcome != link.Refused || got.IsPostponed() || time.Since(began) != sched.MaxCellWait {
			t.Errorf("got %s after %v", Describe(got), time.Since(began))
		}
	})
}

func TestRequestsThatWaitLongForAHeavyMigrationArePostponed(t *testing.T) {
	amidHeavy(t, func(t *testing.T, w *World) {
		fillBacklog(t.Context(), w, nil)
		w.Attempt(w.Request("other", "/hang"))
		time.Sleep(time.Second)
		for _, answer := range []<-chan *link.Response{w.Attempt(w.Script("large", `SELECT 1`)), w.Attempt(w.Script("large", `SELECT 1`))} {
			if got := <-answer; !got.IsPostponed() {
				t.Errorf("got %s", Describe(got))
			}
		}
	})
}

func TestABackfillThatWaitsLongForMemoryIsPostponed(t *testing.T) {
	const large = `INSERT INTO t SELECT zeroblob(1 << 20) FROM generate_series(1, 25)`
	InWorld(t, Scripted(`CREATE TABLE t (v)`), func(t *testing.T, w *World) {
		w.Expect(w.Script("a", large), "200")
		w.Expect(w.Script("b", large), "200")
		w.App.Migrations = append(w.App.Migrations, `CREATE TABLE ends AS SELECT substr(v, -1) FROM t`)
		w.Wrap = func(e engine.Engine) engine.Engine { return slowCommits{e, sched.MaxHeldUp} }
		w.RollOut()
		first := w.Attempt(w.Script("a", `SELECT count(*) FROM ends`))
		time.Sleep(time.Second)
		if got := <-w.Attempt(w.Script("b", `SELECT 1`)); !got.IsPostponed() {
			t.Errorf("the second backfill got %s", Describe(got))
		}
		time.Sleep(sched.MaxHeldUp)
		w.ExpectFrom(first, "200 25.")
	}, func(l *launch.Limits) { l.MemoryBytes = 256 << 20 })
}
