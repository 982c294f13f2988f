package controller

import (
	"sluice.dev/sluice/internal/controller/chart"
	"sluice.dev/sluice/internal/protocol/routes"
)

// Traffic returns what this leader has seen of a fleet's in the last hour. A preview has none.
func (c *Controller) Traffic(name string) (chart.Traffic, error) {
	r, err := c.runner(name)
	if err != nil {
		return chart.Traffic{}, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.chart.Traffic(), nil
}

// extendCharts takes the waits that gateways have told of since it was last called.
func (t *term) extendCharts(waits routes.Waits) {
	for _, r := range t.runners() {
		if !r.policy.Confined {
			r.extendChart(waits)
		}
	}
}

func (r *runner) extendChart(waits routes.Waits) {
	r.mu.Lock()
	defer r.mu.Unlock()
	nodes := make([]chart.Node, 0, len(r.known.Nodes))
	for _, n := range r.known.Nodes {
		if n.Report != nil {
			nodes = append(nodes, chart.Node{Name: n.Name, Release: n.Release, New: n.Planned, Total: n.Report.Charted(), Waits: waits[n.Name]})
		}
	}
	r.chart.Add(r.term.config.Calendar.Now(), nodes)
}
