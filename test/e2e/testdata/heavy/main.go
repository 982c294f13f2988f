// Heavy is an app that loads 215 MiB before it starts, and whose tasks take 12 s.
package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"sluice.dev/sluice"
)

var model []byte

func main() {
	model = make([]byte, 215<<20)
	sluice.Main(sluice.App{
		Migrations: []string{`CREATE TABLE results (outcome TEXT)`},
		Handler:    http.HandlerFunc(serve),
		OnResult: func(ctx context.Context, _ string, _ []byte, failure error) error {
			_, err := sluice.Tx(ctx).Exec(`INSERT INTO results VALUES (?)`, fmt.Sprint("failure: ", failure))
			return err
		},
	})
}

func serve(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		var outcome string
		_ = sluice.Tx(r.Context()).QueryRow(`SELECT outcome FROM results`).Scan(&outcome) // There may be none yet.
		fmt.Fprint(w, outcome)
		return
	}
	err := sluice.Start(r.Context(), "think", func(ctx context.Context) ([]byte, error) {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(12 * time.Second):
			return model[:1], nil
		}
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}
