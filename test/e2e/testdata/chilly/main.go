// Chilly fails for a while after its process's first request.
package main

import (
	"net/http"
	"sync"
	"time"

	"sluice.dev/sluice"
)

// The version "v1" also fails once after that time, so that its node sees the whole of it however slowly requests come.
var version string

func main() {
	var mu sync.Mutex
	var first time.Time
	var late int
	sluice.Main(sluice.App{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if first.IsZero() {
			first = time.Now()
		}
		if time.Since(first) > 1500*time.Millisecond {
			late++
		}
		if late == 0 || version == "v1" && late <= 2 || version == "broken" {
			http.Error(w, "the cache is empty", http.StatusInternalServerError)
		}
	})})
}
