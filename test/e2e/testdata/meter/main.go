// Meter is an app whose cells count their writes and their sockets' messages, and can be made slow or talkative.
package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"sluice.dev/sluice"
)

var version = "v1"

func add(ctx context.Context) error {
	_, err := sluice.Tx(ctx).Exec(`UPDATE meter SET n = n + 1`)
	return err
}

// awaitFile is a task that ends once $DIR/go exists.
func awaitFile(ctx context.Context) ([]byte, error) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join(os.Getenv("DIR"), "go")); err == nil {
			return nil, nil
		}
	}
	return nil, ctx.Err()
}

func main() {
	mux := http.NewServeMux()
	handle := func(pattern string, f func(context.Context) error) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			var state string
			err := f(r.Context())
			if err == nil {
				err = sluice.Tx(r.Context()).QueryRow(`SELECT n || task FROM meter`).Scan(&state)
			}
			if err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
				return
			}
			w.Header().Set("Meter-Version", version)
			fmt.Fprint(w, state)
		})
	}
	handle("GET /read", func(context.Context) error { return nil })
	handle("POST /add", add)
	handle("POST /start", func(ctx context.Context) error { return sluice.Start(ctx, "wait", awaitFile) })
	handle("POST /slow", func(context.Context) error {
		time.Sleep(3 * time.Second)
		return nil
	})
	handle("POST /grow", func(ctx context.Context) error {
		_, err := sluice.Tx(ctx).Exec(`INSERT INTO large VALUES (zeroblob(1000000))`)
		return err
	})
	handle("GET /live", func(ctx context.Context) error {
		_, err := sluice.Accept(ctx)
		return err
	})
	mux.HandleFunc("POST /conflict", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, strings.Repeat("x", 1<<20), http.StatusConflict)
	})
	sluice.Main(sluice.App{
		Handler:    mux,
		Migrations: []string{`CREATE TABLE meter (n, task); INSERT INTO meter VALUES (0, ''); CREATE TABLE large (v)`},
		OnMessage:  func(ctx context.Context, _ string, _ sluice.Message) error { return add(ctx) },
		OnResult: func(ctx context.Context, _ string, _ []byte, failure error) error {
			_, err := sluice.Tx(ctx).Exec(`UPDATE meter SET task = iif(?, ' done', ' lost')`, failure == nil)
			return err
		},
	})
}
