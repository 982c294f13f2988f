// Tenants is an app whose cells log each request's body and each letter. A letter that is a duration takes that long.
package main

import (
	"context"
	"io"
	"net/http"
	"time"

	"sluice.dev/sluice"
)

// mends, if the linker sets it, has each restore and import logged too.
var mends string

func note(ctx context.Context, kind, text string) error {
	_, err := sluice.Tx(ctx).Exec(`INSERT INTO log VALUES (?, ?)`, kind, text)
	return err
}

func main() {
	app := sluice.App{
		Migrations: []string{`CREATE TABLE log(kind TEXT, text TEXT)`},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body) // It is in memory.
			if err := note(r.Context(), "write", string(body)); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			}
		}),
		OnMail: func(ctx context.Context, _ string, payload []byte) error {
			takes, _ := time.ParseDuration(string(payload)) // Any other letter takes no time.
			time.Sleep(takes)
			return note(ctx, "mail", string(payload))
		},
	}
	if mends != "" {
		app.OnRestore = func(ctx context.Context, cause sluice.RestoreCause) error { return note(ctx, cause, "") }
	}
	sluice.Main(app)
}
