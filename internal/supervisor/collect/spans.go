package collect

import (
	"context"
	"log/slog"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/otlp"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/tracing"
)

// previewSpans is how many spans a second are taken from a preview, which shares the exporter's queue with production.
const previewSpans = 100

// Spans exports those that nodes have recorded. Each fleet is a service.
type Spans struct {
	Exporter    *otlp.Exporter
	Credentials Credentials
}

// Follow returns once the node has exited, or ctx has ended.
func (s Spans) Follow(ctx context.Context, n Node) {
	client := rpc.NewClient(s.Credentials(n.FleetID))
	defer client.Close()
	// The gateway has sampled the trace, and the node has named the span, which may have children already.
	tracer := s.Exporter.Tracer(n.Fleet, n.Name, sdktrace.WithSampler(sdktrace.AlwaysSample()), sdktrace.WithIDGenerator(givenIDs{}))
	pace := rate.NewLimiter(rate.Inf, 0)
	if n.Confined {
		pace = rate.NewLimiter(previewSpans, previewSpans)
	}
	for running := !n.hasExited(); running; running = n.rest(ctx, time.Second) {
		err := tracing.Follow(ctx, client, n.Addr, n.Name, func(span tracing.Span) {
			if pace.Wait(ctx) == nil {
				export(tracer, n, span)
			}
		})
		slog.Debug("a node's spans have ended", "node", n.Name, "err", err)
	}
}

func export(tracer trace.Tracer, n Node, s tracing.Span) {
	cause := tracing.DecodeCause(s.Cause)
	parent := trace.NewSpanContext(trace.SpanContextConfig{
		TraceID: trace.TraceID(cause.Trace), SpanID: trace.SpanID(cause.Span), TraceFlags: trace.FlagsSampled, Remote: true,
	})
	id, err := trace.SpanIDFromHex(s.ID)
	if err != nil || !parent.IsValid() {
		return
	}
	ctx := context.WithValue(trace.ContextWithSpanContext(context.Background(), parent), givenIDs{}, id)
	_, span := tracer.Start(ctx, s.Name, trace.WithTimestamp(s.Began), trace.WithAttributes(
		attribute.String("sluice.request", cause.Request.String()), attribute.String("sluice.fleet", n.Fleet), attribute.String("sluice.cell", s.Cell),
		attribute.String("sluice.node", n.Name), attribute.String("sluice.release", s.Release),
	))
	if s.Failure != "" {
		span.SetStatus(codes.Error, s.Failure)
	}
	span.End(trace.WithTimestamp(s.Ended))
}

// givenIDs is an sdktrace.IDGenerator that takes a span's ID from its context, where it is also the key.
type givenIDs struct{}

func (givenIDs) NewSpanID(ctx context.Context, _ trace.TraceID) trace.SpanID {
	return ctx.Value(givenIDs{}).(trace.SpanID)
}

func (givenIDs) NewIDs(context.Context) (trace.TraceID, trace.SpanID) {
	panic("a node's span always has a parent")
}
