package e2e

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	otlp "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

var jaeger = flag.String("jaeger", "", "the `program` of Jaeger 2, which then takes traces in place of the tests' own receiver")

// span is what a collector has of one.
type span struct {
	id, parent, service, name string
	failed                    bool
}

// collector takes traces on loopback.
type collector struct {
	// env has a cluster send its traces here.
	env []string
	// spansOf returns those that have come of a trace.
	spansOf func(trace string) ([]span, error)
}

// startCollector takes the protocol http/protobuf or grpc.
func startCollector(t *testing.T, protocol string) collector {
	start := startReceiver
	if *jaeger != "" {
		start = startJaeger
	}
	addr, spansOf := start(t, protocol == "grpc")
	return collector{[]string{"OTEL_EXPORTER_OTLP_ENDPOINT=http://" + addr, "OTEL_EXPORTER_OTLP_PROTOCOL=" + protocol, "OTEL_BSP_SCHEDULE_DELAY=100"}, spansOf}
}

type receiver struct {
	otlp.UnimplementedTraceServiceServer
	mu     sync.Mutex
	traces map[string][]span
}

func startReceiver(t *testing.T, overGRPC bool) (addr string, _ func(string) ([]span, error)) {
	r := &receiver{traces: map[string][]span{}}
	if !overGRPC {
		server := httptest.NewServer(r)
		t.Cleanup(server.Close)
		return server.Listener.Addr().String(), r.spansOf
	}
	server, listener := grpc.NewServer(), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	otlp.RegisterTraceServiceServer(server, r)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String(), r.spansOf
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var batch otlp.ExportTraceServiceRequest
	if body, err := io.ReadAll(request.Body); err != nil || request.URL.Path != "/v1/traces" || proto.Unmarshal(body, &batch) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	_, _ = r.Export(request.Context(), &batch)
}

func (r *receiver) Export(_ context.Context, batch *otlp.ExportTraceServiceRequest) (*otlp.ExportTraceServiceResponse, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, from := range batch.ResourceSpans {
		var service string
		for _, attribute := range from.Resource.Attributes {
			if attribute.Key == "service.name" {
				service = attribute.Value.GetStringValue()
			}
		}
		for _, scope := range from.ScopeSpans {
			for _, s := range scope.Spans {
				trace, failed := hex.EncodeToString(s.TraceId), s.Status.GetCode() == tracepb.Status_STATUS_CODE_ERROR
				r.traces[trace] = append(r.traces[trace], span{hex.EncodeToString(s.SpanId), hex.EncodeToString(s.ParentSpanId), service, s.Name, failed})
			}
		}
	}
	return &otlp.ExportTraceServiceResponse{}, nil
}

func (r *receiver) spansOf(trace string) ([]span, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.traces[trace]), nil
}

// jaegerSettings has Jaeger listen only at the addresses that it is given, and send nothing anywhere.
const jaegerSettings = `
service:
  extensions: [jaeger_storage, jaeger_query]
  pipelines: {traces: {receivers: [otlp], exporters: [jaeger_storage_exporter]}}
  telemetry: {metrics: {level: none}}
extensions:
  jaeger_storage: {backends: {all: {memory: {max_traces: 100000}}}}
  jaeger_query: {storage: {traces: all}, http: {endpoint: %q}, grpc: {endpoint: "127.0.0.1:0"}}
receivers: {otlp: {protocols: {%s: {endpoint: %q}}}}
exporters: {jaeger_storage_exporter: {trace_storage: all}}
`

func startJaeger(t *testing.T, overGRPC bool) (addr string, _ func(string) ([]span, error)) {
	addr, query, settings := testkit.Must(rig.ReserveAddress()), testkit.Must(rig.ReserveAddress()), filepath.Join(t.TempDir(), "jaeger.yaml")
	if err := os.WriteFile(settings, fmt.Appendf(nil, jaegerSettings, query, map[bool]string{false: "http", true: "grpc"}[overGRPC], addr), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), *jaeger, "--config", settings)
	cmd.Env = []string{"OTEL_TRACES_SAMPLER=always_off", "OTEL_EXPORTER_OTLP_ENDPOINT=http://" + addr}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	spansOf := func(trace string) ([]span, error) { return askJaeger("http://" + query + "/api/traces/" + trace) }
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	defer cancel()
	if _, err := rig.Poll(ctx, func() ([]span, error) { return spansOf("1") }, func([]span) bool { return true }); err != nil {
		t.Fatal(err)
	}
	return addr, spansOf
}

func askJaeger(url string) (spans []span, _ error) {
	response, err := http.Get(url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	type tag struct{ Key string }
	var answer struct {
		Data []struct {
			Processes map[string]struct{ ServiceName string }
			Spans     []struct {
				SpanID, OperationName, ProcessID string
				References                       [1]struct{ SpanID string }
				Tags                             []tag
			}
		}
	}
	err = json.NewDecoder(response.Body).Decode(&answer)
	for _, trace := range answer.Data {
		for _, s := range trace.Spans {
			spans = append(spans, span{s.SpanID, s.References[0].SpanID, trace.Processes[s.ProcessID].ServiceName, s.OperationName, slices.Contains(s.Tags, tag{"error"})})
		}
	}
	return spans, err
}
