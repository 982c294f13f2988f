// Package otlp exports traces with the OpenTelemetry SDK, as its standard variables say. No app's program may link it, since it is large.
package otlp

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/build"
)

// closeTime is how long a process that stops waits for its collector.
const closeTime = 2 * time.Second

// Exporter sends the spans of one process to its collector, in batches. It drops spans rather than wait.
type Exporter struct{ batches sdktrace.SpanProcessor }

// setting returns a variable of the OTLP exporter. The one for traces comes before the one for all signals.
func setting(name string) string {
	return cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_"+name), os.Getenv("OTEL_EXPORTER_OTLP_"+name))
}

// Open returns nil unless the environment names a collector.
func Open(ctx context.Context) (*Exporter, error) {
	endpoint, kind := setting("ENDPOINT"), cmp.Or(os.Getenv("OTEL_TRACES_EXPORTER"), "otlp")
	if endpoint == "" || kind == "none" || strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") {
		return nil, nil
	}
	if kind != "otlp" {
		return nil, fmt.Errorf("OTEL_TRACES_EXPORTER is %q, not otlp or none", kind)
	}
	// The SDK would take its default, localhost, in place of an endpoint that it cannot read.
	if u, err := url.Parse(endpoint); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("OTEL_EXPORTER_OTLP_ENDPOINT is %q, not a URL such as http://collector:4318", endpoint)
	}
	var exporter sdktrace.SpanExporter
	var err error
	switch protocol := setting("PROTOCOL"); protocol {
	case "", "http/protobuf":
		exporter, err = otlptracehttp.New(ctx)
	case "grpc":
		exporter, err = otlptracegrpc.New(ctx)
	default:
		err = fmt.Errorf("OTEL_EXPORTER_OTLP_PROTOCOL is %q, not http/protobuf or grpc", protocol)
	}
	if err != nil {
		return nil, err
	}
	seldom := &rate.Sometimes{Interval: time.Minute}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) {
		seldom.Do(func() { slog.Warn("tracing has failed", "err", err) })
	}))
	return &Exporter{sdktrace.NewBatchSpanProcessor(exporter)}, nil
}

// Tracer returns one whose spans come from an instance of a service, unless the environment names another. It is nil if the exporter is.
func (e *Exporter) Tracer(service, instance string, options ...sdktrace.TracerProviderOption) trace.Tracer {
	if e == nil {
		return nil
	}
	own := resource.NewSchemaless(attribute.String("service.name", service), attribute.String("service.instance.id", instance))
	named, _ := resource.Merge(own, resource.Environment()) // Only two schemas can conflict.
	options = append(options, sdktrace.WithResource(named), sdktrace.WithSpanProcessor(e.batches))
	return sdktrace.NewTracerProvider(options...).Tracer("sluice.dev/sluice", trace.WithInstrumentationVersion(build.Version))
}

// Close sends the last spans. The exporter may be nil.
func (e *Exporter) Close() {
	if e == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTime)
	defer cancel()
	if err := e.batches.Shutdown(ctx); err != nil {
		otel.Handle(err)
	}
}
