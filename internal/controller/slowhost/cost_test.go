package slowhost

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
)

func large(r *Reading)     { r.Stake.Bytes = 2 << 30 }
func rolling(r *Reading)   { r.Stake.Rolling = true }
func holdingUp(r *Reading) { r.Stake.HoldsUp = true }

// suffering is a large host that keeps standing still, and whose requests wait so much longer than others'.
func suffering(delay time.Duration) fault {
	return func(r *Reading) { stopped(r); large(r); harmed(r); r.Delay = delay }
}

func (c *cluster) expectInTurn(t *testing.T, when string, want bool) {
	t.Helper()
	if c.expect(t, when, "h0", "h0"); c.Of("h0").InTurn != want {
		t.Fatalf("%s, the verdict is %+v", when, c.Of("h0"))
	}
}

func TestALargeHostIsEmptiedOnlyOnceItsUsersHaveLostMoreThanThatCosts(t *testing.T) {
	for name, mild := range map[string]fault{"a little delayed": suffering(150 * ms), "without users": both(stopped, large)} {
		c := cluster{hosts: 20}
		c.run(4, mild)
		c.expect(t, "soon after it is "+name, "h0", "")
		c.run(3600, mild)
		if c.expect(t, "after an hour "+name, "h0", ""); !strings.Contains(c.Of("h0").Detail(), "would delay its users more") {
			t.Errorf("the verdict says %q", c.Of("h0").Detail())
		}
	}
	c := cluster{hosts: 20}
	c.run(25, suffering(2*time.Second))
	c.expect(t, "after a bad spell", "h0", "")
	c.run(10, suffering(2*time.Second))
	c.expectInTurn(t, "once that has lasted", true)
}

func TestNoHostIsSoLargeThatItsUsersSufferForEver(t *testing.T) {
	// A host that runs a fifth of the time delays its users by about 210 ms.
	for _, test := range []struct {
		bytes        int64
		delay        time.Duration
		kept, leaves int
	}{{4 << 30, 210 * ms, 1200, 1260}, {20 << 30, 2 * time.Second, 300, 360}, {200 << 30, 10 * time.Second, 600, 660}} {
		c, slow := cluster{hosts: 20}, both(suffering(test.delay), func(r *Reading) { r.Stake.Bytes = test.bytes })
		c.run(test.kept, slow)
		c.expect(t, fmt.Sprintf("before %+v pays", test), "h0", "")
		c.run(test.leaves-test.kept, slow)
		c.expectInTurn(t, fmt.Sprintf("once %+v pays", test), true)
	}
}

func TestALargeHostWaitsForRolloutsButNotForEver(t *testing.T) {
	c := cluster{hosts: 20}
	c.run(int(givesWay/Round), both(suffering(2*time.Second), rolling))
	c.expect(t, "during a rollout", "h0", "")
	c.run(1, both(suffering(2*time.Second), rolling))
	c.expectInTurn(t, "once that has taken too long", true)
}

func TestALargeHostIsLeftAtOnceIfItHoldsItsFleetUpOrItsDiskFails(t *testing.T) {
	for name, worse := range map[string]fault{"in the way": holdingUp, "failing": failing} {
		c := cluster{hosts: 20}
		c.run(4, both(both(suffering(0), rolling), worse))
		c.expectInTurn(t, "when it is "+name+" from the start", false)

		c = cluster{hosts: 20}
		c.run(40, suffering(2*time.Second))
		c.run(4, both(suffering(0), worse))
		c.run(1, suffering(0))
		c.expectInTurn(t, "when it has been "+name+" while it was emptied in turn", false)
	}
}

func TestABriskRestoreIsNoReasonToLeaveALargeHost(t *testing.T) {
	c := cluster{hosts: 20}
	c.run(30, both(both(hogged, harmed), func(r *Reading) { large(r); holdingUp(r); r.Copying = true }))
	c.expect(t, "during the restore", "h0", "")
}

func TestCopiesThatDoNotEndKeepNoCellsOnASlowHost(t *testing.T) {
	c := cluster{hosts: 20}
	c.run(40, suffering(2*time.Second))
	c.run(int(turnTime/Round), both(suffering(0), rolling))
	c.expectInTurn(t, "during a rollout", true)
	c.run(1, suffering(0))
	c.expectInTurn(t, "after it", false)
}

func TestADelayIsTheLongWaitsBeyondThoseElsewhere(t *testing.T) {
	long := evidence.BucketOf(1500 * ms)
	waits := func(quick, slow uint64) (h evidence.Histogram) {
		h[evidence.BucketOf(200*ms)], h[long] = quick, slow
		return h
	}
	delays := Delays(map[string]map[string]evidence.Histogram{
		"a": {"here": waits(25, 75), "there": waits(75, 25)},
		"b": {"here": waits(100, 0), "idle": {}},
	})
	if want := evidence.Bound(long-1) / 4; delays["here"] != want || delays["there"]+delays["idle"] != 0 {
		t.Errorf("the delays are %v, want only %v here", delays, want)
	}
}
