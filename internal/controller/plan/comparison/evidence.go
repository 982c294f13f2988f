package comparison

import (
	"cmp"
	"maps"
	"slices"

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

// settledRoutes returns, for each old release, the routes that need no further trial.
func (e evidence) settledRoutes(s subject) map[int][]string {
	all := map[int][]string{}
	for old, found := range e.byRelease() {
		doubts := found.Doubts()
		for _, route := range slices.Sorted(maps.Keys(found)) {
			inDoubt := slices.ContainsFunc(doubts, func(d compare.Difference) bool { return d.Route == route })
			if s.release.Accept.Has(s.Mask(route)) || found.HasTried(route) && !inDoubt {
				all[old] = append(all[old], route)
			}
		}
	}
	return all
}

// untried returns the routes that a holder still had a sample of when it last said, and that nobody has tried.
func (e evidence) untried() []string {
	latest, open := map[string]report{}, map[string]bool{}
	for _, r := range e {
		if _, known := r.found.Untried(); known {
			latest[r.holder] = r
		}
	}
	findings := e.byRelease()
	for _, r := range latest {
		routes, _ := r.found.Untried()
		for _, route := range routes {
			if !findings[r.old].HasTried(route) {
				open[route] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(open))
}

// absence says why some of a try's cells have had no holder that finished, in any try. It reports whether too much is unknown for that.
func (t try) absence(s subject, e evidence) (why string, tooMuch bool) {
	done, named := map[string]bool{}, map[string]bool{}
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
	return why, tooMuch
}

// lostAllSamples reports whether the old release has served requests, though its present holders have neither had nor inherited one.
func (t try) lostAllSamples(s subject, e evidence) bool {
	served := s.Tallies[t.with].All
	hasHad := func(n *diagnose.Node) bool { return n.Release == t.with && n.Said().Traffic.Requests > 0 }
	return served.Requests > served.Errors && !s.Broken(t.with) && !s.Holders.Any(hasHad) && !e.byRelease()[t.with].HasTried(compare.AdmitRoute)
}

// shortfall returns a comparison that has only what the evidence lacks, once a try has ended.
func (t try) shortfall(s subject, e evidence) (c fleet.Comparison) {
	e = slices.DeleteFunc(slices.Clone(e), func(r report) bool { return s.Broken(r.old) })
	why, tooMuch := t.absence(s, e)
	// Safeguard: a fleet that has lost its samples is not a quiet one.
	if !tooMuch && t.lostAllSamples(s, e) {
		why, tooMuch = "each node that has had requests was lost, with its samples", true
	}
	// Safeguard: a route that nobody has tried is unfinished.
	routes := e.untried()
	// Safeguard: a comparison that holders did not finish is unfinished.
	if tooMuch {
		routes = []string{everyRoute}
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
	if i := slices.IndexFunc(e, func(r report) bool { return s.Running(r.holder) == nil && !finished(r.found) }); i >= 0 {
		why = cmp.Or(why, e[i].holder+" was lost, with its samples")
	}
	c.Unfinished = cmp.Or(why, "trials took too long, or their cells could not be read")
	return c
}
