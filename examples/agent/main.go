// Agent is a Sluice app in which each cell is an agent with an inbox. It answers
// its messages in order by asking a model, a slow service at MODEL_URL that takes
// and returns plain text. Its cell keeps serving while it waits.
//
//	POST /CELL/inbox?delay=1h  adds the body as a message, now or after a delay
//	GET  /CELL/inbox           lists the last hundred messages and their replies
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"log"
	"log/slog"
	"net/http"
	"os"
	"time"

	"sluice.dev/sluice"
)

const maxTextBytes = 64 << 10

func main() {
	url := os.Getenv("MODEL_URL")
	if url == "" {
		log.Fatal("set MODEL_URL under env in the fleet file")
	}
	sluice.Main((&agent{modelURL: url, retryAfter: 5 * time.Second}).app())
}

type agent struct {
	modelURL string
	// retryAfter is how long a call that has failed, or was lost with its node, waits to be made again.
	retryAfter time.Duration
}

func (a *agent) app() sluice.App {
	mux := http.NewServeMux()
	mux.Handle("POST /inbox", fallible(a.post))
	mux.Handle("GET /inbox", fallible(list))
	return sluice.App{
		Handler: mux,
		Migrations: []string{`
			CREATE TABLE inbox (id INTEGER PRIMARY KEY, call TEXT NOT NULL, text TEXT NOT NULL, reply TEXT);
			CREATE INDEX unanswered ON inbox (id) WHERE reply IS NULL`,
		},
		OnResult: a.record,
		OnTimer: func(ctx context.Context, name string, payload []byte) error {
			if name == retryTimer {
				return a.think(ctx)
			}
			return a.deliver(ctx, string(payload))
		},
	}
}

// fallible answers an error with 500, which undoes the request.
type fallible func(http.ResponseWriter, *http.Request) error

func (f fallible) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := f(w, r); err != nil {
		slog.ErrorContext(r.Context(), "request failed", "error", err)
		http.Error(w, "internal error", http.StatusInternalServerError)
	}
}

func (a *agent) post(w http.ResponseWriter, r *http.Request) error {
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxTextBytes))
	var delay time.Duration
	if given := r.URL.Query().Get("delay"); given != "" && err == nil {
		delay, err = time.ParseDuration(given)
	}
	switch {
	case err != nil:
		http.Error(w, err.Error(), http.StatusBadRequest)
		return nil
	case delay > 0:
		err = sluice.SetTimer(r.Context(), "deliver "+rand.Text(), time.Now().Add(delay), text)
	default:
		err = a.deliver(r.Context(), string(text))
	}
	if err == nil {
		w.WriteHeader(http.StatusAccepted)
	}
	return err
}

type message struct {
	ID    int64   `json:"id"`
	Text  string  `json:"text"`
	Reply *string `json:"reply"`
}

func list(w http.ResponseWriter, r *http.Request) error {
	rows, err := sluice.Tx(r.Context()).QueryContext(r.Context(),
		`SELECT id, text, reply FROM inbox WHERE id > (SELECT max(id) - 100 FROM inbox) ORDER BY id`)
	if err != nil {
		return err
	}
	defer rows.Close()
	messages := []message{}
	for rows.Next() {
		var m message
		if err := rows.Scan(&m.ID, &m.Text, &m.Reply); err != nil {
			return err
		}
		messages = append(messages, m)
	}
	if err := rows.Err(); err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(w).Encode(messages)
}
