package gateway

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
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

func TestAPreviewIsServedOnlyUnderADomainThatIsApartFromEveryFleets(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		previewDomain, host string
		status              int
		says                string
	}{
		"its own domain":             {"previews.test", "pr.notes.previews.test", 200, "pr.notes as"},
		"its old address":            {"previews.test", "pr.notes.example.test", 404, "PREVIEW.FLEET.previews.test"},
		"a fleet under that domain":  {"previews.test", "notes.previews.test", 404, "PREVIEW.FLEET.previews.test"},
		"no domain for previews":     {"", "pr.notes.example.test", 404, "no previewDomain"},
		"one that a fleet shares in": {"previews.example.org", "pr.notes.previews.example.org", 503, "would share cookies"},
		"that fleet":                 {"previews.example.org", "www.example.org", 200, "notes as"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.Cluster.PreviewDomain = c.previewDomain
			w.addNamed("notes", "www.example.org")
			w.addNamed("pr.notes")
			w.Lead()
			w.start(Config{})
			w.expect(w.post("notes", "/a", ""), 200, "notes as")
			w.expect(w.postTo(c.host, "/a"), c.status, c.says)
		})
	}
}
