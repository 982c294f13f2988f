package bucket

import "github.com/prometheus/client_golang/prometheus"

type metrics struct {
	collectors []prometheus.Collector
	calls      [2][outcomeCount]prometheus.Counter
	seconds    [2]prometheus.Observer
}

func newMetrics() *metrics {
	calls := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "sluice_store_calls_total", Help: "This process's calls to the store, by how they ended.",
	}, []string{"kind", "outcome"})
	seconds := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "sluice_store_call_seconds", Help: "How long the store took to answer this process's calls of up to 256 KiB.", Buckets: prometheus.DefBuckets,
	}, []string{"kind"})
	m := &metrics{collectors: []prometheus.Collector{calls, seconds}}
	for _, d := range []direction{reading, writing} {
		m.seconds[d] = seconds.WithLabelValues(d.String())
		for how := range outcomeCount {
			m.calls[d][how] = calls.WithLabelValues(d.String(), how.String())
		}
	}
	return m
}

// Collectors returns the gauge's metrics.
func (g *Gauge) Collectors() []prometheus.Collector {
	if g == nil {
		return nil
	}
	return g.metrics.collectors
}
