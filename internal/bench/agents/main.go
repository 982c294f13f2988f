// Agents is the app of the benchmark's workload of that name. Each cell is the memory of one agent.
//
// It answers POST /notes and GET /notes as the notes example does, so one checker judges both apps. Behind those routes it
// does more: it keeps long notes in rows of 4 kB, indexes notes with FTS5, mails another cell and sets timers. Clients cannot
// see that work, so the app checks it, and answers 409 for a cell in which any of it has gone wrong.
//
// It imports only the library, so that it builds against any version of Sluice.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"sluice.dev/sluice"
)

// These are set with -ldflags, as in the notes example. Version v0 lacks laterTables, and can only add notes.
var version, migration = "v1", ""

const firstTables = `
	CREATE TABLE notes (seq INTEGER PRIMARY KEY, text TEXT NOT NULL, first_part INTEGER NOT NULL, parts INTEGER NOT NULL);
	CREATE TABLE parts (id INTEGER PRIMARY KEY, text TEXT NOT NULL, sum INTEGER NOT NULL);
	CREATE TABLE totals (notes INTEGER NOT NULL, parts INTEGER NOT NULL, wrong TEXT NOT NULL);
	INSERT INTO totals VALUES (0, 0, '')`

// laterTables are added to cells that have data already, so their root pages differ from cell to cell.
const laterTables = `
	CREATE VIRTUAL TABLE search USING fts5 (words, content='');
	CREATE TABLE owed (seq INTEGER PRIMARY KEY);
	CREATE TABLE peers (name TEXT PRIMARY KEY, sent INTEGER NOT NULL DEFAULT 0, had INTEGER NOT NULL DEFAULT 0) WITHOUT ROWID`

func main() { sluice.Main(app()) }

func hasLaterTables() bool { return version != "v0" }

func app() sluice.App {
	migrations := []string{firstTables}
	if hasLaterTables() {
		migrations = append(migrations, laterTables)
	}
	if migration != "" {
		migrations = append(migrations, strings.Split(migration, "/* next */")...)
	}
	mux := http.NewServeMux()
	mux.Handle("POST /notes", route(http.StatusCreated, add))
	mux.Handle("GET /notes", route(http.StatusOK, list))
	return sluice.App{Migrations: migrations, Handler: mux, OnMail: onMail, OnTimer: onTimer}
}

var (
	errWrong     = errors.New("wrong")
	errUnsettled = errors.New("a letter or a timer is outstanding")
)

// route answers with what handle returns, as JSON.
func route(status int, handle func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Notes-Version", version)
		switch answer, err := handle(r); {
		case errors.Is(err, errWrong):
			http.Error(w, err.Error(), http.StatusConflict)
		case errors.Is(err, errUnsettled):
			http.Error(w, err.Error(), http.StatusTooEarly)
		case err != nil:
			http.Error(w, err.Error(), http.StatusInternalServerError)
		default:
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(status)
			_ = json.NewEncoder(w).Encode(answer) // The answers are strings and numbers.
		}
	}
}

func exec(ctx context.Context, statement string, args ...any) error {
	_, err := sluice.Tx(ctx).ExecContext(ctx, statement, args...)
	return err
}

// number runs a statement whose result is one number.
func number(ctx context.Context, statement string, args ...any) (n int64, err error) {
	err = sluice.Tx(ctx).QueryRowContext(ctx, statement, args...).Scan(&n)
	return n, err
}
