// App serves the operations of package op, in SQL.
//
//	POST /CELL/write         an operation that changes the cell
//	GET  /CELL/read?op=JSON  one that reads it
//	GET  /CELL/live          a WebSocket that gets an announcement of each entry, and takes operations and signals
//	GET  /CELL/stream        server-sent events, with the digest of each announcement
//	POST /CELL/errand        has an office send mail or start a task
//	GET  /CELL/books         what an office has begun, and what has arrived there
package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"sluice.dev/sluice"
	"sluice.dev/sluice/test/faults/mixed/op"
)

// These are set as the notes app's are. The fault "errors" or "crash" makes a bad release.
var version, fault string

func main() {
	mux := http.NewServeMux()
	mux.Handle("POST /write", answer(func(r *http.Request) ([]byte, error) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return nil, err
		}
		return decodeAndWrite(r.Context(), body)
	}))
	mux.Handle("GET /read", answer(func(r *http.Request) ([]byte, error) {
		var o op.Op
		if err := json.Unmarshal([]byte(r.URL.Query().Get("op")), &o); err != nil {
			return nil, err
		}
		return readSlowly(r.Context(), o)
	}))
	mux.Handle("POST /errand", answer(begin))
	mux.Handle("POST /close", answer(func(r *http.Request) ([]byte, error) { return nil, sluice.Purge(r.Context()) }))
	mux.Handle("GET /books", answer(books))
	for pattern, open := range map[string]func(context.Context) error{"GET /live": subscribe, "GET /stream": follow} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if err := open(r.Context()); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			}
		})
	}
	migrations := op.Migrations
	if version == "v2" {
		migrations = append(migrations, op.Widening)
	}
	sluice.Main(sluice.App{
		Migrations: migrations,
		Admit:      admit,
		ReadOnly:   readOnly(),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Mixed-Version", version)
			switch fault {
			case "errors":
				http.Error(w, op.OnPurpose, http.StatusInternalServerError)
			case "crash":
				os.Exit(3)
			default:
				mux.ServeHTTP(w, r)
			}
		}),
		OnTimer: fire, OnMail: onMail, OnProgress: onProgress, OnResult: onResult, OnSignal: echo,
		OnMessage: func(ctx context.Context, _ string, message sluice.Message) error {
			_, err := decodeAndWrite(ctx, message.Data)
			return err
		},
	})
}

// admit takes a token such as "ada.17", whose number is new for each request.
func admit(w http.ResponseWriter, r *http.Request) (caller string, ok bool) {
	if caller, _, _ = strings.Cut(r.Header.Get("Authorization"), "."); caller == op.Stranger {
		w.WriteHeader(http.StatusUnauthorized)
	}
	return caller, caller != op.Stranger
}

func answer(do func(*http.Request) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		result, err := do(r)
		at, atErr := length(r.Context())
		if err := cmp.Or(err, atErr); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set(op.AtHeader, fmt.Sprint(at))
		w.Write(result)
	}
}

func decodeAndWrite(ctx context.Context, message []byte) ([]byte, error) {
	var o op.Op
	head, value, _ := bytes.Cut(message, []byte("\n"))
	if err := json.Unmarshal(head, &o); err != nil {
		return nil, err
	}
	if caller := sluice.Caller(ctx); caller != "" && caller != o.Caller() {
		return nil, fmt.Errorf("the caller is %q", caller)
	}
	result, err := write(ctx, o, value)
	if err == nil {
		err = record(ctx, o, false)
	}
	if err == nil && o.Kind == op.Fail {
		err = errors.New(op.OnPurpose)
	}
	return result, err
}

func subscribe(ctx context.Context) error {
	socket, err := sluice.Accept(ctx)
	if err != nil {
		return err
	}
	at, err := length(ctx)
	return errors.Join(err, sluice.Send(ctx, socket, sluice.Message{Data: fmt.Append(nil, at)}), sluice.Subscribe(ctx, socket))
}
