package sluicetest_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/sluicetest"
)

const day = 24 * time.Hour

// Each day's timer starts a task, whose result is mailed to a cell that fails on its first two letters.
func TestAdvanceRunsTimersTasksAndMailThroughACrashAndADeploy(t *testing.T) {
	t.Parallel()
	var tries atomic.Int64
	app := sluice.App{
		Migrations: notes,
		Handler: routes{"start": func(ctx context.Context) (any, error) {
			return "set", sluice.SetTimer(ctx, "daily", time.Now().Add(day), nil)
		}},
		OnTimer: func(ctx context.Context, name string, _ []byte) error {
			task := func(context.Context) ([]byte, error) { return []byte("x"), nil }
			return errors.Join(sluice.Start(ctx, "work", task), sluice.SetTimer(ctx, name, time.Now().UTC().Add(day), nil))
		},
		OnResult: func(ctx context.Context, _ string, result []byte, err error) error {
			return errors.Join(err, sluice.Mail(ctx, "bob", result))
		},
		OnMail: func(ctx context.Context, _ string, payload []byte) error {
			if tries.Add(1) <= 2 {
				return errors.New("not yet")
			}
			return note(ctx, string(payload))
		},
	}
	fleet := sluicetest.New(t, app)
	expect(t, fleet, "/ada/start", "200 set")
	testkit.Must(0, fleet.Advance(day-time.Hour))
	expect(t, fleet, "/bob/notes", "200 ")
	testkit.Must(0, fleet.Advance(2*day))
	expect(t, fleet, "/bob/notes", "200 x x")
	testkit.Must(0, fleet.Crash())
	testkit.Must(0, fleet.Advance(2*time.Hour))
	expect(t, fleet, "/bob/notes", "200 x x x")
	testkit.Must(0, fleet.Deploy(app))
	testkit.Must(0, fleet.Advance(day))
	expect(t, fleet, "/bob/notes", "200 x x x x")
	if fleet.Advance(-time.Second) == nil || fleet.Advance(101*365*day) == nil {
		t.Error("the clock went back, or past its limit")
	}
}

func TestARunsStepRepeatsAfterACrashAndNotAfterADeploy(t *testing.T) {
	t.Parallel()
	calls, answers := make(chan string, 8), make(chan struct{})
	app := sluice.App{
		Migrations: notes,
		Handler:    routes{"start": func(ctx context.Context) (any, error) { return "started", sluice.StartRun(ctx, "job", "job", nil) }},
		Runs: map[string]func(context.Context, *sluice.Run, []byte) error{"job": func(ctx context.Context, run *sluice.Run, _ []byte) error {
			if _, err := run.Step(ctx, "call", func(ctx context.Context, key string) ([]byte, error) {
				calls <- key
				select {
				case <-answers:
					return nil, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}); err != nil {
				return err
			}
			if err := run.Sleep(ctx, "rest", day); err != nil {
				return err
			}
			_, waited := run.WaitFor(ctx, "approval", day)
			_, err := run.Transact(ctx, "save", func(ctx context.Context) ([]byte, error) { return nil, note(ctx, fmt.Sprint(waited != nil)) })
			return err
		}},
	}
	fleet := sluicetest.New(t, app)
	expect(t, fleet, "/ada/start", "200 started")
	first := <-calls
	testkit.Must(0, fleet.Crash())
	if again := <-calls; again != first {
		t.Errorf("the step's keys are %s and %s", first, again)
	}
	testkit.Must(0, fleet.Deploy(app))
	close(answers)
	testkit.Must(0, fleet.Advance(2*day-time.Hour))
	expect(t, fleet, "/ada/notes", "200 ")
	testkit.Must(0, fleet.Advance(2*time.Hour))
	expect(t, fleet, "/ada/notes", "200 true")
	if len(calls) > 0 {
		t.Error("the deploy has repeated the step")
	}
}

func TestATaskThatACrashHasCutShortGetsItsResult(t *testing.T) {
	t.Parallel()
	fleet := sluicetest.New(t, sluice.App{
		Migrations: notes,
		Handler: routes{"start": func(ctx context.Context) (any, error) {
			return "started", sluice.Start(ctx, "work", func(ctx context.Context) ([]byte, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
		}},
		OnResult: func(ctx context.Context, _ string, _ []byte, err error) error {
			return note(ctx, fmt.Sprint(errors.Is(err, sluice.ErrTaskLost)))
		},
	})
	expect(t, fleet, "/ada/start", "200 started")
	testkit.Must(0, fleet.Crash())
	testkit.Must(0, fleet.Advance(time.Minute))
	expect(t, fleet, "/ada/notes", "200 true")
}
