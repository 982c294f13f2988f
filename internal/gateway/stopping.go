package gateway

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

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
		if !g.isProbe(r, telemetry.HealthPath) {
			g.table.NoteUse()
		}
		g.ServeHTTP(w, r)
	})
}

// beforeStop has end close a socket or a stream before the gateway stops. Each gets a random moment in the delay, so that their clients do not all
// reconnect at once. One that opens during the delay stays to its end, or a client whom the balancer sends back here would be closed again and again.
func (g *Gateway) beforeStop(end func()) (cancel func()) {
	ended, wait := make(chan struct{}), g.stopDelay
	if g.staying.Err() == nil {
		wait = rand.N(g.stopDelay + 1)
	}
	stop := context.AfterFunc(g.staying, func() {
		select {
		case <-ended:
			return
		case <-time.After(wait):
		case <-g.open.Done():
		}
		end()
	})
	return func() {
		stop()
		close(ended)
	}
}

// until returns a context that ends with ctx, or when stopping is closed.
func until(ctx context.Context, stopping <-chan struct{}) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		select {
		case <-stopping:
		case <-ctx.Done():
		}
	}()
	return ctx
}

// isProbe reports whether r asks the gateway itself for path.
func (g *Gateway) isProbe(r *http.Request, path string) bool {
	if r.URL.Path != path {
		return false
	}
	_, forFleet := g.domains.Name(hostName(r.Host))
	return !forFleet && !g.table.HasDomain(hostName(r.Host))
}
