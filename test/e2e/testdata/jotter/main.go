// Jotter is an app to restore. Linked with -X main.edition=next, it has one more table, which stays empty. With seeded, its migration fills that table.
package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"sluice.dev/sluice"
)

var edition string

func list(w http.ResponseWriter, r *http.Request) error {
	var texts string
	err := sluice.Tx(r.Context()).QueryRow(`SELECT coalesce(group_concat(text, ' '), '') FROM texts`).Scan(&texts)
	if err == nil {
		fmt.Fprint(w, texts)
	}
	return err
}

func add(_ http.ResponseWriter, r *http.Request) error {
	_, err := sluice.Tx(r.Context()).Exec(`INSERT INTO texts VALUES (?)`, r.PathValue("text"))
	return err
}

func remind(_ http.ResponseWriter, r *http.Request) error {
	return sluice.SetTimer(r.Context(), "reminder", time.Now().Add(time.Hour), nil)
}

func forget(_ http.ResponseWriter, r *http.Request) error {
	return sluice.CancelTimer(r.Context(), "reminder")
}

func leave(_ http.ResponseWriter, r *http.Request) error { return sluice.Delete(r.Context()) }

func main() {
	mux := http.NewServeMux()
	for pattern, handle := range map[string]func(http.ResponseWriter, *http.Request) error{
		"GET /texts": list, "POST /texts/{text}": add, "POST /remind": remind, "POST /forget": forget, "POST /leave": leave,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if err := handle(w, r); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			}
		})
	}
	app := sluice.App{Handler: mux, Migrations: []string{`CREATE TABLE texts (text TEXT NOT NULL)`}}
	app.OnTimer = func(context.Context, string, []byte) error { return nil }
	switch edition {
	case "next":
		app.Migrations = append(app.Migrations, `CREATE TABLE tags (name)`)
	case "seeded":
		app.Migrations = append(app.Migrations, `CREATE TABLE tags (name); INSERT INTO tags VALUES ('seed')`)
	}
	sluice.Main(app)
}
