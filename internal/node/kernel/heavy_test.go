package kernel_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

func rollOutToCells(w *World, migration string) {
	for cell, bytes := range map[string]int{"first": 300 << 10, "large": 300 << 10, "tiny": 1} {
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

func TestARequestWithAHeavyMigrationWaitsAsOtherWorkDoes(t *testing.T) {
	InWorld(t, Scripted(`CREATE TABLE t (v)`), func(t *testing.T, w *World) {
		rollOutToCells(w, `INSERT INTO t VALUES (1)`)
		w.Expect(w.Script("first", `SELECT 1`), "200")
		w.Kernel.AssumeHeavy(2)
		busy, rest := context.WithCancel(t.Context())
		defer rest()
		for i := range w.Kernel.Scheduler.Gate.Most() {
			go func() {
				if turn, err := w.Kernel.Scheduler.Enter(busy, sched.Due, fmt.Sprint("busy-", i), 0); err == nil {
					<-busy.Done()
					turn.Leave()
				}
			}()
		}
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
				t.Fatalf("a request did not wait for the node's other work: %s", Describe(<-answer))
			}
		}
		rest()
		for _, answer := range waiting {
			w.ExpectFrom(answer, "200 2.")
		}
	})
}
