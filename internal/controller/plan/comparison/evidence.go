package comparison

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// Among hundreds of holders one may always be late. So those with up to lateShare of a release's cells need not finish, if others have tried their routes.
	lateShare = 0.1
	// everyRoute is what is unfinished if too few holders have finished to say.
	everyRoute = "(every route)"
	// processRoute is where a release differs that does not run sealed.
	processRoute = "Process"
)

// report is a holder's last on one order. old is the holder's release.
type report struct {
	holder string
	old    int
	found  *control.Comparison
}

func finished(found *control.Comparison) bool {
	return found != nil && !found.Comparing && !found.Broken
}

// evidence has reports, the earliest first.
type evidence []report

func (e evidence) with(more ...report) evidence { return append(slices.Clip(e), more...) }

// byRelease adds up the findings on each old release.
func (e evidence) byRelease() map[int]compare.Findings {
	all := map[int]compare.Findings{}
	for _, r := range e {
		if all[r.old] == nil {
			all[r.old] = compare.Findings{}
		}
		all[r.old].Add(r.found.Findings)
	}
	return all
}

// toGoOn returns what the holders of each old release are told of the findings so far.
func (e evidence) toGoOn() map[int]compare.Findings {
	all := e.byRelease()
	for old, found := range all {
		all[old] = found.ToGoOn()
	}
	return all
}

// shapes returns those that have been tried, for each old release.
func (e evidence) shapes() map[int][]uint32 {
	all := map[int][]uint32{}
	for _, r := range e {
		all[r.old] = append(all[r.old], r.found.Shapes...)
	}
	for old, shapes := range all {
		slices.Sort(shapes)
		all[old] = slices.Compact(shapes)
	}
	return all
}

// failedSealed reports whether a request that had been served has failed in sealed processes of both releases.
func (e evidence) failedSealed() bool {
	for _, found := range e.byRelease() {
		for _, route := range found {
			if route.Skipped[compare.FailsSealed] > 0 {
				return true
			}
		}
	}
	return false
}

// outstanding returns the reports of present holders that have finished no round since.
func (e evidence) outstanding(s subject) (left evidence) {
	for i, r := range e {
		if s.holds(r.holder) && !slices.ContainsFunc(e[i+1:], func(next report) bool { return next.holder == r.holder && finished(next.found) }) {
			left = append(left, r)
		}
	}
	return left
}

// hurried returns the routes with a shape that a present holder had no time to try.
func (e evidence) hurried(s subject) (routes []string) {
	for _, r := range e.outstanding(s) {
		routes = append(routes, r.found.Hurried...)
	}
	slices.Sort(routes)
	return slices.Compact(routes)
}

// settledRoutes returns, for each old release, the routes that need no further trial.
// A holder may have had a doubt that no earlier leader saved, so what was resumed settles none.
func (e evidence) settledRoutes(s subject) map[int][]string {
	e = e.ofHolders()
	all, untried := map[int][]string{}, e.untried()
	for old, found := range e.byRelease() {
		doubts := found.Doubts()
		for _, route := range slices.Sorted(maps.Keys(found)) {
			inDoubt := slices.ContainsFunc(doubts, func(d compare.Difference) bool { return d.Route == route })
			if s.release.Accept.Has(s.Mask(route)) || found.HasTriedServed(route) && untried[route] == nil && !inDoubt {
				all[old] = append(all[old], route)
			}
		}
	}
	return all
}

// untried returns the routes that a holder still had a sample of when it last said, and that nobody has tried. Each has those holders.
func (e evidence) untried() map[string][]string {
	latest, open := map[string]report{}, map[string][]string{}
	for _, r := range e.ofHolders() {
		if _, known := r.found.Untried(); known {
			latest[r.holder] = r
		}
	}
	findings := e.byRelease()
	for name, r := range latest {
		routes, _ := r.found.Untried()
		served := slices.DeleteFunc(slices.Clone(r.found.OwedServed), findings[r.old].HasTriedServed)
		for _, route := range append(slices.DeleteFunc(routes, findings[r.old].HasTried), served...) {
			open[route] = append(open[route], name)
		}
	}
	return open
}

// missed returns the routes with a shape that a present holder has a sample of, and of which no trial has shown anything.
func (e evidence) missed(s subject) (routes []string) {
	tried := e.shapes()
	for _, r := range e.outstanding(s) {
		for shape, route := range r.found.Missed {
			if !slices.Contains(tried[r.old], shape) {
				routes = append(routes, route)
			}
		}
	}
	slices.Sort(routes)
	return slices.Compact(routes)
}

// suspects returns the routes, as they are shown, that have looked different to some holder.
func (e evidence) suspects(s subject) (routes []string) {
	for _, r := range e {
		for _, d := range append(r.found.Findings.Differences(), r.found.Findings.Doubts()...) {
			routes = append(routes, s.Mask(d.Route))
		}
	}
	for _, route := range e.differingWhenServed(s) {
		routes = append(routes, route+fleet.WhenServed)
	}
	return routes
}

// differingWhenServed returns those on which a request that had been served may be what looked different.
func (e evidence) differingWhenServed(s subject) (routes []string) {
	for _, r := range e {
		for _, d := range append(r.found.Findings.Differences(), r.found.Findings.Doubts()...) {
			if r.found.Findings.HasTriedServed(d.Route) && !compare.Ending(d.Old).Refuses() {
				routes = append(routes, s.Mask(d.Route))
			}
		}
	}
	return routes
}

// uncleared returns the suspects that nobody has tried. Holders make the samples of some routes themselves, and owe those if they still can.
// served has those of them that a refusal cannot clear.
func (e evidence) uncleared(s subject, suspects []string) (routes, served []string) {
	tried := map[string]bool{}
	for _, found := range e.byRelease() {
		for route := range found {
			shown := s.Mask(route)
			tried[shown] = tried[shown] || found.HasTried(route)
			// Safeguard: a refusal clears no route that has differed when served.
			tried[shown+fleet.WhenServed] = tried[shown+fleet.WhenServed] || found.HasTriedServed(route)
		}
	}
	for _, suspect := range suspects {
		route, whenServed := strings.CutSuffix(suspect, fleet.WhenServed)
		if tried[suspect] || slices.Contains([]string{processRoute, everyRoute, compare.OtherRoutes, compare.MigrationsRoute}, route) || strings.HasPrefix(route, compare.TimerRoute) {
			continue
		}
		if routes = append(routes, route); whenServed {
			served = append(served, route)
		}
	}
	return routes, served
}

// absence says why some of a try's cells have had no holder that finished, in any try. It reports whether too much is unknown for that.
func (t try) absence(s subject, e evidence) (why string, tooMuch bool) {
	done, named := map[string]bool{}, map[string]bool{}
	covered := map[int]bool{}
	for _, set := range t.sets {
		covered[set.old] = true
	}
	for _, r := range e {
		_, known := r.found.Untried()
		done[r.holder], named[r.holder] = done[r.holder] || finished(r.found), named[r.holder] || known
	}
	if t.unheld > 0 || len(t.holders) == 0 {
		why, tooMuch = "some cells had no node", t.unheld > lateShare || len(t.holders) == 0
	}
	all, late := map[int]float64{}, map[int]float64{}
	for _, name := range slices.Sorted(maps.Keys(t.holders)) {
		h := t.holders[name]
		set := t.sets[h.set]
		if all[set.old] += h.share; done[name] || s.Broken(set.old) {
			continue
		}
		if late[set.old] += h.share; s.Running(name) == nil {
			why = cmp.Or(why, name+" was lost")
		} else {
			why, tooMuch = cmp.Or(set.trouble, why, name+" did not finish"), tooMuch || !named[name]
		}
	}
	for old, share := range late {
		tooMuch = tooMuch || share >= lateShare*all[old]
	}
	// Safeguard: a release that gets cells during a try is compared too.
	if n := s.Nodes.Find(func(n *diagnose.Node) bool { return s.bringsCells(n) && !covered[n.Release] }); n != nil && !tooMuch {
		return fmt.Sprintf("release %d got cells meanwhile", n.Release), true
	}
	return why, tooMuch
}

// hasServed reports whether this leader has seen a release serve a request.
func hasServed(f *diagnose.Fleet, release int) bool {
	all := f.Tallies[release].All
	return all.Requests > all.Errors
}

// lostAllSamples reports whether the fleet has served requests, though the old release's present holders have neither had nor inherited one.
func (t try) lostAllSamples(s subject, e evidence) bool {
	served := hasServed(s.Fleet, t.with) || s.Record.Progress.Served != 0
	hasHad := func(n *diagnose.Node) bool { return n.Release == t.with && n.Said().Traffic.Requests > 0 }
	return served && !s.Broken(t.with) && !s.Holders.Any(hasHad) && !e.byRelease()[t.with].HasTried(compare.AdmitRoute)
}

// shortfall returns a comparison that has only what the evidence lacks, once a try has ended.
func (t try) shortfall(s subject, e evidence, suspects []string) (c fleet.Comparison) {
	e = slices.DeleteFunc(slices.Clone(e), func(r report) bool { return s.Broken(r.old) })
	why, tooMuch := t.absence(s, e)
	// Safeguard: a fleet that has lost its samples is not a quiet one.
	if !tooMuch && t.lostAllSamples(s, e) {
		why, tooMuch = "no node has a sample of any request that was served", true
	}
	// Safeguard: a route that nobody has tried is unfinished.
	untried := e.untried()
	// Safeguard: a shape whose trial showed nothing is unfinished.
	missed := e.missed(s)
	// Safeguard: a shape for which no time was left is unfinished.
	missed = append(missed, e.hurried(s)...)
	// Safeguard: a stored sample that has not run is unfinished.
	unrun := t.unrun(s, e)
	// Safeguard: a route of whose writes none has counted is unfinished.
	untested := e.untested()
	uncleared, served := e.uncleared(s, suspects)
	c.Served = served
	routes := slices.Concat(slices.Sorted(maps.Keys(untried)), missed, unrun, untested, uncleared)
	// Safeguard: a comparison that holders did not finish is unfinished.
	if tooMuch {
		// The next comparison knows only from these rows of routes whose samples have gone.
		lost := slices.DeleteFunc(slices.Sorted(maps.Keys(untried)), func(route string) bool { return slices.ContainsFunc(untried[route], s.holds) })
		routes = slices.Concat([]string{everyRoute}, lost, uncleared)
	}
	for _, route := range routes {
		c.Differences = append(c.Differences, compare.Difference{Route: route, Spot: compare.Spot{Kind: compare.Unfinished}})
	}
	findings := e.byRelease()
	for _, old := range slices.Sorted(maps.Keys(findings)) {
		// Safeguard: a doubt is unfinished.
		c.Differences = append(c.Differences, findings[old].Doubts()...)
	}
	if len(c.Differences) == 0 {
		c.Omitted = why
		return c
	}
	// One that a running holder owes, or that is in doubt, is unfinished for another reason.
	isNoLoss := func(d compare.Difference) bool {
		return d.Path != "" || slices.ContainsFunc(untried[d.Route], s.holds) || slices.Contains(missed, d.Route) || slices.Contains(unrun, d.Route)
	}
	isTested := func(d compare.Difference) bool { return d.Path != "" || !slices.Contains(untested, d.Route) }
	switch {
	case tooMuch:
	case !slices.ContainsFunc(c.Differences, isTested):
		why = "these routes are untested, since the old release no longer does what their sampled writes did"
	case !slices.ContainsFunc(c.Differences, isNoLoss):
		why = "no node has a sample of these routes any more"
	}
	c.Unfinished = cmp.Or(why, "samples took too long or failed, or their cells could not be read")
	return c
}
