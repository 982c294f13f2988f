package runs_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
)

func TestTheRehearsalHoldsAReleaseUnderWhichARunDiverges(t *testing.T) {
	s := new(service)
	th := NewTheatre(t, agent(s.script))
	th.Must("POST", "idle", "/", `INSERT INTO log (text) VALUES ('no run')`)
	th.Must("POST", "x", "/start", "step:0 note:once wait:0 step:0")
	Eventually(t, "the run waits", func() bool { return th.Must("POST", "x", "/state", "") == "waiting." })

	edited := func(old, now string) App {
		return agent(func(ctx context.Context, run *sluice.Run, input []byte) error {
			return s.script(ctx, run, []byte(strings.Replace(string(input), old, now, 1)))
		})
	}
	lacking := agent(nil)
	lacking.Runs = nil
	for i, c := range []struct {
		app      App
		rollback bool
		want     string
	}{
		{edited("wait:0 step:0", "write:new wait:5 sleep:1"), false, ""},
		{edited("note:once", "step:0"), false, `diverges at call 2: its journal has transact "note", and the code calls step "call"`},
		{edited("wait:0", "sleep:1"), false, `diverges at call 3: its journal has waitFor "go", and the code calls sleep "nap"`},
		{edited("wait:0 step:0", ""), false, `diverges at call 3: its journal has waitFor "go", and the code returns`},
		{lacking, false, `the release has no run named "agent"`},
		{lacking, true, ""},
	} {
		order := control.RehearsalOrder{To: th.Start(i+2, c.app).Identity, Ranges: EveryCell, Rollback: c.rollback}
		r := th.Await(order, func(r *control.Rehearsal) bool { return len(r.Failures)+len(r.Passed) > 0 })
		switch {
		case c.want == "" && len(r.Failures) == 0:
		case c.want == "" || len(r.Failures) != 1 || r.Failures[0].Fault != control.FaultRun || r.Failures[0].Cell != "x" || !strings.HasSuffix(r.Failures[0].Cause, c.want):
			t.Errorf("release %d has the failures %+v, want %q", i+2, r.Failures, c.want)
		}
	}
	s.expectCalls(t, "0@1")
}

func TestRunsThatARollbackHasLeftAreRehearsed(t *testing.T) {
	s, lacking := new(service), agent(nil)
	lacking.Runs = nil
	th := NewTheatre(t, agent(s.script))
	th.Must("POST", "x", "/start", "step:0 wait:0")
	Eventually(t, "the run waits", func() bool { return th.Must("POST", "x", "/state", "") == "waiting." })
	rollback := th.Start(2, lacking)
	Check(th.HandOff(rollback))

	renamed := agent(func(ctx context.Context, run *sluice.Run, _ []byte) error { return note(ctx, run, "") })
	other := agent(nil)
	other.Runs = map[string]sluice.RunFunc{"other": s.script}
	for i, c := range []struct {
		app      App
		failures int
	}{{renamed, 1}, {agent(s.script), 0}, {other, 0}} {
		order := control.RehearsalOrder{To: th.Start(i+3, c.app).Identity, Ranges: EveryCell}
		if r := th.Await(order, func(r *control.Rehearsal) bool { return len(r.Failures)+len(r.Passed) > 0 }); len(r.Failures) != c.failures {
			t.Errorf("release %d has the failures %+v", i+3, r.Failures)
		}
	}
}

// BenchmarkReplay ends a wait of a run whose journal has 1,000 results of 2 KiB. It reads the journal, replays it, and saves the next wait.
func BenchmarkReplay(b *testing.B) {
	replayed := make(chan struct{})
	w := NewWorld(b, agent(func(ctx context.Context, run *sluice.Run, _ []byte) (err error) {
		for range 1000 {
			Must(run.Step(ctx, "call", func(context.Context, string) ([]byte, error) { return make([]byte, 2<<10), nil }))
		}
		for replayed <- (struct{}{}); err == nil; {
			_, err = run.WaitFor(ctx, "go", time.Hour)
		}
		return err
	}))
	post(w, "/start", "", "200")
	<-replayed
	for b.Loop() {
		post(w, "/signal", "", "200")
		<-replayed
	}
}
