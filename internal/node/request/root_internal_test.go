package request

import (
	"net/http"
	"net/url"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestARelativeRedirectStaysInItsCell(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{"/ada", "notes", "/ada/notes"},
		{"/ada?a=/", "./notes?at=1:2", "/ada/notes?at=1:2"},
		{"/ada", "ada/", "/ada/"},
		{"/ada", "./", "/ada/"},
		{"/ada", "?page=2", "/ada?page=2"},
		{"/ada", "../bob/", "/bob/"},
		{"/ada/", "notes", "/ada/notes"},
		{"/ada/notes/1", "2", "/ada/notes/2"},
		{"/ada", "/notes", "/ada/notes"},
		{"/ada", "//other/notes", "//other/notes"},
		{"/ada", "https://other/notes", "https://other/notes"},
	} {
		h := http.Header{"Location": {c.to}}
		rootInCell(h, c.from)
		if got := testkit.Must(testkit.Must(url.Parse(c.from)).Parse(h.Get("Location"))).String(); got != c.want {
			t.Errorf("from %s, %s leads to %s, want %s", c.from, c.to, got, c.want)
		}
	}
}
