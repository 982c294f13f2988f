package settle_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

// withoutOrigins has the history that a program of protocol 3 leaves once it has packed it.
type withoutOrigins struct{ engine.Engine }

func (e withoutOrigins) Steps(ctx context.Context, cell string, since cellops.Point) (cellops.Steps, error) {
	steps, err := e.Engine.Steps(ctx, cell, since)
	for i := range steps {
		steps[i].Origin = cellops.Origin{}
	}
	return steps, err
}

func TestMailIsSettledAlthoughAnOlderProgramDroppedTheRestoresOrigins(t *testing.T) {
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		w.Expect(w.Mailing("a", "early 1", "late 1", "spared 1"), "200")
		time.Sleep(Archived)
		then := Moment()
		for _, text := range []string{"2", "3"} {
			w.Expect(w.Mailing("a", "early "+text, "late "+text, "spared "+text), "200")
			time.Sleep(Archived)
		}
		r := w.PlanMail(BackTo(then), "early", "late", "spared")
		r.Hold()
		for _, f := range r.Found {
			if f.Cell != "spared" {
				r.Obey(OrderFor(r.ID, f))
			}
		}
		for range 3 {
			time.Sleep(2 * time.Second)
			w.Expect(w.Script("early", `INSERT INTO log VALUES ('w')`), "200")
		}
		synctest.Wait()
		w.Kernel.Engine = withoutOrigins{w.Kernel.Engine}

		order := letters.ChangesOrder{Scope: letters.Scope{Range: keyspace.Root, Restore: r.ID}, Moves: r.Moves}
		if taken := Must(w.Settler.Changes(t.Context(), order)).Cells; len(taken) != 2 {
			t.Errorf("%d cells count as restored, want 2", len(taken))
		}
		if listed := r.Rounds(false); listed != nil {
			t.Errorf("settling lists %q", listed)
		}
		r.Release()
		w.ExpectLog(Archived, "early", "a:1 w w w a:2 a:3")
		w.ExpectLog(0, "late", "a:1 a:2 a:3")
		w.ExpectLog(0, "spared", "a:1 a:2 a:3")
	})
}
