// Followed is an app in which one request causes every other kind of work, and each kind logs a line.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"time"

	"sluice.dev/sluice"
)

// ledgers is so many that some are on another node than any given cell.
const ledgers = 24

func main() {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /order", func(w http.ResponseWriter, r *http.Request) {
		if err := order(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	mux.HandleFunc("/id", func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		slog.Default().WithGroup("app").InfoContext(ctx, "telling the id", "rehearsing", sluice.Rehearsing(ctx))
		if r.Method == http.MethodPost {
			if _, err := sluice.Tx(ctx).ExecContext(ctx, "INSERT INTO requests VALUES (?)", sluice.RequestID(ctx)); err != nil {
				panic(err)
			}
		}
		fmt.Fprint(w, sluice.RequestID(ctx))
	})
	mux.HandleFunc("POST /panic", func(_ http.ResponseWriter, r *http.Request) {
		slog.InfoContext(r.Context(), "about to fail", "key", os.Getenv("KEY"))
		panic("out of stock")
	})
	sluice.Main(sluice.App{
		Handler: mux, Migrations: []string{"CREATE TABLE requests (id TEXT)"},
		OnMail:     func(ctx context.Context, _ string, _ []byte) error { return say(ctx, "mail") },
		OnTimer:    func(ctx context.Context, _ string, _ []byte) error { return say(ctx, "timer") },
		OnProgress: func(ctx context.Context, _ string, _ []byte) error { return say(ctx, "progress") },
		OnResult:   func(ctx context.Context, _ string, _ []byte, _ error) error { return say(ctx, "result") },
		OnAsk:      func(ctx context.Context, _ string, _ []byte) ([]byte, error) { return nil, say(ctx, "question") },
	})
}

func say(ctx context.Context, work string) error {
	slog.InfoContext(ctx, "did-"+work)
	return nil
}

func order(ctx context.Context) error {
	_, err := sluice.Ask(ctx, "stock", nil)
	for i := range ledgers {
		err = errors.Join(err, sluice.Mail(ctx, fmt.Sprint("ledger-", i), nil))
	}
	sluice.Go(ctx, func(ctx context.Context) {
		_ = sluice.Transact(ctx, func(ctx context.Context) error { return say(ctx, "transaction") }) // The test misses the line.
	})
	return errors.Join(err, sluice.SetTimer(ctx, "ship", time.Now(), nil),
		sluice.Start(ctx, "charge", func(ctx context.Context) ([]byte, error) {
			return nil, errors.Join(say(ctx, "task"), sluice.Progress(ctx, nil))
		}))
}
