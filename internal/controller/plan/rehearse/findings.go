package rehearse

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Outcome is where the rehearsal of the newest release stands.
type Outcome struct {
	// Verdict says why the rehearsal finds the release bad, if it does.
	Verdict string
	// Refused has the routes on which the release has refused what the old one served, if a person is to be asked about that.
	Refused []fleet.Refused
	// Sampling closes requests_rehearsed.
	Sampling wait.Reason
	// Ask names the holders whose sampling should be ending about now.
	Ask []string
	// straggling, began and cold are as in Memo.
	straggling, began, cold time.Duration
}

// Memo returns what the next plan needs, given the orders that are to stand.
func (o Outcome) Memo(orders Orders) Memo {
	return Memo{Orders: orders, Straggling: o.straggling, Began: o.began, Cold: o.cold}
}

// Judge returns a rollout's record with the end of sampling once every holder has finished. Rejected says that the release has a verdict already.
func (p *Planner) Judge(r fleet.Rollout, rejected bool) (_ fleet.Rollout, o Outcome) {
	f := p.f
	if f.Newest.SkipsStops() {
		return r, o
	}
	reports := p.allFindings(r.Release)
	if !rejected && r.Reruns < timing.Reruns && p.misblamed(r.Release, reports) {
		r.Reruns++
		reports = nil
	}
	reports, o.Refused = p.SetRefusalsAside(r.Release, reports)
	if !rejected && p.mayBeCold(r, reports) {
		since := wait.Since(p.last.Cold, f.Now, true)
		if left := f.Trial.WarmUp() - f.Since(since); left > 0 {
			return r, Outcome{Sampling: warmingUp{left}, cold: since}
		}
		r.Reruns, r.Cold, reports = r.Reruns+1, p.failedRoutes(reports), nil
	}
	r.Cold = p.untried(r.Cold, reports)
	finding, request := p.weigh(reports)
	if r.Steps == 0 {
		o.Verdict = p.blank(r.Release).Reason
	}
	// A release may mean to refuse what the old one served, so an operator can overrule that for good. Cells are always tried again.
	o.Verdict, r.Sampled = cmp.Or(o.Verdict, finding.Reason), r.Sampled || request
	if r.Sampled || r.Steps > 0 || !p.Samples() {
		return r, o
	}
	var busy, stuck wait.Several
	var finished bool
	var replaying []string
	o.began = wait.Since(p.last.Began, f.Now, f.Holders.Any(func(n *node) bool { return p.samplingOrder(n, r) != nil }))
	overdue := f.Since(o.began) - f.Record.Spec.Rollout.Rehearse
	ending := o.began != 0 && overdue >= 0 && overdue < timing.SamplingEnd
	for _, n := range f.Holders.Filter(p.sampled) {
		switch found := p.Findings(n, r.Release); {
		case found != nil && !found.Sampling:
			finished = true
		case found != nil && found.Obstacle != "":
			stuck.Add(cannotSample{n.Name, found.Obstacle})
		default:
			busy.Add(samplingFor{n.Name, f.Record.Spec.Rollout.Rehearse})
			if ending {
				o.Ask = append(o.Ask, n.Name)
			} else if order := p.samplingOrder(n, r); order != nil && order.Past > 0 && overdue < 0 {
				replaying = append(replaying, n.Name)
			}
		}
	}
	if finished && len(replaying) <= timing.LastHolders {
		o.Ask = append(o.Ask, replaying...)
	}
	// A sample need not come from every node, so one that can reach no successor is not awaited for long.
	o.straggling = wait.Since(p.last.Straggling, f.Now, finished)
	if f.Since(o.straggling) >= timing.Straggling {
		stuck = wait.Several{}
	}
	// Safeguard: rehearsing requests before the first step.
	o.Sampling = cmp.Or(stuck.Reason(), busy.Reason())
	if o.Sampling == nil && finished {
		o.Sampling = p.tooSoon(f.Since(o.began))
	}
	// A fleet that seemed quiet while no gateway was there may be a busy one.
	if blind := o.began != 0 && f.Gateways.Away >= o.began && !slices.ContainsFunc(reports, triedRequests); blind && finished {
		o.Sampling = cmp.Or(o.Sampling, wait.Reason(noGateway{}))
		if f.Gateways.Away != f.Now {
			r.Reruns, o.began, o.straggling = r.Reruns+1, 0, 0
		}
	}
	r.Sampled = finished && o.Sampling == nil
	return r, o
}

func triedRequests(found *control.Rehearsal) bool { return len(found.Routes) > 0 }

// misblamed reports whether a holder has seen two successors die in a trial, although no node of the release has crashed.
// It cannot tell why they died: the controller may have given them up, or somebody may have killed them.
func (p *Planner) misblamed(release int, reports []*control.Rehearsal) bool {
	return p.f.Charges.Releases[release].Crashes == 0 && slices.ContainsFunc(reports, func(found *control.Rehearsal) bool {
		return len(found.Failures) > 0 && found.Failures[0].Fault == control.FaultCrash
	})
}

// allFindings returns what the holders last said of a release.
func (p *Planner) allFindings(release int) (reports []*control.Rehearsal) {
	for _, n := range p.f.Holders {
		if found := p.Findings(n, release); found != nil {
			reports = append(reports, found)
		}
	}
	return reports
}

// weigh judges a release by the holders' findings. It also reports whether a request was at fault.
func (p *Planner) weigh(reports []*control.Rehearsal) (_ judge.Finding, request bool) {
	for _, found := range reports {
		if len(found.Failures) > 0 {
			return judge.Rehearsed(control.Schema{}, *found), found.Failures[0].Route != ""
		}
	}
	intermittent := judge.Intermittent(reports, p.f.Record.Spec.Rollout.Thresholds)
	return intermittent, intermittent.Outcome == judge.Bad
}

// blank judges a release by its migrations of an empty database, unless cells already live with the same.
func (p *Planner) blank(release int) judge.Finding {
	for _, n := range p.f.Nodes {
		if n.Release != release || n.Said().Schema.Failure == "" {
			continue
		}
		same := func(h *node) bool {
			return h.Release != release && h.Report != nil && h.Report.Schema.Sum == n.Report.Schema.Sum
		}
		if !p.f.Holders.Any(same) {
			// Safeguard: migrating an empty database.
			return judge.Rehearsed(n.Report.Schema, control.Rehearsal{})
		}
	}
	return judge.Finding{}
}

// ExplainCrash adds to a verdict what a node was rehearsing when it died. The verdict waits a moment for the holders to say.
func (p *Planner) ExplainCrash(finding judge.Finding, release int) judge.Finding {
	f := p.f
	crashes := f.Charges.Releases[release].Crashing
	if finding.Outcome != judge.Bad || crashes.Count == 0 {
		return finding
	}
	suspected := control.Suspected(p.allFindings(release))
	unexplained := suspected == "" && f.Moved() == 0
	awaited := func(n *node) bool {
		found, order := cmp.Or(p.Findings(n, release), &control.Rehearsal{}), p.lastOrder(n, release)
		if order == nil || len(found.Suspects)+len(found.Retried) > 0 {
			return false
		}
		// A holder may report, and be sent to another successor, before it learns of the death.
		return f.Running(order.To.Name) == nil || n.Asked < crashes.Last || unexplained
	}
	if f.Since(crashes.First) < timing.Suspect && f.Holders.Any(awaited) {
		finding.Outcome, finding.Urgent = judge.Doubtful, true
	} else if suspected != "" {
		finding.Reason += "; it was rehearsing " + suspected
	}
	return finding
}

// Total adds up several holders' findings.
func Total(all []*control.Rehearsal) fleet.Rehearsal {
	r, routes := fleet.Rehearsal{Routes: []fleet.RouteTrials{}}, map[string]fleet.Trials{}
	for _, found := range all {
		r.Cells = sum(r.Cells, found.Cells)
		for _, route := range found.Routes {
			routes[route.Route] = sum(routes[route.Route], route.Tally)
		}
	}
	for _, route := range slices.Sorted(maps.Keys(routes)) {
		r.Routes = append(r.Routes, fleet.RouteTrials{Route: route, Trials: routes[route]})
	}
	return r
}

func sum(a fleet.Trials, b control.Tally) fleet.Trials {
	return fleet.Trials{
		Tried: a.Tried + b.Tried, Alike: a.Alike + b.Alike, Unchecked: a.Unchecked + b.Unchecked,
		Failed: a.Failed + b.Failed, Excused: a.Excused + b.Excused, Differed: a.Differed + b.Differed,
	}
}
