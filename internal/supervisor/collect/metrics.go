package collect

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"

	"sluice.dev/sluice/internal/base/rpc"
)

// MetricsPath is where a supervisor serves the metrics of its nodes.
const MetricsPath = "/metrics/nodes"

const (
	// scrapeTime is half of what Prometheus allows by default.
	scrapeTime     = 5 * time.Second
	maxScrapeBytes = 16 << 20
)

// Metrics serves the metrics of the nodes that are running, with the labels fleet and node. Previews are left out: they are many, and not trusted.
func Metrics(running func() []Node, credentials Credentials) http.Handler {
	gather := func() ([]*dto.MetricFamily, error) {
		ctx, cancel := context.WithTimeout(context.Background(), scrapeTime)
		defer cancel()
		up := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "sluice_node_up", Help: "1 if the node gave its metrics."}, []string{"fleet", "node"})
		own := prometheus.NewRegistry()
		own.MustRegister(up)
		nodes := slices.DeleteFunc(running(), func(n Node) bool { return n.Confined })
		sources := make([][]*dto.MetricFamily, len(nodes)+1)
		var scrapes sync.WaitGroup
		for i, n := range nodes {
			scrapes.Go(func() {
				families, err := scrape(ctx, n, credentials(n.FleetID))
				if gauge := up.WithLabelValues(n.Fleet, n.Name); err == nil {
					gauge.Set(1)
				}
				sources[i] = families
			})
		}
		scrapes.Wait()
		answered, err := own.Gather()
		if err != nil {
			return nil, err
		}
		sources[len(nodes)] = answered
		return merge(sources)
	}
	// Two apps may give one name to metrics of different types. The first is then served.
	return promhttp.HandlerFor(prometheus.GathererFunc(gather), promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError, MaxRequestsInFlight: 4})
}

func scrape(ctx context.Context, n Node, credentials rpc.Credentials) (families []*dto.MetricFamily, _ error) {
	client := rpc.NewClient(credentials)
	defer client.Close()
	body, err := client.Stream(ctx, n.Addr, "/metrics", nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	decoder := expfmt.NewDecoder(http.MaxBytesReader(nil, body, maxScrapeBytes), expfmt.NewFormat(expfmt.TypeTextPlain))
	for {
		family := new(dto.MetricFamily)
		if err := decoder.Decode(family); errors.Is(err, io.EOF) {
			return families, nil
		} else if err != nil {
			return nil, err
		}
		for _, metric := range family.Metric {
			label(metric, "fleet", n.Fleet)
			label(metric, "node", n.Name)
		}
		families = append(families, family)
	}
}

// label renames an app's label of the same name, as Prometheus does.
func label(metric *dto.Metric, name, value string) {
	for _, pair := range metric.Label {
		if pair.GetName() == name {
			pair.Name = new("exported_" + name)
		}
	}
	metric.Label = append(metric.Label, &dto.LabelPair{Name: &name, Value: &value})
	slices.SortFunc(metric.Label, func(a, b *dto.LabelPair) int { return strings.Compare(a.GetName(), b.GetName()) })
}

// merge makes one family of those that share a name. It takes the first one's help, which two releases may word differently.
func merge(sources [][]*dto.MetricFamily) ([]*dto.MetricFamily, error) {
	var all prometheus.Gatherers
	help := map[string]*string{}
	for _, families := range sources {
		for _, family := range families {
			if _, seen := help[family.GetName()]; !seen {
				help[family.GetName()] = family.Help
			}
			family.Help = help[family.GetName()]
		}
		all = append(all, prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) { return families, nil }))
	}
	return all.Gather()
}
