package autoscale

import (
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
)

// sizeAfter has a fleet of two serve a light load for some seconds. Its nodes are then new, and it has another load for as long as they are young.
func sizeAfter(light int, young demand, age time.Duration) (size int) {
	var (
		s Scaler
		w warmth
		r = Recommendation{Size: 2}
	)
	spec := testSpec(2, 20)
	for second := range light + int(timing.WarmUp/time.Second) - 2 {
		samples, uptime := spreadOver(r.Size, busy(0.1)), time.Hour
		if second >= light {
			samples, uptime = spreadOver(r.Size, young), age+time.Duration(second-light)*time.Second
		}
		for i := range samples {
			samples[i].Before.Uptime, samples[i].After.Uptime = uptime, uptime+time.Second
		}
		samples, s.Warming, w = w.discount(samples, spec.Autoscale, func(string) bool { return false })
		s, r = s.Next(time.Duration(second)*time.Second, spec, r.Size, samples)
	}
	return r.Size
}

func TestYoungNodesGrowAFleetOnlyForTheirRequests(t *testing.T) {
	computing := demand{rate: 0.1 * nodeRate, cpuShare: 20}
	for name, c := range map[string]struct {
		light int
		load  demand
		age   time.Duration
		grows bool
	}{
		"warm-up after a deploy":   {10, computing, 0, false},
		"warm-up of a new fleet":   {0, computing, 0, false},
		"the same in old nodes":    {10, computing, timing.WarmUp, true},
		"a spike after a deploy":   {10, busy(1.8), 0, true},
		"a flood of a new fleet":   {0, busy(5), 0, true},
		"memory while nodes warm":  {10, demand{rate: computing.rate, cpuShare: computing.cpuShare, memory: 1.9}, 0, true},
		"a flood after the deploy": {10, busy(5), 0, true},
	} {
		if size := sizeAfter(c.light, c.load, c.age); size > 2 != c.grows {
			t.Errorf("%s: the size is %d", name, size)
		}
	}
}

func TestAFleetGrowsOnlyOntoIdleCores(t *testing.T) {
	full, idle := observe.Host{Cores: 1, Busy: 0.95}, observe.Host{Cores: 2}
	for name, c := range map[string]struct {
		more observe.Host
		load demand
		want int
	}{
		"all are full":       {full, busy(9), 3},
		"one is idle":        {idle, busy(9), 5},
		"but for its quota":  {observe.Host{Cores: 32, Allowance: observe.Allowance{Quota: 2}}, busy(9), 5},
		"but it is drained":  {observe.Host{Cores: 2, Drained: true}, busy(9), 3},
		"but it is silent":   {observe.Host{Cores: 2, Silent: time.Second}, busy(9), 3},
		"cells need no core": {full, demand{rate: 9 * nodeRate, cpuShare: 1, cells: 450_000}, 5},
	} {
		var s Scaler
		var r Recommendation
		for second := range 30 {
			samples := spreadOver(3, c.load)
			s.Most = mostNodes([]observe.Host{full, full, c.more}, samples)
			s, r = s.Next(time.Duration(second)*time.Second, testSpec(1, 20), 3, samples)
		}
		if r.Size != c.want || !strings.Contains(r.Reason, "no idle cores") {
			t.Errorf("if %s, the advice is %+v", name, r)
		}
	}
}
