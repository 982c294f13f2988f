package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestABrowserSendsAPreviewNoneOfItsParentsCookies(t *testing.T) {
	t.Parallel()
	w := started(t)
	w.Holder(1, func(_ context.Context, r *link.Request) *link.Response {
		response := couriertest.Answer("")
		response.Header = http.Header{"Set-Cookie": strings.Split(string(r.Body), "|")}
		return response
	})
	host := w.request("notes", "/a", "").Host
	_, above, _ := strings.Cut(hostName(host), ".")
	parent, preview := &url.URL{Scheme: "http", Host: host, Path: "/b"}, &url.URL{Scheme: "http", Host: "pr." + host, Path: "/b"}
	spell := strings.NewReplacer("OWN", "Path=/; Domain="+hostName(host), "ABOVE", "Path=/; domain=."+strings.ToUpper(above), "HOST", "Path=/").Replace
	for answers, want := range map[string]string{
		"s=new; OWN; Max-Age=60":                                     "[s=new]",
		"s=; OWN; Max-Age=0|t=new; ABOVE":                            "[t=new]",
		"s=new; OWN\ns=; OWN; Expires=Thu, 01 Jan 1970 00:00:00 GMT": "[]",
		"s=new; OWN|s=; OWN; Max-Age=0":                              "[]",
		"s=new; HOST|s=; OWN; Max-Age=0":                             "[s=new]",
		"s=new; OWN|s=; HOST; Max-Age=0":                             "[s=new]",
	} {
		jar := testkit.Must(cookiejar.New(nil))
		jar.SetCookies(parent, []*http.Cookie{testkit.Must(http.ParseSetCookie(spell("s=old; OWN")))})
		for answer := range strings.SplitSeq(answers, "\n") {
			got := w.do(w.request("notes", "/a", spell(answer)))
			jar.SetCookies(parent, (&http.Response{Header: got.header}).Cookies())
		}
		if own, leaked := jar.Cookies(parent), jar.Cookies(preview); fmt.Sprint(own) != want || len(leaked) > 0 {
			t.Errorf("after %q, another cell gets %v, and a preview %v", answers, own, leaked)
		}
	}
	const elsewhere = `prefs={"a":1}; Domain=notes.test`
	if got := w.do(w.request("notes", "/a", elsewhere)).header["Set-Cookie"]; len(got) != 1 || got[0] != elsewhere {
		t.Errorf("a cookie that no preview would get became %q", got)
	}
}

func TestK3_6APreviewGetsACookieThatAPageOfItsParentHasSet(t *testing.T) {
	t.Parallel()
	w := started(t)
	w.AddFleet("pr.notes")
	w.Publisher.SetRoutes("pr.notes", couriertest.Route(1, w.Node("pr.notes", "n", func(_ context.Context, r *link.Request) *link.Response {
		return couriertest.Answer(r.Header.Get("Cookie"))
	})))
	jar, r, parent := testkit.Must(cookiejar.New(nil)), w.request("pr.notes", "/a", ""), w.request("notes", "/a", "").Host
	jar.SetCookies(&url.URL{Scheme: "http", Host: parent}, []*http.Cookie{{Name: "s", Value: "private", Domain: hostName(parent)}})
	for _, cookie := range jar.Cookies(&url.URL{Scheme: "http", Host: r.Host}) {
		r.AddCookie(cookie)
	}
	got := w.do(r)
	testkit.KnownIssue(t, strings.Contains(got.body, "private"), "the preview got %q", got.body)
}
