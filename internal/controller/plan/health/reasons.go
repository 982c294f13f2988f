package health

import (
	"fmt"
	"time"
)

// The reasons for Report.Unheld.
type (
	damagedLease string
	noHolder     struct{ ranges int }
	unreported   struct{ ranges int }
	unrecovered  struct {
		node   string
		ranges int
	}
	unserved struct {
		node   string
		ranges int
	}
	unreadable struct{ node string }
)

// newDamage is the reason for Report.Damaged.
type newDamage struct{ node, what string }

func (r newDamage) String() string {
	return r.node + ": " + r.what + "; put that back, or go on without it by `sluice rollout resume`"
}

func (r damagedLease) String() string { return string(r) }

func (r noHolder) String() string   { return fmt.Sprintf("%d ranges have no holder", r.ranges) }
func (r unreported) String() string { return fmt.Sprintf("no node reports %d ranges", r.ranges) }

func (r unrecovered) String() string {
	return fmt.Sprintf("%d ranges of %s await recovery", r.ranges, r.node)
}

func (r unserved) String() string {
	return fmt.Sprintf("%s does not serve %d of its ranges", r.node, r.ranges)
}

func (r unreadable) String() string { return r.node + " cannot read some of its cells from the store" }

// The reasons for Report.Stale.
type (
	garbled        struct{ node string }
	neverReported  struct{ node string }
	beforeLastStep struct{ node string }
	abandonedOrder struct{ node string }
	mayBeFenced    struct{ node string }
	rangesMoving   struct{}
	oldReport      struct {
		node string
		age  time.Duration
	}
)

func (r garbled) String() string        { return r.node + " sends empty or replayed reports" }
func (r neverReported) String() string  { return r.node + " has not reported" }
func (r beforeLastStep) String() string { return r.node + " has not reported since the last step" }
func (r mayBeFenced) String() string    { return r.node + " has not saved since it stalled" }
func (rangesMoving) String() string     { return "ranges are moving" }

func (r abandonedOrder) String() string {
	return r.node + " is still carrying out an order that was given up"
}

func (r oldReport) String() string {
	return fmt.Sprintf("the last report of %s is %s old", r.node, tenths(r.age))
}

// The reasons for Report.Lagging and Report.Restoring.
type (
	logBehind struct {
		node string
		lag  time.Duration
	}
	leasesBehind struct {
		node string
		lag  time.Duration
	}
	leasesWilled struct {
		node   string
		leases int
	}
	cellsRestoring struct {
		node  string
		cells int
	}
)

func (r logBehind) String() string { return fmt.Sprintf("%s is %s behind", r.node, tenths(r.lag)) }

func (r leasesWilled) String() string {
	return fmt.Sprintf("%s has %d leases to rewrite for a program of Sluice 0.5.0", r.node, r.leases)
}

func (r leasesBehind) String() string {
	return fmt.Sprintf("the leases of %s are %s behind", r.node, tenths(r.lag))
}

func (r cellsRestoring) String() string { return fmt.Sprintf("%d remain on %s", r.cells, r.node) }

func tenths(d time.Duration) time.Duration { return d.Round(100 * time.Millisecond) }

// The reasons for Report.Unreached.
type (
	outOfReach   struct{ gateway, node string }
	gatewaysLost struct{}
)

func (r outOfReach) String() string { return r.gateway + " cannot reach " + r.node }
func (gatewaysLost) String() string { return "no gateway is heard from" }
