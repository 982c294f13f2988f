package gateway

import (
	"context"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// setCookies sets a cookie for each line of the request's body.
func setCookies(_ context.Context, r *link.Request) *link.Response {
	response := couriertest.Answer("")
	response.Header = http.Header{"Set-Cookie": strings.Split(string(r.Body), "\n")}
	return response
}

func TestAParentsCookiesReachItsClientUnchanged(t *testing.T) {
	t.Parallel()
	w := started(t)
	w.AddFleet("pr.notes")
	w.Holder(1, setCookies)
	own := hostName(w.request("notes", "/a", "").Host)
	_, above, _ := strings.Cut(own, ".")
	lines := []string{"s=alice; Path=/; Domain=" + own, "t=1; domain=." + above + "; Unknown", "s=; Path=/; Max-Age=0; Domain=" + own, `prefs={"a":1}; Domain=notes.test`}
	if got := w.do(w.request("notes", "/a", strings.Join(lines, "\n"))).header["Set-Cookie"]; !slices.Equal(got, lines) {
		t.Errorf("the client got %q", got)
	}
}

func TestK3_6APreviewGetsACookieThatItsParentHasSetWithADomain(t *testing.T) {
	t.Parallel()
	w := started(t)
	w.Holder(1, setCookies)
	w.AddFleet("pr.notes")
	w.Publisher.SetRoutes("pr.notes", couriertest.Route(1, w.Node("pr.notes", "n", func(_ context.Context, r *link.Request) *link.Response {
		return couriertest.Answer(r.Header.Get("Cookie"))
	})))
	jar, r, parent := testkit.Must(cookiejar.New(nil)), w.request("pr.notes", "/a", ""), w.request("notes", "/a", "").Host
	login := w.do(w.request("notes", "/a", "s=private; Domain="+hostName(parent)))
	jar.SetCookies(&url.URL{Scheme: "http", Host: parent}, (&http.Response{Header: login.header}).Cookies())
	for _, cookie := range jar.Cookies(&url.URL{Scheme: "http", Host: r.Host}) {
		r.AddCookie(cookie)
	}
	got := w.do(r)
	testkit.KnownIssue(t, strings.Contains(got.body, "private"), "the preview got %q", got.body)
}
