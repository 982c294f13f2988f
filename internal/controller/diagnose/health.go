package diagnose

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const mostProblems = 8

// Health says how well the fleet serves, and what is wrong, worst first.
func (d *Fleet) Health() (fleet.Health, []string) {
	health, problems := d.withStoreTrouble(d.healthForUsers())
	return health, slices.Concat(problems, d.damagedPast(), d.otherSlowness(), d.stalledMail(), d.stalledFeed(), d.stalledTimers(), d.stoppedRuns(), d.failingWork())
}

// stalledMail names a node whose mail has not got through for longer than a failover explains. It does not count against health.
func (d *Fleet) stalledMail() []string {
	for _, n := range d.Holders {
		if stalled := n.Said().Traffic.MailStalled; stalled >= time.Minute {
			return []string{fmt.Sprintf("mail from %s has not got through for %s: its recipient is out of reach or overloaded; see `sluice logs`",
				n.Name, stalled.Round(time.Second))}
		}
	}
	return nil
}

// stalledTimers names a node whose timers the storage quota holds back. It does not count against health.
func (d *Fleet) stalledTimers() []string {
	if n := d.Holders.Find(func(n *Node) bool { return n.Said().Traffic.TimersOverQuota }); n != nil {
		return []string{fmt.Sprintf("timers on %s cannot run: the storage quota is used up; delete data, or raise limits.storage", n.Name)}
	}
	return nil
}

// failingWork names the work that no user waits for, if some has lately failed. It does not count against health.
func (d *Fleet) failingWork() []string {
	var last *Node
	for _, n := range d.Holders {
		if n.WorkFailed != 0 && d.Since(n.WorkFailed) < timing.Retried && (last == nil || n.WorkFailed > last.WorkFailed) {
			last = n
		}
	}
	if last == nil {
		return nil
	}
	return []string{fmt.Sprintf("a timer, mail or task failed %s ago on %s, and may be waiting to be tried again, or work was lost there after its handler had returned: see `sluice logs`",
		d.Since(last.WorkFailed).Round(time.Second), last.Name)}
}

func (d *Fleet) healthForUsers() (fleet.Health, []string) {
	switch {
	case !d.Awake() || d.Record.Newest().Number == 0:
		return fleet.Healthy, nil
	case !d.Surveyed:
		return fleet.HealthUnknown, []string{"a new leader is asking hosts and nodes"}
	}
	var damage, outages, lesser []string
	if d.Damage != "" {
		damage = append(damage, d.Damage)
	}
	if adrift := len(d.Unheld) + d.Unknown; adrift > 0 && d.Moving == 0 && d.Since(d.Settled) >= timing.Suspect {
		outages = append(outages, fmt.Sprintf("no node serves %d ranges", adrift))
	}
	for _, gateway := range d.Gateways.CutOff {
		outages = append(outages, fmt.Sprintf("gateway %s reaches no node: its requests fail, and so does its /readyz", gateway))
	}
	// mayWork says that a node which does not answer is saving, so that users may well reach it.
	var working, mayWork, failing, succeeding bool
	var unheard string
	for _, n := range d.Holders {
		if what := cmp.Or(n.Damage, n.Said().Storage.Damage); what != "" {
			damage = append(damage, fmt.Sprintf("%s has missing or damaged data: %s; put that back, or see `sluice fleet repair`", n.Name, what))
		}
		if !n.Gone() {
			for _, s := range n.Said().Suspended {
				lesser = append(lesser, observe.Describe(s))
			}
			if stuck := n.Said().Storage.Stuck; len(stuck) > 0 && stuck[0].Valid() && !n.CannotSave {
				lesser = append(lesser, fmt.Sprintf("the store does not take the packs or the lease of range %s from %s", stuck[0], n.Name))
			}
		}
		lately := n.Succeeded != 0 && d.Since(n.Succeeded) < timing.Lately
		switch {
		case n.Gone():
			outages = append(outages, fmt.Sprintf("%s is lost, and its cells await recovery", n.Name))
		case d.Since(n.SilentSince) >= timing.Suspect:
			mayWork, outages = mayWork || n.Saves(), append(outages, n.Name+" does not answer")
		case n.CannotSave:
			outages = append(outages, n.Name+" cannot save")
		case n.CannotRead():
			working, outages = working || lately, append(outages, n.Name+" cannot read some of its cells from the store")
		case d.Unreached(n):
			working, outages = working || lately, append(outages, d.Gateways.Complainer(n.Node)+" cannot reach "+n.Name)
		case n.Report == nil:
			working, unheard = true, n.Name
		case n.Failed >= timing.Failing:
			failing, outages = true, append(outages, fmt.Sprintf("the last %d requests to %s all failed", n.Failed, n.Name))
		case n.Report.Traffic.Stuck >= timing.Failing && !lately:
			failing, outages = true, append(outages, fmt.Sprintf("%d requests hang on %s, and none succeeds", n.Report.Traffic.Stuck, n.Name))
		default:
			working, succeeding = true, succeeding || lately
		}
	}
	if load := d.Record.Loading; load != nil {
		lesser = slices.Insert(lesser, 0, "timers and mail wait for the restore of backup "+load.Backup)
	}
	problems := slices.Concat(damage, d.slowHosts(), d.slowGateways(), outages, d.appProblems(), lesser)
	if more := len(problems) - mostProblems; more > 0 {
		problems = append(problems[:mostProblems], fmt.Sprintf("and %d more", more))
	}
	switch {
	case len(d.Holders) == 0 && len(problems) == 0:
		return fleet.HealthUnknown, []string{"no node serves yet"}
	case len(problems) == 0 && unheard != "":
		return fleet.HealthUnknown, []string{unheard + " has yet to answer this leader"}
	case len(problems) == 0 && d.Gateways.Lost():
		return fleet.HealthUnknown, []string{"no gateway is heard from"}
	case len(problems) == 0:
		return fleet.Healthy, nil
	case !working && mayWork:
		return fleet.HealthUnknown, problems
	case !working || failing && !succeeding:
		return fleet.Down, problems
	}
	return fleet.Degraded, problems
}

// appProblems says how the app fails users on nodes that are up.
func (d *Fleet) appProblems() (problems []string) {
	var recent, refusals evidence.Share
	var exposed bool
	newest := d.Record.Newest().Number
	for _, n := range d.Holders {
		recent, exposed = recent.Plus(n.Recent()), exposed || n.Release == newest
		refusals = refusals.Plus(n.Refusals.Recent())
	}
	tooMany := func(s evidence.Share) bool { return s.Hits >= timing.Failing && s.Rate() > timing.FailingShare }
	if tooMany(refusals) {
		problems = append(problems, fmt.Sprintf("%d of %d recent requests were refused, for lack of capacity or as their Sluice-Error says", refusals.Hits, refusals.Of))
	}
	if tooMany(recent) {
		problems = append(problems, fmt.Sprintf("%d of %d recent requests failed", recent.Hits, recent.Of))
	}
	if exposed && d.Record.Progress.Verdict(newest) != "" {
		problems = append(problems, fmt.Sprintf("release %d was judged bad, and still serves cells", newest))
	}
	return problems
}

// Shown is the node's state as people are told it.
func (d *Fleet) Shown(n *observe.Node) fleet.NodeState {
	switch {
	case n.Gone():
		return fleet.NodeLost
	case n.Retiring != 0:
		return fleet.NodeRetiring
	case n.Report == nil && !n.Holds():
		return fleet.NodeStarting
	case n.Report == nil || d.CannotSave(n) || d.Since(n.SilentSince) >= timing.Suspect:
		return fleet.NodeSuspect
	case n.Holds():
		return fleet.NodeServing
	}
	return fleet.NodeSpare
}
