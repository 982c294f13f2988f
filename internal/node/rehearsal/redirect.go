package rehearsal

import (
	"errors"
	"net/http"
	"net/url"

	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/link"
)

var errRedirectLoop = errors.New("it redirects to itself")

// redirectsToItself reports whether a client that follows an answer would send the same request again. Any other redirect may be meant.
func redirectsToItself(r *link.Request, a reply.Answer) bool {
	to := a.Header.Get("Location")
	if r == nil || r.Method != http.MethodGet && r.Method != http.MethodHead || a.Status/100 != 3 || to == "" || a.Header.Get("Set-Cookie") != "" {
		return false
	}
	asked, err := url.ParseRequestURI(r.URI)
	if err != nil {
		return false
	}
	asked.Scheme, asked.Host = "http", r.Host
	if r.TLS {
		asked.Scheme = "https"
	}
	target, err := asked.Parse(to)
	return err == nil && target.String() == asked.String()
}
