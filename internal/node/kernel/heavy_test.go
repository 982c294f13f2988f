package kernel_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

func rollOutToCells(w *World, migration string) {
	for cell, bytes := range map[string]int{"first": 300 << 10, "other": 300 << 10, "large": 300 << 10, "tiny": 1} {
		w.Expect(w.Script(cell, fmt.Sprintf(`INSERT INTO t VALUES (randomblob(%d))`, bytes)), "200")
	}
	w.App.Migrations = append(w.App.Migrations, migration)
	w.RollOut()
}

func TestOnlyALongMigrationOfRowsInALargeCellIsHeavy(t *testing.T) {
	for migration, want := range map[string]string{
		`ALTER TABLE t ADD COLUMN w`:                                       "[false false false]",
		`INSERT INTO t SELECT sum(value % 7) FROM generate_series(1, 2e6)`: "[false true false]",
	} {
		w := NewWorld(t, Scripted(`CREATE TABLE t (v)`))
		rollOutToCells(w, migration)
		w.Expect(w.Script("first", `SELECT 1`), "200")
		var got []bool
		for _, cell := range []string{"first", "large", "tiny"} {
			got = append(got, w.Kernel.HasHeavyAhead(Must(w.Begin(t.Context(), cell)).Info()))
		}
		if fmt.Sprint(got) != want {
			t.Errorf("%s: got %v, want %s", migration, got, want)
		}
	}
}

// amidHeavy runs f while the cells other and large have a heavy migration ahead. A request for /hang runs out of time.
func amidHeavy(t *testing.T, f func(t *testing.T, w *World)) {
	app := Scripted(`CREATE TABLE t (v)`)
	scripts := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/hang" {
			<-r.Context().Done()
			return
		}
		scripts.ServeHTTP(w, r)
	})
	InWorld(t, app, func(t *testing.T, w *World) {
		rollOutToCells(w, `INSERT INTO t VALUES (1)`)
		w.Expect(w.Script("first", `SELECT 1`), "200")
		w.Kernel.AssumeHeavy(2)
		f(t, w)
		time.Sleep(time.Minute) // The last handlers end.
	}, func(l *launch.Limits) { l.HandlerMillis = 30_000 })
}

// fillBacklog has other work take every place, with as much again waiting, until ctx ends. Each value from endOne ends one job.
func fillBacklog(ctx context.Context, w *World, endOne <-chan struct{}) {
	for i := range w.Kernel.Scheduler.Gate.Most() {
		go func() {
			if turn, err := w.Kernel.Scheduler.Enter(ctx, sched.Due, fmt.Sprint("busy-", i), 0); err == nil {
				defer turn.Leave()
				select {
				case <-ctx.Done():
				case <-endOne:
				}
			}
		}()
	}
	time.Sleep(time.Minute)
}

func TestOneHeavyMigrationWaitsForNoOtherWork(t *testing.T) {
	amidHeavy(t, func(t *testing.T, w *World) {
		fillBacklog(t.Context(), w, nil)
		w.Expect(w.Script("large", `SELECT count(*) FROM t`), "200 2.")
	})
}

func TestASecondHeavyMigrationWaitsAtTheHeadOfOtherWork(t *testing.T) {
	amidHeavy(t, func(t *testing.T, w *World) {
		endOne := make(chan struct{})
		fillBacklog(t.Context(), w, endOne)
		w.Attempt(w.Request("other", "/hang"))
		time.Sleep(time.Second)
		var waiting []<-chan *link.Response
		for range 3 {
			waiting = append(waiting, w.Attempt(w.Script("large", `SELECT count(*) FROM t`)))
		}
		time.Sleep(sched.MaxCellWait + time.Second)
		w.Expect(w.Script("tiny", `SELECT count(*) FROM t`), "200 2.")
		w.Expect(w.Script("first", `SELECT count(*) FROM t`), "200 2.")
		for _, answer := range waiting {
			if len(answer) > 0 {
				t.Fatalf("a request did not wait for a place: %s", Describe(<-answer))
			}
		}
		endOne <- struct{}{}
		for _, answer := range waiting {
			w.ExpectFrom(answer, "200 2.")
		}
	})
}

func TestAHandlerThatRunsOutOfTimeAfterAHeavyMigrationIsSettled(t *testing.T) {
	amidHeavy(t, func(_ *testing.T, w *World) {
		answers := []<-chan *link.Response{w.Attempt(w.Request("other", "/hang")), w.Attempt(w.Request("large", "/hang"))}
		time.Sleep(time.Minute)
		for _, answer := range answers {
			w.ExpectFrom(answer, "500 the handler ran out of time")
		}
	})
}
