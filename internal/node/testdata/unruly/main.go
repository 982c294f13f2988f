// Unruly is an app whose cells can be made to endanger their node.
package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"time"

	"sluice.dev/sluice"
)

func main() {
	mux := http.NewServeMux()
	mux.HandleFunc("/add", func(w http.ResponseWriter, r *http.Request) {
		var n int
		if err := sluice.Tx(r.Context()).QueryRow(`UPDATE counter SET n = n + 1 RETURNING n`).Scan(&n); err != nil {
			panic(err)
		}
		fmt.Fprint(w, n)
	})
	mux.HandleFunc("/exit", func(http.ResponseWriter, *http.Request) { os.Exit(3) })
	mux.HandleFunc("/spin", func(http.ResponseWriter, *http.Request) {
		for {
		}
	})
	mux.HandleFunc("/exit-later", func(_ http.ResponseWriter, r *http.Request) {
		if err := sluice.SetTimer(r.Context(), "exit", time.Now().Add(500*time.Millisecond), nil); err != nil {
			panic(err)
		}
	})
	mux.HandleFunc("/socket", func(_ http.ResponseWriter, r *http.Request) {
		if _, err := sluice.Accept(r.Context()); err != nil {
			panic(err)
		}
	})
	sluice.Main(sluice.App{
		Handler:    mux,
		Migrations: []string{`CREATE TABLE counter (n); INSERT INTO counter VALUES (0)`},
		OnMessage: func(context.Context, string, sluice.Message) error {
			os.Exit(3)
			return nil
		},
		OnTimer: func(context.Context, string, []byte) error {
			os.Exit(3)
			return nil
		},
	})
}
