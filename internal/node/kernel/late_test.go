package kernel_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestWorkThatAGoroutineLosesAfterItsHandlerCountsAsAnError(t *testing.T) {
	uses := map[string]func(context.Context){
		"/ask":      func(ctx context.Context) { _, _ = sluice.Ask(ctx, "b", nil) },
		"/sql":      func(ctx context.Context) { _, _ = sluice.Tx(ctx).Exec(`CREATE TABLE late (v)`) },
		"/send":     func(ctx context.Context) { _ = sluice.Broadcast(ctx, sluice.Message{}) },
		"/transact": func(ctx context.Context) { _ = sluice.Transact(ctx, func(context.Context) error { return nil }) },
		"/progress": func(ctx context.Context) { _ = sluice.Progress(ctx, nil) },
		"/memo":     func(ctx context.Context) { _, _ = sluice.Memo(ctx, "key", func() (int, error) { return 1, nil }) },
		"/failed":   func(ctx context.Context) { _ = sluice.Broadcast(ctx, sluice.Message{}) },
	}
	app := App{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.AfterFunc(time.Second, func() { uses[r.URL.Path](r.Context()) })
		if r.URL.Path == "/failed" {
			w.WriteHeader(http.StatusInternalServerError)
		}
	})}
	InWorld(t, app, func(t *testing.T, w *World) {
		// A handler that has failed is counted once, and a question is no work.
		for errors, path := range []string{"/ask", "/failed", "/sql", "/send", "/transact", "/progress", "/memo"} {
			<-w.Attempt(w.Request("a", path))
			time.Sleep(2 * time.Second)
			if got := w.Kernel.Traffic(); got.Errors != uint64(errors) {
				t.Errorf("after %s, there are %d errors in %d requests", path, got.Errors, got.Requests)
			}
		}
	})
}
