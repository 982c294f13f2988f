package gateway

import (
	"net/http"
	"time"

	"go.opentelemetry.io/otel/trace"

	"sluice.dev/sluice/internal/base/telemetry"
	"sluice.dev/sluice/internal/protocol/tracing"
)

// exchange is one request and its answer, as logs and traces tell of them. It is the answer's http.ResponseWriter.
type exchange struct {
	http.ResponseWriter
	gateway *Gateway
	request *http.Request
	began   time.Time
	// linkID is the link.Request.ID, and id has the name that users know.
	linkID string
	id     [1]string

	// These are set as far as the request was understood.
	fleet, cell string
	tenant      *tenant

	status int
	// sent counts the bytes of the answer's body.
	sent int64
	// span is nil unless the gateway exports traces.
	span trace.Span
}

// ServeHTTP answers one client's request.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x := &exchange{ResponseWriter: w, gateway: g, request: r, began: time.Now(), linkID: g.ids.Next()}
	x.id[0] = tracing.RequestID(x.linkID).String()
	w.Header()[tracing.RequestHeader] = x.id[:]
	if (g.tracer != nil || g.accessLog != nil) && !g.isProbe(r, telemetry.HealthPath) {
		x.beginSpan()
		defer x.end() // A stream may end with a panic.
	}
	g.route(x, r)
}

func (x *exchange) end() {
	x.endSpan()
	if log := x.gateway.accessLog; log != nil {
		log.add(x)
	}
}

// Unwrap is for http.ResponseController.
func (x *exchange) Unwrap() http.ResponseWriter { return x.ResponseWriter }

// WriteHeader notes a failure before the client can ask about it.
func (x *exchange) WriteHeader(status int) {
	x.status = status
	if status >= http.StatusBadRequest && x.field(headerError) != "" && x.field(headerNode) == "" {
		x.gateway.noteFailure(x)
		x.noteRefusal()
	}
	x.ResponseWriter.WriteHeader(status)
}

func (x *exchange) Write(p []byte) (int, error) {
	n, err := x.ResponseWriter.Write(p)
	x.sent += int64(n)
	return n, err
}

// field returns a field of the answer, given its canonical name.
func (x *exchange) field(name string) string {
	if values := x.Header()[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

func (x *exchange) cause() tracing.Cause { return tracing.CauseOf(x.linkID, x.request.Header) }
