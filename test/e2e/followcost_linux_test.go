package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/testkit"
)

// BenchmarkFollowingRequests gives the processor time of a request in each role, at 5,000 a second of which a quarter write. Run it with -benchtime 40000x.
func BenchmarkFollowingRequests(b *testing.B) {
	b.Run("ids", func(b *testing.B) { costOfRequests(b) })
	b.Run("access-log", func(b *testing.B) { costOfRequests(b, "--access-log") })
	for _, ratio := range []string{"0.01", "1"} {
		b.Run("traces="+ratio, func(b *testing.B) {
			sink := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
			b.Cleanup(sink.Close)
			b.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", sink.URL)
			b.Setenv("OTEL_TRACES_SAMPLER", "traceidratio")
			b.Setenv("OTEL_TRACES_SAMPLER_ARG", ratio)
			costOfRequests(b)
		})
	}
}

func costOfRequests(b *testing.B, gatewayFlags ...string) {
	if b.N == 1 { // Package testing always tries that first.
		return
	}
	const perSecond = 5000
	s := testcluster.NewSite(b, testcluster.SiteOptions{OneAddress: true})
	s.Add("store", "store", "--latency", "20ms")
	s.Add("controller", "controller")
	s.Add("gateway", "gateway", gatewayFlags...)
	s.Add("supervisor", "host")
	s.Must(s.Init())
	s.Join(s.Machines...)
	s.ServeNotes(2)
	load := s.StartLoad(fleet, 2000, traffic.Load{Rate: perSecond, Writes: 0.25, Seed: 1})
	load.AwaitAnswers(2 * perSecond)
	processes := testkit.Must(s.Rig.Processes(s.Context()))
	used := func() map[string]time.Duration {
		byRole := map[string]time.Duration{}
		for _, p := range processes {
			byRole[p.Role] += testkit.Must(proc.ReadStat(p.PID)).Processor
		}
		return byRole
	}
	before, began := used(), time.Now()
	load.AwaitAnswers(b.N)
	after, requests := used(), time.Since(began).Seconds()*perSecond
	for _, role := range []string{"gateway", "node", "supervisor"} {
		b.ReportMetric(float64((after[role]-before[role]).Microseconds())/requests, role+"-µs")
	}
	if tally := load.Verify(); tally.Failed() > 0 {
		b.Errorf("requests failed: %+v", tally)
	}
}
