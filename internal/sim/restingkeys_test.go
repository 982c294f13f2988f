package sim

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func init() {
	scenarios = append(scenarios, seeded{"Resting", 4, unguarded(onLanes(withRestingKeys, []string{"r0", "r1", "h0"}, chooseRecklessly))})
}

// withRestingKeys is a reckless run on a store that takes one write a second to a key.
func withRestingKeys(s *simulation) error {
	s.queue.RestKeys()
	return runReckless(s)
}

// One second goes to the lost node's record, which is frozen and then given the log's end. No other key may cost one.
// The known issue is a further second if the node has just written that record itself.
func TestCLOUD1AFailoverOnAStoreThatTakesOneWriteASecondToAKey(t *testing.T) {
	var longest time.Duration
	withBusyFleet(t, func(f *busyFleet, usual storeWork) {
		f.queue.RestKeys()
		for _, lost := range f.allNodes()[:3] {
			during := f.measure(func() {
				lost.Kill()
				f.Run(5 * time.Second)
			})
			if longest = max(longest, during.wait); during.wait < time.Second {
				t.Errorf("requests waited only %v, so the store has throttled nothing", during.wait)
			}
			if waiting := f.stillWaiting(); waiting > 250*time.Millisecond {
				t.Errorf("after the failover, a request has been pending for %v", waiting)
			}
		}
		f.expectNormal(usual)
	})
	if longest > 2500*time.Millisecond {
		t.Fatalf("requests waited up to %v, which is more than the known issue", longest)
	}
	testkit.KnownIssue(t, longest > 2*time.Second, "requests waited up to %v", longest)
}
