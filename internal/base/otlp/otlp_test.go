package otlp

import (
	"os/exec"
	"strings"
	"testing"
)

func TestTracesAreOffOrRefusedUnlessACollectorIsNamedWell(t *testing.T) {
	const endpoint = "OTEL_EXPORTER_OTLP_ENDPOINT=http://127.0.0.1:1 "
	for settings, refusal := range map[string]string{
		"":                                     "",
		endpoint + "OTEL_SDK_DISABLED=TRUE":    "",
		endpoint + "OTEL_TRACES_EXPORTER=none": "",
		"OTEL_EXPORTER_OTLP_ENDPOINT=localhost:4318":       "not a URL",
		endpoint + "OTEL_TRACES_EXPORTER=zipkin":           "not otlp or none",
		endpoint + "OTEL_EXPORTER_OTLP_PROTOCOL=http/json": "not http/protobuf or grpc",
	} {
		t.Run(settings, func(t *testing.T) {
			for _, setting := range strings.Fields("OTEL_EXPORTER_OTLP_ENDPOINT= OTEL_EXPORTER_OTLP_TRACES_ENDPOINT= " + settings) {
				name, value, _ := strings.Cut(setting, "=")
				t.Setenv(name, value)
			}
			if e, err := Open(t.Context()); e != nil || (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
				t.Errorf("got %v and %v, want %q", e, err, refusal)
			}
		})
	}
}

func TestNoAppLinksTheSDK(t *testing.T) {
	linked, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "sluice.dev/sluice").Output()
	if err != nil || !strings.Contains(string(linked), "internal/node") {
		t.Fatal(err)
	}
	if strings.Contains(string(linked), "opentelemetry") || strings.Contains(string(linked), "grpc") {
		t.Error("every app's program would have the SDK in it")
	}
}
