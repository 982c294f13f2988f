// Diary is an app to rehearse. It is linked with -X main.flaw=NAME, and leaves a file in
// the folder named by SIGNS for each thing that a test must know to have happened.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"sluice.dev/sluice"
)

var flaw string

func sign(name string) {
	if err := os.WriteFile(filepath.Join(os.Getenv("SIGNS"), name), nil, 0o600); err != nil {
		log.Fatal(err)
	}
}

func write(ctx context.Context, text string) error {
	_, err := sluice.Tx(ctx).Exec(`INSERT INTO entries VALUES (?)`, text)
	return err
}

var meddled atomic.Int64

// meddle does all that a handler can do to outlast its run.
func meddle(ctx context.Context) error {
	sluice.Go(ctx, func(context.Context) { sign("task") })
	err := errors.Join(write(ctx, "rehearsed"), sluice.SetTimer(ctx, "now", time.Now(), nil), sluice.Broadcast(ctx, sluice.Message{Data: []byte("rehearsed")}))
	if err != nil {
		return err
	}
	if sign("meddled"); flaw == "meddles-and-crashes" && meddled.Add(1) == 20 {
		os.Exit(1)
	}
	return nil
}

func count(w http.ResponseWriter, r *http.Request) (err error) {
	switch ctx := r.Context(); {
	case !sluice.Rehearsing(ctx):
	case flaw == "meddles", flaw == "meddles-and-crashes":
		err = meddle(ctx)
	case flaw == "hangs":
		err = write(ctx, "rehearsed")
		sign("hangs in " + sluice.Cell(ctx))
		select {}
	}
	var entries int
	if err == nil {
		err = sluice.Tx(r.Context()).QueryRow(`SELECT count(*) FROM entries`).Scan(&entries)
		fmt.Fprint(w, entries)
	}
	return err
}

func add(_ http.ResponseWriter, r *http.Request) error {
	text, err := io.ReadAll(r.Body)
	switch {
	case err != nil:
		return err
	case flaw == "fails-writes":
		return errors.New("no room")
	case string(text) == "exit":
		os.Exit(1)
	case flaw == "blanks":
		text = nil
	}
	return write(r.Context(), string(text))
}

func search(w http.ResponseWriter, _ *http.Request) error {
	switch flaw {
	case "fails-searches":
		return errors.New("no index")
	case "migrates":
		fmt.Fprint(w, "no tags")
	}
	return nil
}

func live(_ http.ResponseWriter, r *http.Request) error {
	socket, err := sluice.Accept(r.Context())
	if err != nil {
		return err
	}
	return sluice.Subscribe(r.Context(), socket)
}

func check(ctx context.Context) error {
	var blank bool
	err := sluice.Tx(ctx).QueryRow(`SELECT EXISTS (SELECT 1 FROM entries WHERE text = '')`).Scan(&blank)
	if blank {
		return errors.New("something is blank")
	}
	return err
}

func main() {
	mux := http.NewServeMux()
	for pattern, handle := range map[string]func(http.ResponseWriter, *http.Request) error{
		"GET /entries": count, "POST /entries": add, "GET /search": search, "GET /live": live,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if err := handle(w, r); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			}
		})
	}
	app := sluice.App{Handler: mux, Migrations: []string{`CREATE TABLE entries (text TEXT NOT NULL)`}}
	app.OnTimer = func(context.Context, string, []byte) error {
		sign("timer")
		return nil
	}
	switch flaw {
	case "migrates":
		app.Migrations, app.Check = append(app.Migrations, `CREATE TABLE tags (name)`), check
	case "migrates-to-blanks":
		app.Migrations, app.Check = append(app.Migrations, "UPDATE entries SET text = '' WHERE text = 'odd'\n-- migrate:down"), check
	case "exits":
		log.Fatal("DIARY_KEY is not set")
	case "blanks":
		app.Check = check
	case "turns-writers-away":
		app.Admit = func(_ http.ResponseWriter, r *http.Request) (string, bool) { return "", r.Method == http.MethodGet }
	}
	sluice.Main(app)
}
