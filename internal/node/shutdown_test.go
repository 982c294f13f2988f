package node_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"sluice.dev/sluice/internal/base/telemetry"
	"sluice.dev/sluice/internal/node"
	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestAppsMetricsCannotHideTheNodes(t *testing.T) {
	own, apps := telemetry.NewRegistry(), telemetry.NewRegistry()
	for _, name := range []string{"orders_total", "sluice_node_errors_total"} {
		apps.MustRegister(prometheus.NewCounter(prometheus.CounterOpts{Name: name}))
	}
	count := len(Must(own.Gather()))
	if all := Must(node.WithApp(own, App{Metrics: apps}).Gather()); len(all) != count+1 || all[count].GetName() != "orders_total" {
		t.Errorf("the node's %d became %d", count, len(all))
	} else if labels := all[count].GetMetric()[0].GetLabel(); len(labels) != 1 || labels[0].GetName() != "release" || labels[0].GetValue() != "7" {
		t.Errorf("the app's has the labels %v", labels)
	}
	broken := prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) { panic("oh") })
	if all := Must(node.WithApp(own, App{Metrics: broken}).Gather()); len(all) != count {
		t.Errorf("the node's %d became %d", count, len(all))
	}
}
