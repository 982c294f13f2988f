package runs_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
)

func steer(w *World, cancel bool) {
	Must(w.Operator.SteerRuns(w.T.Context(), cellops.SteerOrder{Cell: "x", Steering: cellops.Steering{ID: "r", Cancel: cancel}}))
}

func TestARestoreBringsBackARunHoweverItHasEnded(t *testing.T) {
	endings := []struct {
		last, state string
		end         func(*World)
	}{
		{"", "done", func(*World) {}},
		{"fail", "failed", func(*World) {}},
		{"sleep:999", "cancelled", func(w *World) { steer(w, true) }},
		{"sleep:999", "cancelled", func(w *World) { post(w, "/cancel", "", "200") }},
	}
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *World, _ *service) {
				random, ending := rand.New(rand.NewPCG(seed, 0)), endings[seed%4]
				var calls []string
				for range 4 {
					calls = append(calls, []string{"step:3", "sleep:3", "write:a sleep:3"}[random.IntN(3)])
				}
				start(w, strings.Join(append(calls, ending.last), " "))
				time.Sleep(time.Duration(random.IntN(10)) * time.Second)
				before := Moment()
				for range random.IntN(3) {
					if time.Sleep(time.Second); random.IntN(2) == 0 {
						rollOut(w)
					} else {
						crash(w)
					}
				}
				time.Sleep(time.Minute)
				ending.end(w)
				expectState(w, 0, ending.state)
				w.RestoreCell("x", before)
				expectState(w, 0, "held")
				steer(w, false)
				time.Sleep(time.Minute)
				ending.end(w)
				expectState(w, 0, ending.state)
			})
		})
	}
}

// pricing is a run that notes what its step has worked out, once it is signalled.
func pricing(price string) App {
	return agent(func(ctx context.Context, run *sluice.Run, _ []byte) error {
		if err := run.Sleep(ctx, "nap", 10*time.Second); err != nil {
			return err
		}
		quoted, err := run.Step(ctx, "quote", func(context.Context, string) ([]byte, error) {
			time.Sleep(5 * time.Second)
			return []byte(price), nil
		})
		if err == nil {
			err = run.Sleep(ctx, "rest", 10*time.Second)
		}
		if err != nil {
			return err
		}
		return note(ctx, run, string(quoted))
	})
}

func TestARestoreToBeforeAReleaseLeavesNoneOfItsResults(t *testing.T) {
	for name, c := range map[string]struct {
		badFor  time.Duration
		verdict cellops.Verdict
	}{
		"the release has written the result":        {time.Minute, cellops.Take},
		"the result is only in the journal":         {20 * time.Second, cellops.StepsOnly},
		"the step has ended only after a roll back": {12 * time.Second, cellops.StepsOnly},
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, pricing("10"), func(t *testing.T, w *World) {
				w.Linked = true
				start(w, "")
				time.Sleep(time.Second)
				w.App = pricing("1000")
				rollOut(w)
				time.Sleep(c.badFor)
				w.App = pricing("10")
				rollOut(w)
				time.Sleep(time.Minute)
				q := cellops.Question{Point: cellops.Point{BeforeRelease: 2}}
				if found := Must(w.Restorer.FindCell(t.Context(), "x", q)); found.Verdict != c.verdict {
					t.Fatalf("the cell is found as %+v", found)
				}
				q.IncludeUnknown = c.verdict != cellops.Take
				found := Must(w.Restorer.FindCell(t.Context(), "x", q))
				_, _, err := w.Restorer.RestoreTo(t.Context(), OrderFor(1, found))
				Check(err)
				steer(w, false)
				w.ExpectLog(time.Minute, "x", "10@3")
			}, WithGrace)
		})
	}
}

// The function of release 2 returns early, after its cell has gone back to other code.
func TestOnlyTheCellsOwnReleaseEndsARun(t *testing.T) {
	s := new(service)
	early := agent(func(context.Context, *sluice.Run, []byte) error {
		time.Sleep(5 * time.Second)
		return nil
	})
	InWorld(t, early, func(t *testing.T, w *World) {
		w.Linked = true
		start(w, "note:whole")
		time.Sleep(time.Second)
		w.App = agent(s.script)
		rollOut(w)
		w.ExpectLog(10*time.Second, "x", "whole@2")
	}, WithGrace)
}

func TestAReaderNeverSplicesTwoRuns(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, _ *service) {
		w.Expect(w.Script("x", `INSERT INTO log (text) VALUES ('made')`), "200")
		noRun := Moment()
		first := start(w, "write:a write:b wait:0")
		time.Sleep(time.Second)
		firstRun := Moment()
		w.RestoreCell("x", noRun)
		second := start(w, "write:c write:d")
		time.Sleep(time.Second)
		w.ExpectMessages("x", follow(w, first+1), 0, restart(0), chunk(second+1, "c"), chunk(second+2, "d"), closed)
		w.RestoreCell("x", firstRun)
		w.ExpectMessages("x", follow(w, second+1), 0, restart(0), chunk(first+1, "a"), chunk(first+2, "b"))
	})
}
