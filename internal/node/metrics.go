package node

import (
	"log/slog"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"google.golang.org/protobuf/proto"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/link"
)

const releaseLabel = "release"

// collector publishes the numbers that the node keeps for its reports.
type collector struct{ node *Node }

// Describe lists nothing, since the release in the labels may change.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	n, release := c.node, c.node.Kernel.Stamp().Release
	describe := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc("sluice_node_"+name, help, labels, prometheus.Labels{releaseLabel: release})
	}
	put := func(kind prometheus.ValueType, name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(describe(name, help), kind, value)
	}
	traffic := n.Traffic()
	delivered, undelivered := n.Mail.Counts()
	handlers, _ := n.Kernel.Running.Count()
	put(counter, "errors_total", "Handlers that answered 5xx, failed, panicked or timed out, and work that was lost after its handler had returned.", float64(traffic.Errors))
	put(counter, "migration_failures_total", "Transactions in which a migration failed.", float64(traffic.MigrationFailures))
	put(counter, "rejected_total", "Requests that App.Admit rejected or failed on.", float64(n.Admission.Counts.Rejected.Load()))
	put(counter, "shed_total", "Requests refused for lack of capacity.", float64(n.Admission.Counts.Shed.Load()))
	put(counter, "queue_seconds_total", "Time that requests waited for capacity.", n.Kernel.Scheduler.Gate.Waited().Seconds())
	put(counter, "mail_delivered_total", "Mail from the node's cells that its recipient has saved.", float64(delivered))
	put(counter, "mail_failures_total", "Tries to deliver mail that failed, and will be made again.", float64(undelivered))
	put(counter, "questions_total", "Questions from the node's cells that were answered.", float64(n.Questions.Answered.Load()))
	put(counter, "questions_unanswered_total", "Questions from the node's cells that had no answer.", float64(n.Questions.Unanswered.Load()))
	put(counter, "spans_dropped_total", "Spans that the node's supervisor did not take in time.", float64(n.Kernel.Spans.Dropped()))
	put(counter, "feed_entries_total", "Entries that the feed's consumer has taken, or that were dropped for lack of one.", float64(n.Outflow.Taken.Load()))
	put(counter, "feed_failures_total", "POSTs to the feed's consumer that failed, and will be made again.", float64(n.Outflow.Failed.Load()))
	put(gauge, "handlers", "Handlers that are running.", float64(handlers))
	put(gauge, "stuck_handlers", "Handlers that have been running for over two seconds.", float64(traffic.Stuck))
	put(gauge, "tasks", "Tasks that are running.", float64(n.Kernel.Stats.Tasks()))
	put(gauge, "sockets", "WebSockets of the node's cells.", float64(traffic.Sockets))
	put(gauge, "request_bytes", "Memory reserved by requests in progress.", float64(n.Kernel.Scheduler.Memory.Used()))

	attempts := describe("attempts_total", "Attempts from gateways, by what became of them.", "outcome")
	for outcome := link.Answered; outcome <= link.Unknown; outcome++ {
		out <- prometheus.MustNewConstMetric(attempts, counter, float64(n.Admission.Counts.Outcomes[outcome].Load()), outcome.String())
	}
	buckets, total := map[float64]uint64{}, uint64(0)
	for i, count := range traffic.Latency[:control.LatencyBuckets-1] {
		total += count
		buckets[control.LatencyBound(i).Seconds()] = total
	}
	out <- prometheus.MustNewConstHistogram(describe("handler_seconds", "Time in the app, without waits for the store."),
		traffic.Requests, n.Kernel.Stats.AppTime().Seconds(), buckets)
}

// withApp adds the app's metrics to the node's own. Nothing that it does can hide or change those.
type withApp struct {
	own, app prometheus.Gatherer
	release  func() string
}

func (g withApp) Gather() ([]*dto.MetricFamily, error) {
	own, err := g.own.Gather()
	more, failure := g.app.Gather()
	if failure != nil {
		slog.Error("App.Metrics failed", "error", failure)
	}
	// An app's registry often has the runtime's metrics too.
	more = slices.DeleteFunc(more, func(f *dto.MetricFamily) bool {
		return strings.HasPrefix(f.GetName(), "sluice_") || slices.ContainsFunc(own, func(o *dto.MetricFamily) bool { return o.GetName() == f.GetName() })
	})
	for _, family := range more {
		own = append(own, withRelease(family, g.release()))
	}
	return own, err
}

// withRelease returns a copy of a family in which each metric has that label. One that the app has set stays.
func withRelease(family *dto.MetricFamily, release string) *dto.MetricFamily {
	family = proto.CloneOf(family)
	for _, m := range family.GetMetric() {
		if !slices.ContainsFunc(m.GetLabel(), func(l *dto.LabelPair) bool { return l.GetName() == releaseLabel }) {
			m.Label = append(m.Label, &dto.LabelPair{Name: new(releaseLabel), Value: &release})
		}
	}
	return family
}
