package plan

import (
	"fmt"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// The names of the gate's conditions. The first five hold back every step, and the rest only those of a rollout.
const (
	AllRangesHeld    = "all_ranges_held"
	FreshEvidence    = "fresh_evidence"
	LogsKeepingUp    = "logs_keeping_up"
	NoCellsRestoring = "no_cells_restoring"
	TargetReady      = "target_ready"
	ReleaseHealthy   = "release_healthy"
	WatchOver        = "watch_over"
	Promoted         = "promoted"
	NotPaused        = "not_paused"
)

const (
	// oldestEvidence is the age, from when it was asked for, at which a report stops counting.
	oldestEvidence = 2 * time.Second
	// SlowAnswer is how long a healthy node may take over a report.
	SlowAnswer = 250 * time.Millisecond
	longestLag = time.Second
)

// gate is the state of the conditions on the fleet's health.
type gate struct{ held, fresh, keepingUp, restored bool }

func (g gate) open() bool { return g.held && g.fresh && g.keepingUp && g.restored }

// offence collects the nodes that fail one condition.
type offence struct {
	first string
	count int
}

func (o *offence) add(detail func() string) {
	if o.count++; o.count == 1 {
		o.first = detail()
	}
}

func (o *offence) String() string {
	if o.count > 1 {
		return fmt.Sprintf("%s (and %d more)", o.first, o.count-1)
	}
	return o.first
}

// condition records one condition, which is met if nothing is waited for.
func (p *planner) condition(name, waitsFor string) bool {
	p.d.Conditions = append(p.d.Conditions, fleet.Condition{Name: name, Met: waitsFor == "", Detail: waitsFor})
	return waitsFor == ""
}

// checkGate weighs a report from every node that holds a range. Missing or old evidence never counts as good.
func (p *planner) checkGate() {
	var unheld, stale, lagging, restoring offence
	switch {
	case p.Damage != "":
		unheld.add(func() string { return p.Damage })
	case len(p.Unheld) > 0:
		unheld.add(func() string { return fmt.Sprintf("%d ranges have no holder", len(p.Unheld)) })
	case p.Unknown > 0 && p.Moving == 0:
		unheld.add(func() string { return fmt.Sprintf("no node reports %d ranges", p.Unknown) })
	}
	silent := false
	for _, n := range p.holders {
		switch {
		case p.waived(n):
			continue
		case n.Gone():
			unheld.add(func() string { return fmt.Sprintf("%d ranges of %s await recovery", len(n.Ranges), n.Name) })
			continue
		case !p.fresh(n):
			if silent = silent || !p.answering(n); p.Moving == 0 || !p.answering(n) {
				stale.add(func() string { return p.staleness(n) })
			}
			continue
		}
		switch storage := &n.Report.Storage; {
		case storage.Damage != "":
			unheld.add(func() string { return n.Name + ": " + storage.Damage })
		case len(n.Owed)+storage.Moving > 0:
			unheld.add(func() string {
				return fmt.Sprintf("%s does not serve %d of its ranges", n.Name, len(n.Owed)+storage.Moving)
			})
		case n.Lagging():
			lagging.add(func() string { return fmt.Sprintf("%s is %s behind", n.Name, tenths(storage.LogLag)) })
		case storage.Restoring > 0:
			restoring.add(func() string { return fmt.Sprintf("%d remain on %s", storage.Restoring, n.Name) })
			p.d.Ask = append(p.d.Ask, n.Name)
		}
	}
	if p.Moving > 0 && !silent {
		stale.add(func() string { return "ranges are moving" })
	}
	p.gate = gate{
		held:      p.condition(AllRangesHeld, unheld.String()),
		fresh:     p.condition(FreshEvidence, stale.String()),
		keepingUp: p.condition(LogsKeepingUp, lagging.String()),
		restored:  p.condition(NoCellsRestoring, restoring.String()),
	}
	// A step that is merely under way does not make health unknown.
	p.timer(&p.d.Memo.Unknown, !p.gate.held || !p.gate.keepingUp || !p.gate.fresh && p.Moving == 0 || silent)
}

// fresh reports whether the node's report was asked for after the last step ended, and still holds.
func (p *planner) fresh(n *Node) bool {
	return p.answering(n) && n.Report.Nonce > p.Barrier && p.since(n.Asked) < oldestEvidence
}

func (p *planner) answering(n *Node) bool {
	return n.Report != nil && !n.Garbled && p.since(n.SilentSince) < 2*SlowAnswer
}

// healthy reports whether the node can be given ranges.
func (p *planner) healthy(n *Node) bool {
	return !n.Gone() && n.Retiring == 0 && p.answering(n) && !n.Lagging()
}

func (p *planner) staleness(n *Node) string {
	switch {
	case n.Garbled:
		return n.Name + " sends empty or replayed reports"
	case n.Report == nil:
		return n.Name + " has not reported"
	case n.Report.Nonce > p.Barrier || !p.answering(n):
		return fmt.Sprintf("the last report of %s is %s old", n.Name, tenths(p.since(n.Asked)))
	}
	return n.Name + " has not reported since the last step"
}

// waived reports whether the node's troubles are its broken release's, which the rollout is there to end.
func (p *planner) waived(n *Node) bool { return p.broken(n.Release) }

// crashLoop is how many crashes show that a release cannot keep a node up.
const crashLoop = 2

// broken reports whether a release is known to be bad or not to run, and a later one is on its way to replace it.
func (p *planner) broken(number int) bool {
	if number >= p.newest.Number || p.f.Paused || p.next.Rollout.Verdict != "" {
		return false
	}
	release, _ := p.f.Release(number)
	tally := p.Tallies[number]
	return release.Verdict != "" || tally.RecentCrashes >= crashLoop || tally.Misstarts > crashLoop
}

// timer keeps in *since the time from which a state has lasted.
func (p *planner) timer(since *time.Duration, lasts bool) {
	if !lasts {
		*since = 0
	} else if *since == 0 {
		*since = p.Now
	}
}

func tenths(d time.Duration) time.Duration { return d.Round(100 * time.Millisecond) }
