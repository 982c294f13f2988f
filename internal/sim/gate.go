package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/lease"
)

// gateAudit is a controller's bucket. It checks that each step is claimed only on fresh evidence: a good
// report from every holder, made after leases last moved in a step.
type gateAudit struct {
	bucket.Bucket
	cluster *controlled
	heard   *hearsay
}

func (g gateAudit) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	var objection error
	if key == fleet.Key(fleetName) {
		objection = g.judgeClaim(key, data)
	}
	etag, err := g.Bucket.Put(ctx, key, data, when)
	if err == nil && objection != nil {
		g.cluster.oracle.violate("promise 4: a step was claimed while %v", objection)
	}
	return etag, err
}

// judgeClaim returns the objection to the step that a new revision of the fleet's record claims, if it claims one.
func (g gateAudit) judgeClaim(key string, data []byte) error {
	g.heard.judging.Lock()
	defer g.heard.judging.Unlock()
	c := g.cluster
	next, _ := record.Decode[fleet.Fleet](key, bucket.Object{Data: data}) // One that is damaged has no claim.
	before, claim := c.record(), next.Value.Progress.Claim
	if claim == nil || reflect.DeepEqual(claim, before.Progress.Claim) || c.wentAhead(claim, before.Progress) {
		return nil
	}
	return c.objection(before, claim, g.firstSent(data))
}

// orderAudit is a node as a controller sees it. It holds each step to the same rule as it begins, whether or not it has waited for its claim.
type orderAudit struct {
	control.Node
	cluster *controlled
	heard   *hearsay
}

func (a orderAudit) Report(ctx context.Context, o control.ReportOrder) (control.Report, error) {
	c, h := a.cluster, a.heard
	heard := heardReport{asked: h.process.Now()}
	h.set(func() { heard.ended = h.ended })
	report, err := a.Node.Report(ctx, o)
	if err != nil {
		return report, err
	}
	heard.Report = report
	h.set(func() {
		h.reports[o.Target] = heard
		if report.Storage.RangesVersion != o.KnownRanges {
			h.holds[o.Target] = report.Storage.Ranges
		}
		if len(h.holds[o.Target]) > 0 && report.Storage.LogLag >= time.Second {
			h.lagged[report.Release] = h.process.Now()
		}
	})
	c.set(func() {
		if c.overhear != nil {
			c.overhear(o, report)
		}
	})
	return report, nil
}

func (a orderAudit) Handoff(ctx context.Context, o control.HandoffOrder) error {
	end := a.judgeHandoff(o)
	return end(a.Node.Handoff(ctx, o))
}

func (a orderAudit) judgeHandoff(o control.HandoffOrder) (end func(error) error) {
	c, h := a.cluster, a.heard
	h.judging.Lock()
	defer h.judging.Unlock()
	f := c.record()
	claimed := slices.ContainsFunc(f.Progress.Transfers(), func(t fleet.Transfer) bool { return t.From == o.Target })
	var objection error
	switch {
	case o.LeaderEpoch != f.Progress.Epoch:
	case !claimed && !f.Progress.MayBeGiving(o.Target):
		c.oracle.violate("promise 4: %s was told to hand over, and the record does not name it", o.Target)
	case !claimed:
		objection = a.judgeStep(f, o, c.objection(f, nil, true))
		c.set(func() { c.ahead[o.Target] = f.Progress.Rollout.Steps })
	default:
		objection = a.judgeStep(f, o, nil)
	}
	if objection != nil {
		c.oracle.violate("promise 4: a step began while %v", objection)
	}
	return h.begin()
}

// judgeStep judges an order of a step. ByLeases is the objection that the leases' own history raises, if any.
func (a orderAudit) judgeStep(f fleet.Fleet, o control.HandoffOrder, byLeases error) (objection error) {
	c, h := a.cluster, a.heard
	holders, unwaived := c.holderNames(nil), c.holderNames(c.waived(f))
	var step *fleet.Claim
	if slices.ContainsFunc(f.Progress.Transfers(), func(t fleet.Transfer) bool { return t.From == o.Target }) {
		step = f.Progress.Claim
		unwaived = slices.DeleteFunc(unwaived, c.excused(step))
	}
	h.set(func() {
		objection = h.objection(unwaived, h.excusesLag(f, holders), c.mayRestore(step))
		if h.underWay == 0 { // An earlier order of the same step may have changed leases already.
			objection = cmp.Or(byLeases, objection)
		}
		for _, move := range o.Moves {
			if h.givenUp[move.To.Name] {
				objection = fmt.Errorf("its target %s had been given up", move.To.Name)
			}
		}
	})
	return objection
}

func (a orderAudit) Acquire(ctx context.Context, o control.AcquireOrder) error {
	end := a.heard.begin()
	return end(a.Node.Acquire(ctx, o))
}

func (a orderAudit) Split(ctx context.Context, o control.SplitOrder) error {
	end := a.heard.begin()
	return end(a.Node.Split(ctx, o))
}

func (a orderAudit) Recover(ctx context.Context, o control.RecoverOrder) error {
	a.heard.giveUp(append(slices.Collect(maps.Keys(o.Others)), o.Lost)...)
	var refusal error
	if a.cluster.set(func() { refusal = a.cluster.recoveryRefusal }); refusal != nil {
		return refusal
	}
	if len(o.Moves) == 0 { // It only deletes a log.
		return a.Node.Recover(ctx, o)
	}
	a.cluster.set(func() { a.cluster.lastRecovery = o })
	end := a.heard.begin()
	return end(a.Node.Recover(ctx, o))
}

// holderNames lists the nodes that leases name, but for some. Except may be nil.
func (c *controlled) holderNames(except map[string]bool) (names []string) {
	for _, l := range c.leases(c.depth) {
		if !except[l.Holder.Name] {
			names = append(names, l.Holder.Name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// waived has the holders of which the gate asks nothing. Their release is superseded. It was judged bad, or
// it has shown that it cannot keep a node up, and the holder has not lasted either.
func (c *controlled) waived(f fleet.Fleet) map[string]bool {
	waived := map[string]bool{}
	for _, l := range c.leases(c.depth) {
		if _, known := waived[l.Holder.Name]; known {
			continue
		}
		r, known := f.Release(c.releaseOf(l))
		waived[l.Holder.Name] = known && r.Number < f.Newest().Number && (f.Verdict(r) != "" || c.keepsFailing(r) && !c.hasLasted(l.Holder.Name))
	}
	return waived
}

// wentAhead reports whether a claim's step has been checked already, when it began.
func (c *controlled) wentAhead(claim *fleet.Claim, before fleet.Progress) (began bool) {
	c.set(func() {
		began = slices.ContainsFunc(claim.Transfers, func(t fleet.Transfer) bool {
			steps, ok := c.ahead[t.From]
			return ok && steps <= before.Rollout.Steps && slices.Contains(before.Next, t.From)
		})
	})
	return began
}

// firstSent reports whether these bytes are new. A retry was decided on earlier evidence.
func (g gateAudit) firstSent(data []byte) bool {
	o := g.cluster.oracle
	o.mu.Lock()
	defer o.mu.Unlock()
	first := o.lastClaim != string(data)
	o.lastClaim = string(data)
	return first
}

// changesRelease goes by what a step's nodes run, whatever the controller calls the step.
func (c *controlled) changesRelease(step *fleet.Claim) bool {
	return slices.ContainsFunc(step.Transfers, func(t fleet.Transfer) bool {
		from, to := c.node(t.From), c.node(t.To)
		return from == nil || to == nil || from.engine.Release() != to.engine.Release()
	})
}

// mayRestore returns how many nodes may be restoring as a step begins. That is one if it adds a node and keeps cells on their release.
// It is any number if the step relieves overloaded nodes, and keeps cells on their release.
func (c *controlled) mayRestore(step *fleet.Claim) int {
	if step == nil || step.Purpose != fleet.ForGrowth && !step.Relieves() || c.changesRelease(step) {
		return 0
	} else if step.Relieves() {
		return math.MaxInt
	}
	return 1
}

func (c *controlled) objection(f fleet.Fleet, step *fleet.Claim, fresh bool) error {
	if !fresh {
		return nil
	}
	excused, waived, mayRestore, restoring := c.excused(step), c.waived(f), c.mayRestore(step), map[string]bool{}
	leases := slices.DeleteFunc(c.leases(c.depth), func(l lease.Lease) bool { return excused(l.Holder.Name) })
	o := c.oracle
	o.mu.Lock()
	defer o.mu.Unlock()
	var lastStep time.Duration
	if f.Progress.Claim != nil {
		for _, t := range f.Progress.Claim.Transfers {
			if n := c.node(t.From); n != nil && !n.Dead() {
				lastStep = max(lastStep, o.changed[t.From])
			}
		}
	}
	for _, l := range leases {
		holder := l.Holder.Name
		if since := max(lastStep, o.changed[holder]); o.clear[holder] < since && !waived[holder] {
			if restoring[holder] = true; o.unmoving[holder] >= since && len(restoring) <= mayRestore {
				continue
			}
			return fmt.Errorf("%q had given no good report since %s", holder, since)
		}
	}
	return nil
}
