// This app has no runs, so the last release's library can build it. Each request writes to its cell.
package main

import (
	"net/http"

	"sluice.dev/sluice"
)

func main() {
	sluice.Main(sluice.App{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, err := sluice.Tx(r.Context()).Exec(`CREATE TABLE IF NOT EXISTS marks (mark)`); err != nil {
			panic(err)
		}
	})})
}
