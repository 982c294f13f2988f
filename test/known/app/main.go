// App does whatever the tests of the known issues ask of it.
package main

import (
	"context"
	"database/sql"
	"io"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice"
)

// build is set by the linker, so that there can be several programs.
var build string //nolint:unused // Only the linker uses it.

func main() {
	mux := http.NewServeMux()
	handle := func(pattern string, do func(w http.ResponseWriter, r *http.Request, n int) error) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			n, _ := strconv.Atoi(r.URL.Query().Get("n")) // Not every route has one.
			if err := do(w, r, n); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			}
		})
	}
	// Each line of the body is a statement.
	handle("POST /sql", func(_ http.ResponseWriter, r *http.Request, _ int) error {
		body, err := io.ReadAll(r.Body)
		for statement := range strings.Lines(string(body)) {
			if err == nil {
				_, err = sluice.Tx(r.Context()).Exec(statement)
			}
		}
		return err
	})
	handle("GET /note", func(w http.ResponseWriter, r *http.Request, _ int) error {
		var note []byte
		err := sluice.Tx(r.Context()).QueryRow(`SELECT note FROM notes LIMIT 1`).Scan(&note)
		w.Write(note)
		return err
	})
	handle("GET /zeros", func(w http.ResponseWriter, _ *http.Request, bytes int) error {
		w.Write(make([]byte, bytes))
		return nil
	})
	handle("POST /spin", func(_ http.ResponseWriter, r *http.Request, milliseconds int) error {
		return repeat(r.Context(), milliseconds, func() error { return nil })
	})
	handle("POST /scan", func(_ http.ResponseWriter, r *http.Request, milliseconds int) error {
		return repeat(r.Context(), milliseconds, func() error {
			var sum int64
			return sluice.Tx(r.Context()).QueryRow(`SELECT sum(length(substr(note, -5))) FROM notes`).Scan(&sum)
		})
	})
	handle("GET /panic", func(http.ResponseWriter, *http.Request, int) error { return panicky{}.Scan(nil) })
	handle("GET /panic-in-scan", func(_ http.ResponseWriter, r *http.Request, _ int) error {
		return sluice.Tx(r.Context()).QueryRow(`SELECT 1`).Scan(panicky{})
	})
	// The answer is the number of goroutines.
	handle("GET /open-rows", func(w http.ResponseWriter, r *http.Request, _ int) error {
		rows, err := sluice.Tx(r.Context()).Query(`SELECT 'a'`)
		if err != nil {
			return err
		}
		rows.Next()
		w.Write([]byte(strconv.Itoa(runtime.NumGoroutine())))
		return rows.Scan(new(sql.RawBytes))
	})
	// The handler makes a file, to show that it runs, and waits for its node's end.
	handle("POST /hang", func(_ http.ResponseWriter, r *http.Request, _ int) error {
		err := os.WriteFile(r.URL.Query().Get("file"), nil, 0o600)
		<-r.Context().Done()
		return err
	})
	handle("POST /exit", func(http.ResponseWriter, *http.Request, int) error {
		os.Exit(3)
		return nil
	})
	handle("POST /exit-later", func(http.ResponseWriter, *http.Request, int) error {
		time.AfterFunc(200*time.Millisecond, func() { os.Exit(3) })
		return nil
	})

	sluice.Main(sluice.App{Handler: mux, Migrations: []string{`CREATE TABLE notes(note)`}})
}

type panicky struct{}

func (panicky) Scan(any) error { panic("in Scan") }

func repeat(ctx context.Context, milliseconds int, do func() error) (err error) {
	for end := time.Now().Add(time.Duration(milliseconds) * time.Millisecond); err == nil && ctx.Err() == nil && time.Now().Before(end); {
		err = do()
	}
	return err
}
