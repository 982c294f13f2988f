package sim

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

// One second goes to the lost node's record, which is frozen and then given the log's end. No other key may cost one.
// The known issue is a further second if the node has just written that record itself.
func TestCLOUD1AFailoverOnAStoreThatTakesOneWriteASecondToAKey(t *testing.T) {
	var longest time.Duration
	withBusyFleet(t, func(f *busyFleet, _ storeWork) {
		f.queue.RestKeys()
		for _, lost := range f.allNodes()[:3] {
			during := f.measure(func() {
				lost.Kill()
				f.Run(5 * time.Second)
			})
			if longest = max(longest, during.wait); during.wait < time.Second {
				t.Errorf("requests waited only %v, so the store has throttled nothing", during.wait)
			}
		}
	})
	testkit.KnownIssue(t, longest > 2*time.Second, "requests waited up to %v", longest)
}
