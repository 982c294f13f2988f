package sluicetest_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/sluicetest"
)

func TestASavepointUndoesCallsToTheLibrary(t *testing.T) {
	undone := func(ctx context.Context, call func(context.Context) error) error {
		return errors.Join(exec(ctx, `SAVEPOINT s`), call(ctx), exec(ctx, `ROLLBACK TO s`), exec(ctx, `RELEASE s`))
	}
	stream := func(ctx context.Context) error {
		_, err := sluice.Stream(ctx)
		return err
	}
	fleet := sluicetest.New(t, sluice.App{
		Migrations: notes,
		OnMail:     func(ctx context.Context, from string, _ []byte) error { return note(ctx, from) },
		Handler: routes{
			"note":   func(ctx context.Context) (any, error) { return "done", note(ctx, "kept") },
			"delete": func(ctx context.Context) (any, error) { return "done", undone(ctx, sluice.Delete) },
			"purge":  func(ctx context.Context) (any, error) { return "done", undone(ctx, sluice.Purge) },
			"stream": func(ctx context.Context) (any, error) { return "done", undone(ctx, stream) },
			"mail": func(ctx context.Context) (any, error) {
				return "done", errors.Join(undone(ctx, sluice.Delete), sluice.Mail(ctx, "bob", nil))
			},
			"stream-again": func(ctx context.Context) (any, error) { return "", errors.Join(undone(ctx, stream), stream(ctx)) },
			"delete-first": func(ctx context.Context) (any, error) {
				return "done", errors.Join(sluice.Delete(ctx), undone(ctx, sluice.Purge))
			},
		},
	})
	for _, route := range []string{"note", "delete", "purge", "stream", "mail"} {
		expect(t, fleet, "/ada/"+route, "200 done")
		expect(t, fleet, "/ada/notes", "200 kept")
	}
	awaitNotes(t, fleet, "bob", "ada")
	expect(t, fleet, "/ada/stream-again", "a stream")
	expect(t, fleet, "/bob/delete-first", "200 done")
	expect(t, fleet, "/bob/notes", "200 ")
}

func TestACallAsTheHandlerReturnsTakesEffectOrFails(t *testing.T) {
	late := make(chan int)
	fleet := sluicetest.New(t, sluice.App{
		Migrations: notes,
		Handler: routes{
			"late": func(ctx context.Context) (any, error) {
				running := make(chan struct{})
				go func() {
					close(running)
					set := 0
					for sluice.SetTimer(ctx, fmt.Sprint(set), time.Now().Add(time.Hour), nil) == nil {
						set++
						runtime.Gosched()
					}
					late <- set
				}()
				<-running
				return "done", nil
			},
			"timers": func(ctx context.Context) (any, error) {
				var count int
				if err := sluice.SetTimer(ctx, "next", time.Now().Add(time.Hour), nil); err != nil {
					return nil, err
				}
				err := sluice.Tx(ctx).QueryRow(`SELECT count(*) - 1 FROM _sluice_timers`).Scan(&count)
				return count, err
			},
		},
	})
	for i := 0; i < 200 && !t.Failed(); i++ {
		expect(t, fleet, fmt.Sprint("/cell", i, "/late"), "200 done")
		expect(t, fleet, fmt.Sprint("/cell", i, "/timers"), fmt.Sprint("200 ", <-late))
	}
}

func TestAFarTimerWaits(t *testing.T) {
	fleet := sluicetest.New(t, sluice.App{
		Migrations: notes,
		OnTimer:    func(ctx context.Context, name string, _ []byte) error { return note(ctx, name) },
		Handler: routes{"set": func(ctx context.Context) (_ any, err error) {
			for name, at := range map[string]time.Time{
				"far": time.Unix(1<<62, 0), "largest": time.Unix(math.MaxInt64-62135596800, 999999999), "wrapped": time.Unix(math.MaxInt64, 0),
				"past": time.Unix(-1<<53-1<<52, 0), "now": time.Now(),
			} {
				err = errors.Join(err, sluice.SetTimer(ctx, name, at, nil))
			}
			return "done", err
		}},
	})
	expect(t, fleet, "/ada/set", "200 done")
	awaitNotes(t, fleet, "ada", "past now")
}

// Each of these calls is its cell's first, so Sluice has to make tables for it.
func TestRollingBackToASavepointLeavesQueriesOpen(t *testing.T) {
	noteOdd := func(ctx context.Context, call func(context.Context) error) error {
		rows, err := sluice.Tx(ctx).Query(`SELECT n FROM numbers`)
		if err != nil {
			return err
		}
		defer rows.Close()
		for n := 0; rows.Next(); {
			err = errors.Join(err, rows.Scan(&n), exec(ctx, `SAVEPOINT s`), note(ctx, fmt.Sprint(n)), call(ctx))
			if n%2 == 0 {
				err = errors.Join(err, exec(ctx, `ROLLBACK TO s`))
			}
			err = errors.Join(err, exec(ctx, `RELEASE s`))
		}
		return errors.Join(err, rows.Err())
	}
	with := func(call func(context.Context) error) func(context.Context) (any, error) {
		return func(ctx context.Context) (any, error) { return "done", noteOdd(ctx, call) }
	}
	fleet := sluicetest.New(t, sluice.App{
		Migrations: append(notes[:1:1], `CREATE TABLE numbers AS SELECT value AS n FROM generate_series(1, 3)`),
		OnMail: func(ctx context.Context, _ string, _ []byte) error {
			return noteOdd(ctx, func(context.Context) error { return nil })
		},
		Handler: routes{
			"mail":  with(func(ctx context.Context) error { return sluice.Mail(ctx, "recipient", nil) }),
			"timer": with(func(ctx context.Context) error { return sluice.SetTimer(ctx, "t", time.Now().Add(time.Hour), nil) }),
			"own":   with(func(ctx context.Context) error { return exec(ctx, `CREATE TABLE IF NOT EXISTS own (v)`) }),
		},
	})
	for _, route := range []string{"mail", "timer"} {
		expect(t, fleet, "/"+route+"/"+route, "200 done")
		expect(t, fleet, "/"+route+"/notes", "200 1 3")
	}
	awaitNotes(t, fleet, "recipient", "1 3 1 3")
	expect(t, fleet, "/own/own", "500 sqlite3: abort due to ROLLBACK") // As in any SQLite.
}

func TestALetterToItselfCanDeleteACell(t *testing.T) {
	fleet := sluicetest.New(t, sluice.App{
		Migrations: notes,
		OnMail:     func(ctx context.Context, _ string, _ []byte) error { return sluice.Delete(ctx) },
		Handler: routes{"leave": func(ctx context.Context) (any, error) {
			err := errors.Join(note(ctx, "here"), sluice.Mail(ctx, sluice.Cell(ctx), nil))
			return errors.Is(sluice.Delete(ctx), sluice.ErrMailWaiting), err
		}},
	})
	for range 2 {
		expect(t, fleet, "/ada/leave", "200 true")
		awaitNotes(t, fleet, "ada", "")
	}
}
