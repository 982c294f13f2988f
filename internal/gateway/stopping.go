package gateway

import (
	"net/http"

	"sluice.dev/sluice/internal/base/telemetry"
)

// serveUntil is ServeHTTP for a gateway that, once stopping is closed, sends its clients elsewhere and goes on serving them.
// It closes no idle connection for that: a request might be on its way there.
func (g *Gateway) serveUntil(stopping <-chan struct{}, ready func() error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-stopping:
			w.Header().Set("Connection", "close")
			if g.isProbe(r, telemetry.HealthPath) {
				telemetry.Health(stopping)(w, r)
				return
			}
		default:
		}
		if ready != nil && g.isProbe(r, telemetry.ReadyPath) {
			telemetry.Readiness(ready)(w, r)
			return
		}
		g.ServeHTTP(w, r)
	})
}

// isProbe reports whether r asks the gateway itself for path.
func (g *Gateway) isProbe(r *http.Request, path string) bool {
	if r.URL.Path != path {
		return false
	}
	_, forFleet := fleetOf(r.Host, g.domain)
	return !forFleet
}
