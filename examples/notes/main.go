// Notes is a Sluice app in which each cell keeps a numbered list of notes.
//
//	POST /CELL/notes                    adds the body as a note
//	GET  /CELL/notes?after=5&limit=100  lists notes
//	GET  /CELL/live?after=5             a WebSocket that gets every note after that one
//
// On that socket, a text message adds a note, and a binary one goes to the subscribers without being saved.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"unicode/utf8"

	"sluice.dev/sluice"
)

// version is set with -ldflags "-X main.version=v2".
var version = "v1"

const (
	maxNoteBytes = 1 << 20
	// maxPageBytes keeps a page of large notes within the default limit on an answer.
	maxPageBytes = 56 << 20
)

func main() { sluice.Main(withFault(app(), fault)) }

func app() sluice.App {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /notes", add)
	mux.HandleFunc("GET /notes", list)
	mux.HandleFunc("GET /live", live)
	return sluice.App{
		Migrations: []string{`
			CREATE TABLE notes (seq INTEGER PRIMARY KEY, text TEXT NOT NULL);
			CREATE TABLE early (seq INTEGER, socket TEXT, PRIMARY KEY (seq, socket)) WITHOUT ROWID`,
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Notes-Version", version)
			mux.ServeHTTP(w, r)
		}),
		OnMessage: func(ctx context.Context, _ string, message sluice.Message) error {
			_, err := insert(ctx, string(message.Data))
			return err
		},
		OnSignal: func(ctx context.Context, _ string, message sluice.Message) bool {
			if message.Binary {
				_ = sluice.Signal(ctx, message) // One that is too long is dropped.
			}
			return message.Binary
		},
		OnDrain: resume,
		OnClose: forget,
	}
}

type note struct {
	Seq  int64  `json:"seq"`
	Text string `json:"text"`
}

func add(w http.ResponseWriter, r *http.Request) {
	ctx := r.Context()
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxNoteBytes))
	if err != nil {
		http.Error(w, "a note is up to 1 MiB", http.StatusRequestEntityTooLarge)
		return
	}
	n, err := insert(ctx, string(body))
	reply(w, r, http.StatusCreated, struct {
		Seq int64 `json:"seq"`
	}{n.Seq}, err)
}

func insert(ctx context.Context, text string) (note, error) {
	n := note{Text: text}
	result, err := sluice.Tx(ctx).ExecContext(ctx, `INSERT INTO notes (text) VALUES (?)`, n.Text)
	if err == nil {
		n.Seq, err = result.LastInsertId()
	}
	if err == nil {
		err = publish(ctx, n)
	}
	return n, err
}

func list(w http.ResponseWriter, r *http.Request) {
	ctx, query := r.Context(), r.URL.Query()
	after, badAfter := parameter(query, "after", 0, math.MaxInt64)
	limit, badLimit := parameter(query, "limit", 100, 1000)
	if err := errors.Join(badAfter, badLimit); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	var page struct {
		Count int64  `json:"count"`
		Notes []note `json:"notes"`
	}
	var err error
	page.Notes, page.Count, err = notesAfter(ctx, after, limit, maxPageBytes)
	reply(w, r, http.StatusOK, page, err)
}

// notesAfter returns up to limit notes, and how many the cell has. It returns
// fewer if they may take over maxBytes as JSON, but then one at least.
func notesAfter(ctx context.Context, after, limit int64, maxBytes int) (notes []note, count int64, err error) {
	tx := sluice.Tx(ctx)
	rows, err := tx.QueryContext(ctx, `SELECT seq, text FROM notes WHERE seq > ? ORDER BY seq`, after)
	if err != nil {
		return nil, 0, err
	}
	defer rows.Close()
	notes = []note{}
	full := limit == 0
	for !full && rows.Next() {
		var n note
		if err := rows.Scan(&n.Seq, &n.Text); err != nil {
			return nil, 0, err
		}
		maxBytes -= encodedSize(n.Text)
		if full = maxBytes < 0 && len(notes) > 0 || int64(len(notes)) == limit; !full {
			notes = append(notes, n)
		}
	}
	if err := rows.Err(); err != nil {
		return nil, 0, err
	}
	// Numbers have no gaps, so the highest is the count, and takes no scan.
	if !full && len(notes) > 0 {
		return notes, notes[len(notes)-1].Seq, nil
	}
	err = tx.QueryRowContext(ctx, `SELECT coalesce(max(seq), 0) FROM notes`).Scan(&count)
	return notes, count, err
}

// encodedSize is no less than the size of a text in JSON, where a byte may take six.
func encodedSize(text string) int {
	size := len(text)
	if size < 4<<10 {
		return 6 * size // A thousand of these are no danger.
	}
	for _, r := range text {
		if r < ' ' || r == '"' || r == '\\' || r == utf8.RuneError || r == '\u2028' || r == '\u2029' {
			size += 5
		}
	}
	return size
}

func parameter(query url.Values, name string, fallback, most int64) (int64, error) {
	if !query.Has(name) {
		return fallback, nil
	}
	n, err := strconv.ParseInt(query.Get(name), 10, 64)
	if err != nil || n < 0 || n > most {
		return 0, fmt.Errorf("%s must be a number from 0 to %d", name, most)
	}
	return n, nil
}

func encode(value any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // The values are structs of strings and numbers.
	return bytes.TrimSuffix(text.Bytes(), []byte("\n"))
}

// reply answers with value, or with 500 if there is an error, which undoes the request.
func reply(w http.ResponseWriter, r *http.Request, status int, value any, err error) {
	if err != nil {
		fail(w, r, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	w.Write(append(encode(value), '\n'))
}

func fail(w http.ResponseWriter, r *http.Request, err error) {
	if r.Context().Err() == nil {
		slog.ErrorContext(r.Context(), "request failed", "error", err)
	}
	http.Error(w, "internal error", http.StatusInternalServerError)
}
