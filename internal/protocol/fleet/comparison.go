package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/protocol/compare"
)

// Comparison is what came of comparing a release with the one that it replaces. It has no user's value.
//
// The releases are the same, they differ, the comparison is off, or it is unfinished. What it has left unfinished is among its
// Differences, and so waits to be accepted as they do. A rollout has none if it was plain from the start that the comparison is off.
type Comparison struct {
	// With is the older release, and Samples counts those that were compared.
	With    int `json:"with,omitempty"`
	Samples int `json:"samples"`
	// Differences has the first of them, and More counts the rest.
	Differences []compare.Difference `json:"differences,omitempty"`
	More        int                  `json:"more,omitempty"`
	// Unaccepted counts those that nobody has accepted. They come first, and may reach into More.
	Unaccepted int `json:"unaccepted,omitempty"`
	// Served has those of their routes that have differed on a request which had been served. A refusal says nothing of that.
	Served []string `json:"served,omitempty"`
	// Gaps has the routes that had samples, and were not compared.
	Gaps []compare.Gap `json:"gaps,omitempty"`
	// Omitted, if set, says why some holders' samples were not run, in a comparison that finished without them.
	Omitted string `json:"omitted,omitempty"`
	// Unfinished, if set, says why some of the Differences are of that kind.
	Unfinished string `json:"unfinished,omitempty"`
	// OldExits says that it is unfinished since the old release's sealed processes kept exiting.
	OldExits bool `json:"oldExits,omitempty"`
	// Off, if set, says why the release needs no comparison.
	Off string `json:"off,omitempty"`
}

// waiting returns the differences that are shown, and that nobody has accepted.
func (c *Comparison) waiting() []compare.Difference {
	return c.Differences[:min(c.Unaccepted, len(c.Differences))]
}

func (c *Comparison) accepted() []compare.Difference { return c.Differences[len(c.waiting()):] }

// MeantRefusals returns the routes for which somebody has accepted that the release refuses what the old one served. A nil comparison has none.
func (c *Comparison) MeantRefusals() (routes []string) {
	if c == nil {
		return nil
	}
	for _, d := range c.accepted() {
		if isRefusal(d) {
			routes = append(routes, d.Route)
		}
	}
	return routes
}

// These are the Old and the New of a status that the rehearsal has found.
const success, refusal = "a success", "a refusal"

// isRefusal counts a redirect by App.Admit as one, as the judge does.
func isRefusal(d compare.Difference) bool {
	return d.Kind == compare.Status && slices.ContainsFunc(compare.Endings(d.New), func(now string) bool {
		return now == refusal || compare.Ending(now).Refuses() || d.Route == compare.AdmitRoute && strings.HasPrefix(now, "3")
	})
}

// Refused is a route on which the rehearsal has seen a release refuse so many of so many requests, which the old one served.
type Refused struct {
	Route          string
	Samples, Tried int
}

// WithRefusals returns the comparison with a difference for each such route, unless it has found the same itself.
func (c *Comparison) WithRefusals(all []Refused, accepts func(compare.Difference) bool) *Comparison {
	for _, r := range all {
		explains := func(d compare.Difference) bool {
			return isRefusal(d) && (d.Route == r.Route || d.Route == compare.AdmitRoute)
		}
		if c == nil || slices.ContainsFunc(c.Differences, explains) {
			continue
		}
		c = c.with(compare.Difference{Route: r.Route, Spot: compare.Spot{Path: string(compare.Status), Kind: compare.Status}, Old: success, New: refusal, Samples: r.Samples, Compared: r.Tried}, accepts)
		c.Served = append(slices.Clip(c.Served), r.Route)
	}
	return c
}

// WithCold returns the comparison with an unfinished row for each of Rollout.Cold that it has not compared in full itself.
func (c *Comparison) WithCold(routes []string, accepts func(compare.Difference) bool) *Comparison {
	for _, route := range routes {
		d := compare.Difference{Route: route, Spot: compare.Spot{Path: string(compare.Status), Kind: compare.Unfinished}, Old: success, New: string(compare.Fails), Samples: 1, Compared: 1}
		if c == nil || slices.Contains(c.Differences, d) || !slices.ContainsFunc(c.Gaps, func(gap compare.Gap) bool { return gap.Route == route }) {
			continue
		}
		c = c.with(d, accepts)
		c.Unfinished = cmp.Or(c.Unfinished, "a route failed in the rehearsal while its node was cold, and has not been called since")
	}
	return c
}

// with returns a copy that has one more difference, unless that is accepted and there is no room for it.
func (c *Comparison) with(d compare.Difference, accepts func(compare.Difference) bool) *Comparison {
	next, at := *c, len(c.Differences)
	if !accepts(d) {
		at, next.Unaccepted = 0, c.Unaccepted+1
	} else if c.Unseen() > 0 {
		return &next
	}
	next.Differences = slices.Insert(slices.Clone(c.Differences), at, d)
	return &next
}

// WaitsUnfinished reports whether something is unfinished that nobody has accepted.
func (c *Comparison) WaitsUnfinished() bool {
	return slices.ContainsFunc(c.waiting(), func(d compare.Difference) bool { return d.Kind == compare.Unfinished })
}

// Unseen counts the differences that nobody has accepted, and that the record has no room for.
func (c *Comparison) Unseen() int { return c.Unaccepted - len(c.waiting()) }

// Differs reports whether a difference was found. A route that is only unfinished waits like one, but is none.
func (c *Comparison) Differs() bool {
	return slices.ContainsFunc(c.Differences, func(d compare.Difference) bool { return d.Kind != compare.Unfinished })
}

// String names the first difference, and counts the others.
func (c *Comparison) String() string {
	if len(c.Differences) == 0 {
		return fmt.Sprintf("it does not differ from release %d", c.With)
	}
	text := fmt.Sprintf("it differs from release %d: %v", c.With, c.Differences[0])
	if first := c.Differences[0]; first.Kind == compare.Unfinished {
		text = fmt.Sprintf("its comparison with release %d did not finish (%s): %s", c.With, c.Unfinished, first.Route)
	}
	if more := len(c.Differences) - 1 + c.More; more > 0 {
		text += fmt.Sprintf(", and %d more", more)
	}
	return text
}

// WhenServed follows a route's name among the suspects, if only a sample that had been served can clear it.
const WhenServed = " (when served)"

// Suspects returns the routes that a comparison which begins now has to try, since they have kept the last rollout from its first step.
func (p Progress) Suspects() (routes []string) {
	switch r := p.Rollout; {
	case r.Steps > 0 || p.Verdict(r.Release) != "":
	case r.Comparison == nil:
		return r.Suspects
	default:
		for _, d := range r.Comparison.waiting() {
			if d.Kind == compare.OtherCell { // Each comparison finds that again, with no sample.
				continue
			}
			if routes = append(routes, d.Route); slices.Contains(r.Comparison.Served, d.Route) {
				routes = append(routes, d.Route+WhenServed)
			}
		}
	}
	slices.Sort(routes)
	return slices.Compact(routes)
}
