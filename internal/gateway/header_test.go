package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// startedOver is started for "http", for "https" with HTTP/2, or for "https1" with HTTP/1.1.
func startedOver(t *testing.T, scheme string, config Config) *world {
	w := newWorld(t)
	if scheme != "http" {
		issuer := httptest.NewUnstartedServer(nil)
		issuer.EnableHTTP2 = scheme == "https"
		issuer.StartTLS()
		t.Cleanup(issuer.Close)
		w.client, config.TLS = issuer.Client(), &tls.Config{Certificates: issuer.TLS.Certificates}
	}
	w.AddFleet("notes")
	w.Lead()
	w.start(config)
	return w
}

// overEachProtocol runs a test with a client of plain HTTP/1.1, and with one of each version over TLS.
func overEachProtocol(t *testing.T, s couriertest.Script, test func(t *testing.T, send func(*http.Request) (*http.Response, string), w *world)) {
	t.Parallel()
	for _, scheme := range []string{"http", "https", "https1"} {
		t.Run(scheme, func(t *testing.T) {
			w := startedOver(t, scheme, Config{})
			w.Holder(1, s)
			test(t, func(r *http.Request) (*http.Response, string) {
				r.URL.Scheme = strings.TrimSuffix(scheme, "1")
				response := testkit.Must(w.client.Do(r))
				defer response.Body.Close()
				return response, string(testkit.Must(io.ReadAll(response.Body)))
			}, w)
		})
	}
}

func answerWith(status int, header http.Header, body string) couriertest.Script {
	return func(context.Context, *link.Request) *link.Response {
		return &link.Response{Outcome: link.Answered, Status: status, Header: header, Body: []byte(body)}
	}
}

func TestFieldsNamedInConnectionStopAtTheGateway(t *testing.T) {
	t.Parallel()
	w := started(t)
	w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
		header := http.Header{"Connection": {"x-out, sluice-node"}, "X-Out": {"1"}, "X-Kept": {"1"}, "Sluice-Node": {"n"}}
		return answerWith(200, header, fmt.Sprint(r.Header["X-In"], r.Header["X-Also"], r.Header["X-Kept"]))(ctx, r)
	})
	r := w.request("notes", "/a", "")
	r.Header = http.Header{"Connection": {"keep-alive , x-in", "X-ALSO"}, "X-In": {"1"}, "X-Also": {"1"}, "X-Kept": {"1"}}
	got := w.do(r)
	w.expect(got, 200, "[] [] [1]")
	if h := got.header; h["X-Out"] != nil || h["X-Kept"] == nil || h["Sluice-Node"] == nil {
		t.Errorf("the client got %v", h)
	}
}

func TestTrailersPassBothWays(t *testing.T) {
	overEachProtocol(t, func(ctx context.Context, r *link.Request) *link.Response {
		header := http.Header{"Sum": {"early"}, "Trailer:Sum": r.Header["Trailer:Sum"], "Trailer:Sluice-Error": {"forged"}}
		return answerWith(200, header, fmt.Sprint(r.Header["Sum"], r.Header["Trailer:Sluice-Node"]))(ctx, r)
	}, func(t *testing.T, send func(*http.Request) (*http.Response, string), w *world) {
		r := w.request("notes", "/a", "text")
		r.ContentLength, r.Trailer = -1, http.Header{"Sum": {"late"}, "Sluice-Node": {"forged"}}
		got, body := send(r)
		if text := fmt.Sprint(body, got.Header["Sum"], got.Trailer); text != "[] [][early] map[Sum:[late]]" {
			t.Errorf("got %s", text)
		}
	})
}

func TestTheGatewayAddsNoLengthOrTypeThatTheAppDidNotMean(t *testing.T) {
	overEachProtocol(t, func(ctx context.Context, r *link.Request) *link.Response {
		return map[string]couriertest.Script{
			"304": answerWith(304, nil, ""), "204": answerWith(204, http.Header{"Content-Length": {"0"}}, ""),
			"head": answerWith(200, http.Header{"Content-Length": {"1000"}}, "a start"), "untyped": answerWith(200, nil, "<html>"),
		}[r.Cell](ctx, r)
	}, func(t *testing.T, send func(*http.Request) (*http.Response, string), w *world) {
		for cell, want := range map[string]string{"304": "[] []", "204": "[] []", "head": "[1000] []", "untyped": "[6] []"} {
			r := w.request("notes", "/"+cell, "")
			if cell == "head" {
				r.Method = http.MethodHead
			}
			if got, _ := send(r); fmt.Sprint(got.Header["Content-Length"], got.Header["Content-Type"]) != want {
				t.Errorf("%s came with %v", cell, got.Header)
			}
		}
	})
}

func TestANodeIsToldOfHTTPS(t *testing.T) {
	overEachProtocol(t, func(_ context.Context, r *link.Request) *link.Response { return couriertest.Answer(fmt.Sprint(r.TLS)) },
		func(t *testing.T, send func(*http.Request) (*http.Response, string), w *world) {
			if got, body := send(w.request("notes", "/a", "")); body != fmt.Sprint(got.TLS != nil) {
				t.Errorf("the node was told %s", body)
			}
		})
}

func TestPagesOfOtherOriginsCanReadSluicesOwnErrors(t *testing.T) {
	t.Parallel()
	const origin = "https://page.example"
	w := started(t)
	w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
		return map[string]couriertest.Script{
			"refused": refuses, "reused": answerWith(422, http.Header{headerError: {"reused"}}, ""), "private": couriertest.Says("a secret"),
			"events": answerWith(200, http.Header{"Content-Type": {"text/event-stream"}}, ""),
			"shared": answerWith(200, http.Header{"Access-Control-Allow-Origin": {"*"}, "Access-Control-Expose-Headers": {"Own"}}, ""),
		}[r.Cell](ctx, r)
	})
	from := func(fleet, path string) http.Header {
		r := w.request(fleet, path, "")
		r.Header.Set("Origin", origin)
		return w.do(r).header
	}
	for _, h := range []http.Header{from("nope", "/a"), from("notes", "/"), from("notes", "/refused"), from("notes", "/reused")} {
		if h.Get("Access-Control-Allow-Origin") != origin || h.Get("Access-Control-Allow-Credentials") != "true" || h.Get("Vary") != "Origin" ||
			!hasToken(h, "Access-Control-Expose-Headers", headerError) || !hasToken(h, "Access-Control-Expose-Headers", "Retry-After") {
			t.Errorf("an error came with %v", h)
		}
	}
	if h := from("notes", "/shared"); h.Get("Access-Control-Allow-Origin") != "*" ||
		!hasToken(h, "Access-Control-Expose-Headers", "Transfer-Encoding") ||
		!hasToken(h, "Access-Control-Expose-Headers", "Own") || !hasToken(h, "Access-Control-Expose-Headers", headerReplayed) {
		t.Errorf("an answer that the app shares came with %v", h)
	}
	if h := from("notes", "/events"); h.Get("Access-Control-Allow-Origin") != "" || h.Get("Access-Control-Expose-Headers") != "Transfer-Encoding" {
		t.Errorf("events that a proxy may share came with %v", h)
	}
	if h := from("notes", "/private"); strings.Contains(fmt.Sprint(h), "Access-Control") {
		t.Errorf("an answer that the app does not share came with %v", h)
	}
}

func TestAPreviewsCookiesLoseOnlyTheirDomain(t *testing.T) {
	for line, want := range map[string]string{
		`prefs={"a":1,"b":"é"}; Path=/a; Domain=parent`:   `prefs={"a":1,"b":"é"}; Path=/a`,
		`a=b;dOmAiN =parent;Secure; samesite=Lax`:         `a=b;Secure; samesite=Lax`,
		"a=b;\nDomain=parent;\x00Domain=parent;HttpOnly":  `a=b;HttpOnly`,
		`a="b;Domain=parent"`:                             `a="b`,
		`domain=x; Expires=Wed, 21 Oct 2099 07:28:00 GMT`: `domain=x; Expires=Wed, 21 Oct 2099 07:28:00 GMT`,
	} {
		if got := hostOnly([]string{line}); !slices.Equal(got, []string{want}) {
			t.Errorf("%q became %q, want %q", line, got, want)
		}
	}
}
