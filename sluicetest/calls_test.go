package sluicetest_test

import (
	"context"
	"errors"
	"fmt"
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
