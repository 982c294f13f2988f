// App has cells pay each other by mail, and keep a journal of it.
//
//	POST /CELL/note?id=            adds a note
//	POST /CELL/pay?id=&to=&by=     pays at once, by=parcel in a long letter, or by=timer or by=task a moment later
//	GET  /CELL/live                a WebSocket, on which "ID TO" pays and is answered
//	POST /CELL/nag                 sets a timer that always fails
//	POST /CELL/refuse, /CELL/fail  answer 409 without writing, and 500 after writing
//	DELETE /CELL/account           deletes the cell
//	GET  /CELL/journal             answers with the entries
//
// The version "bad" has a migration that only adds a table.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"strings"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/test/faults/bank"
)

var version string

const nag = "nag"

func main() {
	mux := http.NewServeMux()
	handle := func(pattern string, do func(context.Context, http.ResponseWriter, *http.Request) error) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if err := do(r.Context(), w, r); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			}
		})
	}
	handle("POST /note", func(ctx context.Context, _ http.ResponseWriter, r *http.Request) error {
		return enter(ctx, bank.Entry{Kind: bank.Note, ID: r.FormValue("id")})
	})
	handle("POST /pay", func(ctx context.Context, _ http.ResponseWriter, r *http.Request) error {
		return order(ctx, r.FormValue("id"), r.FormValue("to"), r.FormValue("by"))
	})
	handle("GET /live", func(ctx context.Context, _ http.ResponseWriter, _ *http.Request) error {
		_, err := sluice.Accept(ctx)
		return err
	})
	handle("POST /nag", func(ctx context.Context, _ http.ResponseWriter, r *http.Request) error {
		return errors.Join(enter(ctx, bank.Entry{Kind: bank.Note, ID: r.FormValue("id")}), sluice.SetTimer(ctx, nag, time.Now(), nil))
	})
	handle("POST /refuse", func(_ context.Context, w http.ResponseWriter, _ *http.Request) error {
		w.WriteHeader(http.StatusConflict)
		return nil
	})
	handle("POST /fail", func(ctx context.Context, _ http.ResponseWriter, r *http.Request) error {
		return errors.Join(enter(ctx, bank.Entry{Kind: bank.Note, ID: r.FormValue("id")}), errors.New("failing on purpose"))
	})
	handle("DELETE /account", func(ctx context.Context, _ http.ResponseWriter, _ *http.Request) error { return sluice.Delete(ctx) })
	handle("GET /journal", func(ctx context.Context, w http.ResponseWriter, _ *http.Request) error {
		var entries string
		if err := sluice.Tx(ctx).QueryRow(`SELECT json_group_array(json(entry) ORDER BY seq) FROM journal`).Scan(&entries); err != nil {
			return err
		}
		if entries == "[]" { // So that looking makes no cell.
			w.WriteHeader(http.StatusNotFound)
		}
		_, err := io.WriteString(w, entries)
		return err
	})

	migrations := []string{`CREATE TABLE journal (seq INTEGER PRIMARY KEY, entry TEXT NOT NULL)`}
	if version == "bad" {
		migrations = append(migrations, `CREATE TABLE unused (anything)`)
	}
	sluice.Main(sluice.App{
		Handler: mux, Migrations: migrations,
		OnTimer: func(ctx context.Context, name string, _ []byte) error {
			if name == nag {
				return errors.New("failing on purpose")
			}
			return payAsTold(ctx, name)
		},
		// A task that is lost pays too.
		OnResult: func(ctx context.Context, name string, _ []byte, _ error) error { return payAsTold(ctx, name) },
		OnMessage: func(ctx context.Context, socket string, m sluice.Message) error {
			return errors.Join(payAsTold(ctx, string(m.Data)), sluice.Send(ctx, socket, m))
		},
		OnClose: func(context.Context, string) error { return nil },
		OnMail: func(ctx context.Context, from string, letter []byte) error {
			time.Sleep(mathrand.N(20 * time.Millisecond)) // So that some mail is on its way at any moment.
			return enter(ctx, bank.Entry{Kind: bank.Got, Letter: strings.TrimSpace(string(letter)), Peer: from})
		},
	})
}

func order(ctx context.Context, id, to, by string) error {
	told, delay := id+" "+to, mathrand.N(1500*time.Millisecond)
	promise := bank.Entry{Kind: bank.Promise, ID: id, Peer: to}
	switch by {
	case "parcel":
		return pay(ctx, id, to, 512<<10)
	case "timer":
		return errors.Join(enter(ctx, promise), sluice.SetTimer(ctx, told, time.Now().Add(delay), nil))
	case "task":
		return errors.Join(enter(ctx, promise), sluice.Start(ctx, told, func(context.Context) ([]byte, error) {
			time.Sleep(delay)
			return nil, nil
		}))
	}
	return payAsTold(ctx, told)
}

func payAsTold(ctx context.Context, told string) error {
	id, to, _ := strings.Cut(told, " ")
	return pay(ctx, id, to, 0)
}

// pay pads its letter with spaces.
func pay(ctx context.Context, id, to string, padding int) error {
	letter := rand.Text()[:8]
	return errors.Join(enter(ctx, bank.Entry{Kind: bank.Sent, ID: id, Letter: letter, Peer: to}), sluice.Mail(ctx, to, []byte(letter+strings.Repeat(" ", padding))))
}

func enter(ctx context.Context, e bank.Entry) error {
	e.By = version
	text, err := json.Marshal(e)
	if err == nil {
		_, err = sluice.Tx(ctx).Exec(`INSERT INTO journal (entry) VALUES (?)`, string(text))
	}
	return err
}
