package request_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/link"
)

func TestAKeyIsNotReplayedToACallerWhoDiffersInAnyHeader(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	for _, name := range []string{
		"X-Uid", "X-Shop-Domain", "X-Workspace", "X-Team-Id", "X-Forwarded-Host", "X-Forwarded-Groups", "X-Device-Id", "Origin", "Dpop",
		"X-Ssl-Client-S-Dn", "X-Envoy-Peer-Metadata", "Sec-Signed-In-As", "X-Retry-Token", "If-Match", "Content-Type", http.TrailerPrefix + "X-Uid",
	} {
		send := func(value string) *link.Request {
			r := Keyed(w.Request(name, "/"), "k")
			r.Header[name] = []string{value}
			return r
		}
		w.Expect(send("alice"), "200 n=1.")
		w.Expect(send("bob"), "422 ")
		w.Expect(Keyed(w.Request(name, "/"), "k"), "422 ")
		w.Expect(send("alice"), "200 n=1.")
	}
}

func TestARepeatMayDifferInWhatClientsAndProxiesVary(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	w.Expect(with(Keyed(w.Request("a", "/"), "k"), "X-Uid", "alice"), "200 n=1.")
	for name := range strings.FieldsSeq(`traceparent tracestate baggage b3 x-b3-spanid uber-trace-id x-amzn-trace-id x-cloud-trace-context
		x-datadog-parent-id sentry-trace newrelic x-request-id request-id x-correlation-id x-ms-client-request-id fly-request-id
		cf-ray cf-connecting-ip cf-ipcountry x-amz-cf-id cloudfront-viewer-country x-azure-ref x-vercel-id forwarded via x-forwarded-for x-forwarded-port
		x-real-ip x-envoy-attempt-count x-envoy-expected-rq-timeout-ms date x-amz-date x-request-start x-timestamp amz-sdk-request
		x-stainless-retry-count x-goog-api-client x-stripe-client-telemetry x-retry-count x-attempt retry-attempt x-cloudtasks-taskretrycount
		x-slack-retry-num grpc-timeout connect-timeout-ms user-agent referer sec-fetch-site sec-ch-ua priority content-length accept-encoding`) {
		again := with(with(Keyed(w.Request("a", "/"), "k"), "X-Uid", "alice"), name, "new")
		if got := Describe(<-w.Attempt(again)); got != "200 n=1." {
			t.Errorf("a repeat with %s got %s", name, got)
		}
	}
}

func TestAClientThatFollowsARedirectMayKeepItsKey(t *testing.T) {
	app := Counter(map[string]http.HandlerFunc{"/form": func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/form", http.StatusFound) }})
	mux := http.NewServeMux()
	mux.Handle("/", app.Handler)
	mux.Handle("/oldest", http.RedirectHandler("/old", http.StatusPermanentRedirect))
	mux.Handle("/old", http.RedirectHandler("/new", http.StatusTemporaryRedirect))
	app.Handler = mux
	w := NewWorld(t, app)
	send := func(cell, method, path string) *link.Request {
		r := Keyed(w.Request(cell, path), randomKey)
		r.Method = method
		return r
	}
	for range 2 {
		w.Expect(send("a", http.MethodPost, "/oldest"), "308")
		w.Expect(send("a", http.MethodPost, "/old"), "307")
		w.Expect(send("a", http.MethodPost, "/new"), "200 n=1.")
		w.Expect(send("a", http.MethodPost, "/other"), "422")

		w.Expect(send("b", http.MethodPatch, "/form"), "302")
		w.Expect(with(send("b", http.MethodPatch, "/form"), "Cookie", "flash=added"), "422")
		w.Expect(send("b", http.MethodGet, "/read"), "200 n=1.")
	}
}

// tokenApp names the caller by a header, and rejects the token "old".
func tokenApp() App {
	app := Counter(nil)
	app.Admit = func(w http.ResponseWriter, r *http.Request) (string, bool) {
		return r.Header.Get("Token"), r.Header.Get("Token") != "old"
	}
	return app
}

var randomKey = "sluice-" + strings.Repeat("5a", 16)

func TestARandomKeyHoldsThoughItsCallerChanges(t *testing.T) {
	w := NewWorld(t, tokenApp())
	for cell, first := range map[string]string{"a": "", "b": "guest"} {
		w.Expect(with(Keyed(w.Request(cell, "/"), randomKey), "Token", first), "200 n=1.")
		w.Expect(with(Keyed(w.Request(cell, "/"), randomKey), "Token", "ada"), "422")
		w.Expect(with(Keyed(w.Request(cell, "/"), randomKey), "Token", first), "200 n=1.")
	}
}

func TestARejectionSaysThatItsKeyHasBeenAdmittedBefore(t *testing.T) {
	var signedIn atomic.Bool
	app := Counter(nil)
	app.Admit = func(http.ResponseWriter, *http.Request) (string, bool) { return "ada", signedIn.Load() }
	w := NewWorld(t, app)
	for _, key := range []string{randomKey, "own"} {
		for _, want := range []bool{false, true} {
			for range 2 {
				if got := w.Expect(Keyed(w.Request(key, "/"), key), "403").Header.Get("Sluice-Tried"); got == "true" != want {
					t.Errorf("Sluice-Tried is %q, want %v", got, want)
				}
			}
			signedIn.Store(true)
			w.Expect(Keyed(w.Request(key, "/"), key), "200 n=1.")
			signedIn.Store(false)
		}
		if got := w.Expect(with(Keyed(w.Request(key, "/"), key), "Token", "other"), "403").Header.Get("Sluice-Tried"); got == "true" != (key == randomKey) {
			t.Errorf("another sender of the key %s is told %q", key, got)
		}
	}
}

func TestARejectionVouchesForNothingIfItsFirstTryMayHaveHadOtherHeaders(t *testing.T) {
	InWorld(t, tokenApp(), func(t *testing.T, w *World) {
		w.Expect(with(Keyed(w.Request("a", "/"), "note-17"), "Token", "ada"), "200 n=1.")
		time.Sleep(time.Second)
		for _, key := range []string{"note-17", "unused"} { // A stranger cannot tell the two apart.
			if got := w.Expect(with(Keyed(w.Request("a", "/"), key), "Token", "old"), "403").Header.Get("Sluice-Tried"); got != "false; within=0" {
				t.Errorf("Sluice-Tried is %q for the key %s", got, key)
			}
		}
	})
}

func TestARejectionVouchesForNoTimeBeforeItsCellCame(t *testing.T) {
	InWorld(t, tokenApp(), func(t *testing.T, w *World) {
		w.Expect(with(Keyed(w.Request("a", "/"), randomKey), "Token", "ada"), "200 n=1.")
		saved := time.Now()
		w.RollOut()
		time.Sleep(time.Second)
		got, millis := w.Expect(with(Keyed(w.Request("a", "/"), randomKey), "Token", "old"), "403").Header.Get("Sluice-Tried"), int64(0)
		if _, err := fmt.Sscanf(got, "false; within=%d", &millis); err != nil || millis < 1000 || millis > time.Since(saved).Milliseconds() {
			t.Errorf("Sluice-Tried is %q, %v after the write", got, time.Since(saved))
		}
	})
}

func TestAReadMayFollowAWritesRedirectWithAnyKey(t *testing.T) {
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/form": http.RedirectHandler("/read", http.StatusSeeOther).ServeHTTP}))
	for range 2 {
		w.Expect(Keyed(w.Request("a", "/form"), "k"), "303")
		w.Expect(get(Keyed(w.Request("a", "/read"), "k")), "200 n=1.")
		w.Expect(Keyed(w.Request("a", "/read"), "k"), "422")
	}
}

func TestTheRepeatOfARedirectedPurgeIsToldThatItRan(t *testing.T) {
	app := Counter(nil)
	mux := http.NewServeMux()
	mux.Handle("/", app.Handler)
	mux.Handle("/old", http.RedirectHandler("/purge", http.StatusTemporaryRedirect))
	mux.HandleFunc("/purge", func(_ http.ResponseWriter, r *http.Request) { Check(From(r.Context()).Delete(true)) })
	app.Handler = mux
	w := NewWorld(t, app)
	w.Expect(w.Request("a", "/"), "200 n=1.")
	w.Expect(Keyed(w.Request("a", "/old"), "k"), "307")
	w.Expect(Keyed(w.Request("a", "/purge"), "k"), "200")
	w.Expect(Keyed(w.Request("a", "/old"), "k"), "409")
	w.Expect(Keyed(w.Request("a", "/purge"), "k"), "200")
}

func TestAGetThatFollowsAWritesRedirectMayWriteOnce(t *testing.T) {
	onward := http.RedirectHandler("/page", http.StatusSeeOther).ServeHTTP
	for _, admit := range []func(http.ResponseWriter, *http.Request) (string, bool){nil, tokenApp().Admit} {
		app := Counter(map[string]http.HandlerFunc{"/form": onward})
		app.Admit = admit
		w := NewWorld(t, app)
		for range 2 {
			w.Expect(Keyed(w.Request("a", "/form"), "k"), "303")
			w.Expect(get(Keyed(w.Request("a", "/page"), "k")), "200 n=2.")
			w.Expect(with(get(Keyed(w.Request("a", "/page"), "k")), "Cookie", "new"), "409")
			w.Expect(get(Keyed(w.Request("a", "/read"), "k")), "200 n=2.")
			w.Expect(Keyed(w.Request("a", "/other"), "k"), "422")

			w.Expect(get(Keyed(w.Request("b", "/form"), "k")), "303")
			w.Expect(with(get(Keyed(w.Request("b", "/form"), "k")), "Cookie", "new"), "409")
			w.Expect(get(Keyed(w.Request("b", "/read"), "k")), "200 n=1.")
		}
	}
}

// signInApp redirects the token "old".
func signInApp() App {
	app := Counter(nil)
	app.Admit = func(w http.ResponseWriter, r *http.Request) (string, bool) {
		if r.Header.Get("Token") == "old" {
			http.Redirect(w, r, "/sign-in", http.StatusSeeOther)
		}
		return "ada", true
	}
	return app
}

func TestARejectedRepeatIsNotLedAwayFromItsHeader(t *testing.T) {
	w := NewWorld(t, signInApp())
	for _, want := range []string{"/a/sign-in", ""} {
		if got := w.Expect(with(Keyed(w.Request("a", "/"), randomKey), "Token", "old"), "303").Header.Get("Location"); got != want {
			t.Errorf("the Location is %q, want %q", got, want)
		}
		w.Expect(Keyed(w.Request("a", "/"), randomKey), "200 n=1.")
	}
}

func TestAdmitMayRedirectWhatFollowsAWritesRedirect(t *testing.T) {
	w := NewWorld(t, signInApp())
	w.Expect(Keyed(w.Request("a", "/"), randomKey), "200 n=1.")
	for _, next := range []*link.Request{get(w.Request("a", "/")), w.Request("a", "/home")} {
		if got := w.Expect(with(Keyed(next, randomKey), "Token", "old"), "303").Header; got.Get("Location") != "/a/sign-in" || got.Get("Sluice-Tried") != "true" {
			t.Errorf("%s %s is rejected with %v", next.Method, next.URI, got)
		}
	}
}

func TestARejectedRepeatIsNotLedAwayAfterAMove(t *testing.T) {
	w := NewWorld(t, signInApp())
	w.Expect(Keyed(w.Request("a", "/"), randomKey), "200 n=1.")
	w.Expect(Keyed(w.Request("a", "/"), "guessed"), "200 n=2.")
	w.RollOut()
	if got := w.Expect(with(Keyed(w.Request("a", "/"), randomKey), "Token", "old"), "303").Header; got["Location"] != nil || got.Get("Sluice-Tried") != "true" {
		t.Errorf("the repeat of a saved write is rejected with %v", got)
	}
	for _, key := range []string{"guessed", "unused"} {
		if got := w.Expect(with(Keyed(w.Request("a", "/"), key), "Token", "old"), "303").Header; got["Location"] == nil || got.Get("Sluice-Tried") == "true" {
			t.Errorf("a stranger with the key %q is rejected with %v", key, got)
		}
	}
}

func TestAWriteMayFollowARedirectToTheSamePathElsewhere(t *testing.T) {
	for _, admit := range []func(http.ResponseWriter, *http.Request) (string, bool){nil, tokenApp().Admit} {
		app := Counter(nil)
		app.Admit = admit
		counter := app.Handler
		app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Header.Get("X-Forwarded-Proto") == "":
				http.Redirect(w, r, "https://"+r.Host+"/a/", http.StatusPermanentRedirect)
			case r.Host == "www.example.test":
				http.Redirect(w, r, "https://example.test/a/", http.StatusPermanentRedirect)
			default:
				counter.ServeHTTP(w, r)
			}
		})
		w := NewWorld(t, app)
		at := func(host string, secure bool) *link.Request {
			r := Keyed(w.Request("a", "/"), "k")
			r.Host = host
			r.Header.Set("Origin", host)
			if secure {
				r.Header.Set("X-Forwarded-Proto", "https")
			}
			return r
		}
		w.Expect(at("www.example.test", false), "308")
		w.Expect(at("www.example.test", false), "308")
		w.Expect(at("www.example.test", true), "308")
		w.Expect(at("example.test", false), "308")
		w.Expect(at("example.test", true), "200 n=1.")
		w.Expect(at("example.test", true), "200 n=1.")
	}
}

func TestAWriteThatIsSentBackToItsFormDoesNotRunOnItsRepeat(t *testing.T) {
	app, open := Counter(nil), false
	counter := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if open {
			counter.ServeHTTP(w, r)
		} else {
			http.Redirect(w, r, "/", http.StatusSeeOther)
		}
	})
	w := NewWorld(t, app)
	w.Expect(Keyed(w.Request("a", "/"), "k"), "303")
	open = true
	w.Expect(Keyed(w.Request("a", "/"), "k"), "303")
}
