package main

import (
	"errors"
	"log"
	"math"
	"net/http"
	"os"
	"strings"
	"time"

	"sluice.dev/sluice"
)

// fault makes a bad release, for trying a rollout's gate. It is set with -ldflags "-X main.fault=errors".
var fault string

// migration is a further one to try. It is set with -ldflags "-X 'main.migration=SQL'". The comment /* next */ in it begins another.
var migration string

func withFault(app sluice.App, fault string) sluice.App {
	if migration != "" {
		app.Migrations = append(app.Migrations, strings.Split(migration, "/* next */")...)
	}
	healthy := app.Handler
	replace := func(handler http.HandlerFunc) { app.Handler = handler }
	switch fault {
	case "":
	case "errors": // Every request gets 500.
		replace(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Notes-Version", version)
			http.Error(w, "this release is broken on purpose", http.StatusInternalServerError)
		})
	case "writes": // Every write gets 500.
		replace(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				fail(w, r, errors.New("this release is broken on purpose"))
			} else {
				healthy.ServeHTTP(w, r)
			}
		})
	case "overwrite": // Every write blanks its cell's earlier notes, and succeeds.
		replace(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				_, _ = sluice.Tx(r.Context()).Exec("UPDATE notes SET text = ''\n-- migrate:down") // If it fails, so does the write.
			}
			healthy.ServeHTTP(w, r)
		})
	case "crash": // The process exits at its first request.
		replace(func(http.ResponseWriter, *http.Request) {
			log.Print("crashing on purpose")
			os.Exit(3)
		})
	case "hang": // No request is ever answered.
		replace(func(http.ResponseWriter, *http.Request) { time.Sleep(math.MaxInt64) })
	case "slow": // Every request takes a quarter of a second.
		replace(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(250 * time.Millisecond)
			healthy.ServeHTTP(w, r)
		})
	case "unready": // The process starts, but never becomes a node.
		time.Sleep(math.MaxInt64)
	case "migration": // A new migration fails in every cell.
		app.Migrations = append(app.Migrations, `ALTER TABLE no_such_table ADD COLUMN broken TEXT`)
	case "blank": // A new migration blanks every note, and every request succeeds.
		app.Migrations = append(app.Migrations, "UPDATE notes SET text = '';\n-- migrate:down")
	default:
		log.Fatalf("unknown fault %q: want errors, writes, overwrite, crash, hang, slow, unready, migration or blank", fault)
	}
	return app
}
