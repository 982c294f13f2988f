// This is the app that package across checks. A team has one member at a time, known by a number. Only that member may write the team's documents.
//
//	POST /team-T/next                    removes the member, and answers with the number of the next
//	POST /doc-T-N/write?member=M&id=ID   asks the team, in Admit if early=1, and then saves and emits ID; fail=1 undoes that
package main

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"sluice.dev/sluice"
)

// version only tells builds apart.
var version string

func main() {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /next", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, text(r.Context(), `UPDATE team SET member = member + 1 RETURNING member`))
	})
	mux.HandleFunc("POST /write", write)
	mux.HandleFunc("GET /version", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, version) })
	sluice.Main(sluice.App{
		Handler:    mux,
		Migrations: []string{`CREATE TABLE team (member); INSERT INTO team VALUES (0); CREATE TABLE writes (id TEXT)`},
		Admit: func(w http.ResponseWriter, r *http.Request) (string, bool) {
			return "", r.FormValue("early") != "1" || mayWrite(w, r)
		},
		OnAsk: func(ctx context.Context, _ string, _ []byte) ([]byte, error) {
			return []byte(text(ctx, `SELECT member FROM team`)), nil
		},
	})
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func text(ctx context.Context, query string, args ...any) (value string) {
	must(sluice.Tx(ctx).QueryRow(query, args...).Scan(&value))
	return value
}

func mayWrite(w http.ResponseWriter, r *http.Request) bool {
	member, err := sluice.Ask(r.Context(), "team-"+strings.Split(sluice.Cell(r.Context()), "-")[1], nil)
	must(err)
	w.Header().Set("Member", string(member))
	if string(member) != r.FormValue("member") {
		w.WriteHeader(http.StatusForbidden)
		return false
	}
	return true
}

func write(w http.ResponseWriter, r *http.Request) {
	if r.FormValue("early") != "1" && !mayWrite(w, r) {
		return
	}
	ctx := r.Context()
	last := text(ctx, `SELECT coalesce((SELECT id FROM writes ORDER BY rowid DESC LIMIT 1), '')`)
	id := text(ctx, `INSERT INTO writes VALUES (?) RETURNING id`, r.FormValue("id"))
	must(sluice.Emit(ctx, fmt.Appendf(nil, `{"id":%q,"after":%q}`, id, last)))
	if r.FormValue("fail") == "1" {
		w.WriteHeader(http.StatusNotImplemented)
	}
}
