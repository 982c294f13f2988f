// Package telemetry gives every role the same logs, metrics, health check and profiles.
package telemetry

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"runtime/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
)

// SetUpLogs makes slog's default logger write to standard error. SLUICE_LOG_LEVEL
// may be debug, info, warn or error, and SLUICE_LOG_FORMAT text or json.
func SetUpLogs() error {
	var level slog.Level
	if name := os.Getenv("SLUICE_LOG_LEVEL"); name != "" {
		if err := level.UnmarshalText([]byte(name)); err != nil {
			return fmt.Errorf("SLUICE_LOG_LEVEL is %q, not debug, info, warn or error", name)
		}
	}
	if format := os.Getenv(formatVariable); format != "" && format != "text" && format != "json" {
		return fmt.Errorf("%s is %q, not text or json", formatVariable, format)
	}
	slog.SetDefault(slog.New(handler(os.Stderr, level)))
	return nil
}

const formatVariable = "SLUICE_LOG_FORMAT"

// Format returns a handler that writes records of any level as the process's own log has them.
func Format(w io.Writer) slog.Handler { return handler(w, slog.LevelDebug) }

func handler(w io.Writer, level slog.Level) slog.Handler {
	options := &slog.HandlerOptions{Level: level}
	if os.Getenv(formatVariable) == "json" {
		return slog.NewJSONHandler(w, options)
	}
	return slog.NewTextHandler(w, options)
}

// NewRegistry returns a registry that has the metrics of the build, the process and the Go runtime.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewBuildInfoCollector(), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// HealthPath is where a process answers a health check.
const HealthPath = "/healthz"

// Health answers a health check, which fails once stopping is closed.
func Health(stopping <-chan struct{}) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		select {
		case <-stopping:
			http.Error(w, "stopping", http.StatusServiceUnavailable)
		default:
			_, _ = io.WriteString(w, "ok\n")
		}
	}
}

// ReadyPath is where a role says whether it can do its job.
const ReadyPath = "/readyz"

// Readiness answers a readiness probe. Anyone may ask, so check's error must reveal nothing about the cluster.
func Readiness(check func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ok\n")
	}
}

// MountMetrics serves /metrics and the health check, which reveal no secret. stopping may be nil.
func MountMetrics(mux *http.ServeMux, metrics prometheus.Gatherer, stopping <-chan struct{}) {
	mux.Handle("/metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	mux.Handle(HealthPath, Health(stopping))
}

// ProfilePath is where a process answers a ProfileQuery.
const ProfilePath = "/profile"

// ProfileQuery asks for a profile in pprof's format.
type ProfileQuery struct {
	// Kind is cpu, which takes For, or one that runtime/pprof knows, such as heap or goroutine.
	Kind string        `json:"kind"`
	For  time.Duration `json:"for"`
}

// Mount is MountMetrics with profiles, for a mux that is served behind credentials.
// Importing net/http/pprof would also publish them on the default mux, which an app may serve.
func Mount(mux *http.ServeMux, metrics prometheus.Gatherer) {
	MountMetrics(mux, metrics, nil)
	rpc.HandleStream(mux, ProfilePath, func(ctx context.Context, q ProfileQuery, w io.Writer) error {
		if profile := pprof.Lookup(q.Kind); profile != nil {
			return profile.WriteTo(w, 0)
		}
		if q.Kind != "cpu" {
			return &rpc.Error{Status: http.StatusBadRequest, Message: fmt.Sprintf("there is no %q profile", q.Kind)}
		}
		if err := pprof.StartCPUProfile(w); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		return clock.Sleep(ctx, clock.System(), q.For)
	})
}
