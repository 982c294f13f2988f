package bench

import (
	"errors"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
)

func TestARequestCostsWhatItsNodesGatewaysAndRelaysUsed(t *testing.T) {
	spent := spending{before: readings{}, after: readings{}}
	use := func(p rig.Process, over, cpu time.Duration) {
		began := time.Unix(int64(len(spent.before)), 0)
		spent.before[p] = rig.Usage{At: began, CPU: time.Hour}
		spent.after[p] = rig.Usage{At: began.Add(over), CPU: time.Hour + cpu}
	}
	use(rig.Process{Role: "node", Name: "a", Fleet: "bench"}, 8*time.Second, 2*time.Second)
	use(rig.Process{Role: "node", Name: "b", Fleet: "bench"}, 16*time.Second, 4*time.Second)
	use(rig.Process{Role: "node", Name: "c", Fleet: "pr-1.bench"}, time.Second, time.Second)
	use(rig.Process{Role: "gateway"}, 8*time.Second, time.Second)
	use(rig.Process{Role: "supervisor", Name: "a", Relay: true}, 16*time.Second, time.Second)
	use(rig.Process{Role: "supervisor", Name: "b"}, time.Second, time.Second)
	describe := func() Report {
		var r Result
		r.describeCost(spent, "bench", 1000)
		return Report{Results: []Result{r}}
	}
	for name, want := range map[string]float64{"node_us": 500, "gateway_us": 125, "relay_us": 62.5, "request_us": 687.5, "other_node_cores": 1} {
		if got := describe().Figure(name); got != want {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
	spent.gap = errors.New("a node did not answer")
	if report := describe(); report.Figure("request_us") != 0 || report.Figure("node_cores") != 0.5 {
		t.Errorf("with a process missing: %+v", report.Results)
	}
}

func TestGatewaysAreAllHTTPOrAllHTTPS(t *testing.T) {
	addrs, secure, err := parseGateways([]string{"https://a:443", "https://b:8443"})
	if err != nil || !secure || !slices.Equal(addrs, []string{"a:443", "b:8443"}) {
		t.Errorf("%v, %v, %v", addrs, secure, err)
	}
	for _, bad := range [][]string{nil, {"http://a:80", "https://b:443"}, {"https://a"}, {"ftp://a:21"}} {
		if _, _, err := parseGateways(bad); err == nil {
			t.Errorf("%q passed", bad)
		}
	}
	if err := (&session{Workload: Workload{HTTPS: true}}).useGateways([]string{"http://a:80"}); err == nil {
		t.Error("a workload with HTTPS would report the figures of plain HTTP")
	}
}
