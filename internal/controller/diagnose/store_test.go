package diagnose

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/control"
)

func TestTheStoreIsBlamedOnlyForWhatMostMachinesSee(t *testing.T) {
	slow, throttled := bucket.Health{Latency: 2 * time.Second}, bucket.Health{Calls: 100, Throttled: 40}
	for name, c := range map[string]struct {
		leader bucket.Health
		hosts  map[string][]bucket.Health
		want   string
	}{
		"a slow leader":                {slow, map[string][]bucket.Health{"a": {{}}}, "is well"},
		"a slow host with many nodes":  {bucket.Health{}, map[string][]bucket.Health{"a": {slow, slow, slow}, "b": {{}}}, "is well"},
		"a slow store":                 {slow, map[string][]bucket.Health{"a": {slow}, "b": {{}}}, "is slow: a call takes 2s"},
		"only the fleet's keys suffer": {bucket.Health{}, map[string][]bucket.Health{"a": {{}, throttled}, "b": {throttled, {}}}, "throttles 40% of calls"},
	} {
		d := &Fleet{Fleet: &observe.Fleet{Moment: observe.Moment{Store: c.leader}}}
		for host, readings := range c.hosts {
			for _, seen := range readings {
				d.Holders = append(d.Holders, &Node{Answers: true, Node: &observe.Node{Host: host, Report: &control.Report{Storage: control.Storage{Store: seen}}}})
			}
		}
		if got := d.StoreTrouble().Describe(); got != c.want {
			t.Errorf("%s: the store %s", name, got)
		}
	}
}
