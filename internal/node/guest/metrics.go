package guest

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"sluice.dev/sluice/internal/node/app"
)

// metrics is the Runtime's prometheus.Gatherer.
type metrics struct {
	prometheus.Gatherer
	running        prometheus.Gauge
	endings        *prometheus.CounterVec
	reruns, faults prometheus.Counter
}

func newMetrics(usage func() app.Usage) *metrics {
	registry := prometheus.NewRegistry()
	add := promauto.With(registry)
	add.NewCounterFunc(prometheus.CounterOpts{Name: "guest_cpu_seconds_total", Help: "Processor time of the processes that run the app."},
		func() float64 { return usage().CPU.Seconds() })
	return &metrics{
		Gatherer: registry,
		running:  add.NewGauge(prometheus.GaugeOpts{Name: "guest_processes", Help: "Processes that run the app."}),
		endings:  add.NewCounterVec(prometheus.CounterOpts{Name: "guest_exits_total", Help: "Processes of the app that have ended, by cause."}, []string{"cause"}),
		reruns:   add.NewCounter(prometheus.CounterOpts{Name: "guest_reruns_total", Help: "Handlers that were undone and run again, since their process was stalled or had ended."}),
		faults:   add.NewCounter(prometheus.CounterOpts{Name: "guest_faults_total", Help: "Failures of the app that no handler failed by."}),
	}
}
