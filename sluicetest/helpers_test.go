package sluicetest_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/sluicetest"
)

var notes = []string{`CREATE TABLE notes (text)`}

// routes is a handler whose routes answer with what they return. /notes lists the cell's notes.
type routes map[string]func(ctx context.Context) (any, error)

func (all routes) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	route := all[strings.TrimPrefix(r.URL.Path, "/")]
	if r.URL.Path == "/notes" {
		route = listNotes
	}
	answer, err := route(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	fmt.Fprint(w, answer)
}

func listNotes(ctx context.Context) (any, error) {
	var all string
	err := sluice.Tx(ctx).QueryRow(`SELECT coalesce(group_concat(text, ' '), '') FROM notes`).Scan(&all)
	return all, err
}

func exec(ctx context.Context, statement string, args ...any) error {
	_, err := sluice.Tx(ctx).Exec(statement, args...)
	return err
}

func note(ctx context.Context, text string) error {
	return exec(ctx, `INSERT INTO notes VALUES (?)`, text)
}

// post returns the status and the body of the answer.
func post(t *testing.T, fleet *sluicetest.Fleet, path string) string {
	t.Helper()
	response, err := http.Post(fleet.URL+path, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.Header.Get("Content-Type") == "text/event-stream" {
		return "a stream"
	}
	return fmt.Sprint(response.StatusCode, " ", strings.TrimSpace(string(testkit.Must(io.ReadAll(response.Body)))))
}

func expect(t *testing.T, fleet *sluicetest.Fleet, path, want string) {
	t.Helper()
	if got := post(t, fleet, path); got != want {
		t.Errorf("%s answered %q, want %q", path, got, want)
	}
}

func awaitNotes(t *testing.T, fleet *sluicetest.Fleet, cell, want string) {
	t.Helper()
	testkit.Eventually(t, cell+" has the notes "+want, func() bool { return post(t, fleet, "/"+cell+"/notes") == "200 "+want })
}
