package request_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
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

func TestAnAppGetsEachSegmentThatItsClientSent(t *testing.T) {
	app := Counter(nil)
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.URL.RequestURI()) })
	w := NewWorld(t, app)
	for b := byte('!'); b != 0; b++ {
		if b == 0x7f || strings.IndexByte("/?%", b) >= 0 {
			continue
		}
		raw := string([]byte{b})
		got := string(w.Expect(w.Request("a", "/old%2F..%2Fx/y"+raw+"?q=|"), "200").Body)
		last, found := strings.CutPrefix(strings.TrimSuffix(got, "?q=|"), "/old%2F..%2Fx/y")
		if decoded, _ := url.PathUnescape(last); !found || decoded != raw {
			t.Errorf("with %q, the app got %q", raw, got)
		}
	}
}

func TestARedirectSpellsItsCellAsItsCookiesDo(t *testing.T) {
	app := Counter(nil)
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.Header().Set("Location", r.Header.Get("To")) })
	w := NewWorld(t, app)
	for to, want := range map[string]string{
		"https://own.test/a%40b/home?c#d": "https://own.test/a@b/home?c#d",
		"https://own.test/a%40b#d":        "https://own.test/a@b#d",
		"https://own.test/c%40d/home":     "https://own.test/c%40d/home",
		"https://other.test/a%40b/home":   "https://other.test/a%40b/home",
		"/go?to=https://own.test/a%40b/":  "/a@b/go?to=https://own.test/a%40b/",
	} {
		r := with(w.Request("a@b", "/login"), "To", to)
		r.URI, r.Host = "/a@b/login", "own.test"
		if got := w.Expect(r, "200").Header.Get("Location"); got != want {
			t.Errorf("%s has become %s, want %s", to, got, want)
		}
	}
}
