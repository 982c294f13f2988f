// Editor is a Sluice app of shared documents. Open /doc-plans/ in two browsers.
//
// A cell named doc-NAME is a document, which anybody who is signed in may edit:
//
//	GET  /doc-NAME/                the page
//	GET  /doc-NAME/live            a WebSocket of edits, which are saved, and cursors, which are not
//	POST /doc-NAME/answers         asks a model the question in the body
//	GET  /doc-NAME/answers/{id}    its answer, as server-sent events
//
// A cell named user-NAME is that user's index, which documents keep up to date by mail:
//
//	GET  /user-NAME/search?q=TEXT  finds words in the documents that the user has opened
//
// It believes whatever name a browser gives. Replace whoIs before anybody else can reach it.
package main

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"regexp"
	"strings"

	"sluice.dev/sluice"
)

const docPrefix, userPrefix = "doc-", "user-"

//go:embed page
var files embed.FS

// Both kinds of cell have the one schema, and leave the other's tables empty.
var migrations = []string{documentSchema + answerSchema + indexSchema}

func main() { sluice.Main(app(modelAt(os.Getenv("MODEL_URL")))) }

func app(ask model) sluice.App {
	page, _ := fs.Sub(files, "page") // It is embedded.
	answers := answers{ask}
	mux := http.NewServeMux()
	mux.Handle("GET /live", in(docPrefix, join))
	mux.Handle("POST /answers", in(docPrefix, answers.create))
	mux.Handle("GET /answers/{id}", in(docPrefix, answers.follow))
	mux.Handle("GET /search", in(userPrefix, search))
	return sluice.App{
		Migrations: migrations,
		Handler:    mux,
		Admit:      admit(http.FileServerFS(page)),
		OnSignal:   moveCursor,
		OnMessage:  applyEdit,
		OnClose:    leave,
		OnTimer:    publish,
		OnMail:     index,
		OnProgress: answers.grow,
		OnResult:   answers.finish,
	}
}

var validName = regexp.MustCompile(`^[a-z0-9-]{1,40}$`)

// whoIs stands in for a real sign-in, such as a session cookie that it would verify.
func whoIs(r *http.Request) (user string, ok bool) {
	user = r.URL.Query().Get("user")
	return user, validName.MatchString(user)
}

// admit serves the page itself, which so touches no cell.
func admit(page http.Handler) func(http.ResponseWriter, *http.Request) (string, bool) {
	return func(w http.ResponseWriter, r *http.Request) (string, bool) {
		cell := sluice.Cell(r.Context())
		doc, isDoc := strings.CutPrefix(cell, docPrefix)
		isDoc = isDoc && validName.MatchString(doc)
		user, signedIn := whoIs(r)
		switch {
		case isDoc && (r.URL.Path == "/" || strings.HasSuffix(r.URL.Path, ".js") || strings.HasSuffix(r.URL.Path, ".css")):
			w.Header().Set("Content-Security-Policy", "default-src 'self'")
			page.ServeHTTP(w, r)
		case !signedIn:
			http.Error(w, "say who you are: ?user=NAME, of lower-case letters, digits and dashes", http.StatusUnauthorized)
		}
		return user, signedIn && (isDoc || cell == userPrefix+user)
	}
}

// refusal is an error that is the client's.
type refusal struct {
	status int
	error
}

// in serves a route in one kind of cell. Any error but a refusal is a 500, which undoes the request.
func in(prefix string, handle func(context.Context, http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		if !strings.HasPrefix(sluice.Cell(ctx), prefix) {
			http.NotFound(w, r)
			return
		}
		err := handle(ctx, w, r)
		if refused, ok := errors.AsType[refusal](err); ok {
			http.Error(w, refused.Error(), refused.status)
		} else if err != nil {
			slog.ErrorContext(ctx, "request failed", "error", cmp.Or(context.Cause(ctx), err))
			http.Error(w, "internal error", http.StatusInternalServerError)
		}
	}
}

func reply(w http.ResponseWriter, status int, value any) error {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	return json.NewEncoder(w).Encode(value)
}

func asJSON(value any) sluice.Message {
	data, _ := json.Marshal(value) // The values are made of strings.
	return sluice.Message{Data: data}
}

func exec(ctx context.Context, statement string, args ...any) error {
	_, err := sluice.Tx(ctx).ExecContext(ctx, statement, args...)
	return err
}

// pairs returns the rows of a query with two columns.
func pairs(ctx context.Context, query string, args ...any) ([][2]string, error) {
	rows, err := sluice.Tx(ctx).QueryContext(ctx, query, args...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	all := [][2]string{}
	for rows.Next() {
		var row [2]string
		if err := rows.Scan(&row[0], &row[1]); err != nil {
			return nil, err
		}
		all = append(all, row)
	}
	return all, rows.Err()
}
