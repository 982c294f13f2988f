package request_test

import (
	"fmt"
	"net/http"
	"testing"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestARoutedRequestAndItsAnswerKeepTheirPaths(t *testing.T) {
	app := App{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Location", "/login")
		w.Header().Set("Set-Cookie", "s=1; Path=/")
		fmt.Fprint(w, sluice.Cell(r.Context()), " ", r.URL)
	})}
	InWorld(t, app, func(t *testing.T, w *World) {
		r := w.Request("room.a", "/")
		r.URI, r.Routed = "/rooms/a/notes?page=2", true
		got := <-w.Attempt(r.Detached())
		if string(got.Body) != "room.a /rooms/a/notes?page=2" || got.Header.Get("Location") != "/login" || got.Header.Get("Set-Cookie") != "s=1; Path=/" {
			t.Errorf("got %q with %v", got.Body, got.Header)
		}
	})
}
