// Hoard is an app whose cells each keep one value. A POST makes one of as many bytes as its query says, and a GET answers with it.
package main

import (
	"net/http"

	"sluice.dev/sluice"
)

func serve(w http.ResponseWriter, r *http.Request) {
	var value []byte
	var err error
	if tx := sluice.Tx(r.Context()); r.Method == http.MethodGet {
		err = tx.QueryRow(`SELECT value FROM hoard`).Scan(&value)
	} else {
		_, err = tx.Exec(`INSERT INTO hoard VALUES (randomblob(?))`, r.URL.RawQuery)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
	w.Write(value)
}

func main() {
	sluice.Main(sluice.App{
		Handler: http.HandlerFunc(serve), Migrations: []string{`CREATE TABLE hoard (value)`},
		ReadOnly: func(r *http.Request) bool { return r.URL.Path == "/snapshot" },
	})
}
