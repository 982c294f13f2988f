// Leaky is an app whose POST /leak uses up the file descriptors of its process, and whose POST /grow adds a megabyte to its cell.
package main

import (
	"net/http"
	"syscall"
	"time"

	"sluice.dev/sluice"
)

func leak(w http.ResponseWriter, _ *http.Request) {
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: 1024}); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	go func() {
		for {
			if _, err := syscall.Dup(syscall.Stderr); err != nil {
				time.Sleep(time.Millisecond)
			}
		}
	}()
}

func grow(w http.ResponseWriter, r *http.Request) {
	if _, err := sluice.Tx(r.Context()).Exec(`INSERT INTO blobs VALUES (randomblob(1 << 20))`); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

func main() {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /leak", leak)
	mux.HandleFunc("POST /grow", grow)
	sluice.Main(sluice.App{Handler: mux, Migrations: []string{`CREATE TABLE blobs (data)`}})
}
