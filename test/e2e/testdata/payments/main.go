// Payments has cells pay each other by mail. Each keeps a log of the payments that it has sent and got.
//
//	POST /CELL/pay?to=&id=[&at=]   pays at once, or from a timer at a Unix second
//	GET  /CELL/sent, /CELL/got     answer with the ids, in order
//	DELETE /CELL/                  deletes the cell
//
// No cell takes mail while the file $CLOSED exists.
package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"sluice.dev/sluice"
)

func main() {
	mux := http.NewServeMux()
	handle := func(pattern string, do func(context.Context, *http.Request) (string, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			answer, err := do(r.Context(), r)
			if err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
				return
			}
			_, _ = io.WriteString(w, answer)
		})
	}
	handle("POST /pay", func(ctx context.Context, r *http.Request) (string, error) {
		if at, err := strconv.ParseInt(r.FormValue("at"), 10, 64); err == nil {
			return "", sluice.SetTimer(ctx, r.FormValue("id"), time.Unix(at, 0), []byte(r.FormValue("to")))
		}
		return "", pay(ctx, r.FormValue("id"), []byte(r.FormValue("to")))
	})
	handle("GET /{side}", func(ctx context.Context, r *http.Request) (ids string, _ error) {
		row := sluice.Tx(ctx).QueryRow(`SELECT coalesce(group_concat(id, ' ' ORDER BY rowid), '') FROM log WHERE side = ?`, r.PathValue("side"))
		err := row.Scan(&ids)
		return ids, err
	})
	handle("DELETE /", func(ctx context.Context, _ *http.Request) (string, error) { return "", sluice.Delete(ctx) })
	sluice.Main(sluice.App{
		Handler: mux, Migrations: []string{`CREATE TABLE log (side, id)`}, OnTimer: pay,
		OnMail: func(ctx context.Context, _ string, id []byte) error {
			if _, err := os.Stat(os.Getenv("CLOSED")); err == nil {
				return errors.New("closed")
			}
			return note(ctx, "got", string(id))
		},
	})
}

func pay(ctx context.Context, id string, to []byte) error {
	return errors.Join(note(ctx, "sent", id), sluice.Mail(ctx, string(to), []byte(id)))
}

func note(ctx context.Context, side, id string) error {
	_, err := sluice.Tx(ctx).Exec(`INSERT INTO log VALUES (?, ?)`, side, id)
	return err
}
