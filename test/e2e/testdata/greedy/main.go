// Greedy is an app whose writes are cheap. Linked with -X main.wants=processor, each takes 12 ms of processor more.
// With -X main.wants=store, each also writes 512 KiB.
package main

import (
	"fmt"
	"net/http"
	"time"

	"sluice.dev/sluice"
)

var wants string

func write(w http.ResponseWriter, r *http.Request) {
	padding := 16
	switch wants {
	case "processor":
		for began := time.Now(); time.Since(began) < 12*time.Millisecond; {
			continue
		}
	case "store":
		padding = 512 << 10
	}
	var count int
	const add = `UPDATE counter SET n = n + 1, padding = randomblob(?) RETURNING n`
	if err := sluice.Tx(r.Context()).QueryRow(add, padding).Scan(&count); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	fmt.Fprint(w, count)
}

func main() {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /count", write)
	sluice.Main(sluice.App{Handler: mux, Migrations: []string{`CREATE TABLE counter (n, padding); INSERT INTO counter VALUES (0, '')`}})
}
