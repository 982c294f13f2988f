package runs_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/node/app"
	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestEachStepIsEvidence(t *testing.T) {
	InWorld(t, agent(func(ctx context.Context, run *sluice.Run, _ []byte) error {
		for _, failure := range []error{errors.New("no"), errors.New("no"), nil} {
			_, _ = run.Step(ctx, "pay", func(context.Context, string) ([]byte, error) { return nil, failure }) // The run retries.
			if err := run.Sleep(ctx, "retry", time.Second); err != nil {
				return err
			}
		}
		return nil
	}), func(_ *testing.T, w *World) {
		start(w, "")
		expectState(w, time.Minute, "done")
		w.ExpectSeries("tasks in Step of agent", 3, 2, 0)
		w.ExpectSeries("tasks in Run", 4, 0, 0)
	})
}

func TestARunWhoseLegsAreLostIsStuckAndNoSuccess(t *testing.T) {
	InWorld(t, agent(func(context.Context, *sluice.Run, []byte) error { return app.ErrProcessLost }), func(t *testing.T, w *World) {
		start(w, "")
		expectState(w, long, "stuck")
		if r := listed(w); !strings.Contains(r.Reason, "keeps being lost") || w.Traffic().StoppedRuns.Stuck != 1 {
			t.Errorf("the run is %+v", r)
		}
		w.ExpectSeries("tasks in Run", 3, 3, 0) // The retries are no evidence.
	})
}

func TestNoLegBeginsInASuspendedCell(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, s *service) {
		start(w, "step:100")
		for range 2 {
			time.Sleep(5 * time.Second)
			w.Crash()
			w.Link()
		}
		time.Sleep(10 * time.Second)
		w.Expect(w.Request("x", "/state"), "refused: the cell is suspended")
		s.expectCalls(t, "0@1 0@1")
		expectState(w, 3*time.Minute, "done")
	})
}
