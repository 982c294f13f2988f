package controller

import (
	"cmp"
	"context"
	"sync"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/chart"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/routes"
)

// chartKey is within a fleet's data.
const chartKey = "traffic"

// chartKeeper hands a fleet's chart from leader to leader. It begins once a gateway tells of the fleet, or somebody asks for the chart.
type chartKeeper struct {
	// Chart is guarded by the runner's lock.
	chart.Chart
	start   sync.Once
	changed clock.Bell
	// inherited is closed once the chart has what earlier leaders counted.
	inherited chan struct{}
}

func newChartKeeper() *chartKeeper {
	return &chartKeeper{changed: clock.NewBell(), inherited: make(chan struct{})}
}

func (r *runner) keepChart() {
	t, k := r.term, r.chart
	k.start.Do(func() {
		t.spawn(func() {
			kept := handedDown[chart.Saved]{term: t, store: r.data, key: chartKey}
			saved, ok := kept.takeOver(r.ctx)
			r.mu.Lock()
			k.Inherit(saved)
			r.mu.Unlock()
			close(k.inherited)
			for ok && t.await(r.ctx, k.changed) {
				r.mu.Lock()
				saved = k.Saved()
				r.mu.Unlock()
				if _, ok = r.living(); ok && kept.save(r.ctx, saved) != nil {
					k.changed.Ring()
				}
				t.sleep(r.ctx, chart.Step, nil)
			}
		})
	})
}

// Traffic returns a fleet's in the last hour, and the totals of its releases. A preview has none.
func (c *Controller) Traffic(name string) (chart.Traffic, error) {
	r, err := c.runner(name)
	if err != nil {
		return chart.Traffic{}, err
	}
	if !r.policy.Confined {
		r.keepChart()
		ctx, cancel := r.term.timeout(context.Background(), timing.LoadEvents)
		defer cancel()
		_ = r.term.awaitClosing(ctx, r.ctx, name, r.chart.inherited) // While the store is away, this leader's part is better than none.
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.chart.Traffic(), nil
}

// extendCharts takes what gateways have told since it was last called.
func (t *term) extendCharts(all routes.Experiences) {
	for _, r := range t.runners() {
		if r.policy.Confined {
			continue
		}
		if r.extendChart(all[r.id]); len(all[r.id]) > 0 {
			r.keepChart()
		}
	}
}

func (r *runner) extendChart(told map[int]*routes.Experience) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f := &r.known.Record
	if len(f.Releases) == 0 {
		return
	}
	nodes := make([]chart.Node, 0, len(r.known.Nodes))
	for _, n := range r.known.Nodes {
		if n.Report != nil {
			nodes = append(nodes, chart.Node{Name: n.Name, Release: n.Release, New: n.Planned, Total: n.Report.Traffic.Answered()})
		}
	}
	met := map[int]routes.Experience{}
	for release, e := range told {
		release = cmp.Or(release, f.Progress.LastCompleted(), f.Newest().Number)
		sum := met[release]
		sum.Merge(*e)
		met[release] = sum
	}
	if r.chart.Add(r.term.config.Calendar.Now(), nodes, met) {
		r.chart.Forget(f.Releases[0].Number)
		r.chart.changed.Ring()
	}
}
