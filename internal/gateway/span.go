package gateway

import (
	"context"
	"net/http"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
)

var serverSpan = []trace.SpanStartOption{trace.WithSpanKind(trace.SpanKindServer)}

// beginSpan puts the gateway's span in place of the client's in the request's traceparent, where the node and the app find it.
func (x *exchange) beginSpan() {
	tracer := x.gateway.tracer
	if tracer == nil {
		return
	}
	header := propagation.HeaderCarrier(x.request.Header)
	ctx := propagation.TraceContext{}.Extract(context.Background(), header)
	ctx, x.span = tracer.Start(ctx, "gateway", serverSpan...)
	propagation.TraceContext{}.Inject(ctx, header)
}

func (x *exchange) endSpan() {
	if x.span == nil || !x.span.IsRecording() {
		return
	}
	x.span.SetAttributes(
		attribute.String("http.request.method", x.request.Method), attribute.String("url.path", x.path()), attribute.Int("http.response.status_code", x.status),
		attribute.String("sluice.request", x.id[0]), attribute.String("sluice.fleet", x.fleet), attribute.String("sluice.cell", x.cell),
	)
	if x.status >= http.StatusInternalServerError {
		x.span.SetStatus(codes.Error, x.field(headerError))
	}
	x.span.End()
}

// path leaves out the query, which may have credentials.
func (x *exchange) path() string {
	const longest = 1024
	path := x.request.URL.EscapedPath()
	return path[:min(len(path), longest)]
}
