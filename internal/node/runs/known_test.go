package runs_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/testkit"
)

func TestFLOW3ASignalThatItsRunNeverAwaitsReachesAWait(t *testing.T) {
	var state, got string
	inWorld(t, func(_ *testing.T, w *World, _ *service) {
		start(w, "wait:1 step:10")
		time.Sleep(5 * time.Second)
		post(w, "/signal", "yes", "200")
		time.Sleep(time.Minute)
		state, got = listed(w).State, Describe(<-w.Attempt(w.Script("x", `SELECT count(*) FROM log WHERE text LIKE 'yes%'`)))
	})
	testkit.KnownIssue(t, got == "200 0." && state == "done", "the run is %s, and the count of signals that it took is %s", state, got)
}

func TestFLOW8AStepThatNeverEndsCountsAgainstItsRelease(t *testing.T) {
	var calls uint64
	inWorld(t, func(_ *testing.T, w *World, _ *service) {
		start(w, "step:1000000")
		time.Sleep(long)
		calls = w.Series()["tasks"].Calls
	})
	testkit.KnownIssue(t, calls == 0, "after %v the evidence has %d calls", long, calls)
}

// The step's progress makes a goroutine write. In a replay the goroutine has the result at once, and writes between the calls.
func TestKN9AGoroutineThatWritesBesideAStepWritesOnce(t *testing.T) {
	var got string
	InWorld(t, agent(func(ctx context.Context, run *sluice.Run, _ []byte) error {
		written, began := make(chan error, 1), false
		write := func() { written <- run.Write(ctx, "token") }
		_, err := run.Step(ctx, "ask", func(context.Context, string) ([]byte, error) {
			began = true
			go write()
			time.Sleep(5 * time.Second)
			return nil, nil
		})
		if !began {
			go write()
		}
		return cmp.Or(err, <-written)
	}), func(_ *testing.T, w *World) {
		w.Linked = true
		start(w, "")
		time.Sleep(time.Second)
		rollOut(w)
		expectState(w, time.Minute, "done")
		got = Describe(<-w.Attempt(w.Script("x", `SELECT count(*) FROM _sluice_run_items WHERE list = 'output'`)))
	}, WithGrace)
	testkit.KnownIssue(t, got != "200 1.", "the count of chunks is %s", got)
}
