package fleet

import (
	"slices"
	"strings"
	"unicode/utf8"

	"sluice.dev/sluice/internal/protocol/compare"
)

// This file has the acceptances that are narrower than a route: single paths, and what was accepted earlier for the same program.

// Paths has some as "ROUTE=PATH". Either part may have an equals sign, so none is ever split.
type Paths []string

const mostPaths, mostPathBytes = 64, 2 * mostRouteBytes

func pathOf(d compare.Difference) string { return d.Route + "=" + d.Path }

// Has reports whether a difference is at one of them.
func (p Paths) Has(d compare.Difference) bool { return slices.Contains(p, pathOf(d)) }

func (p Paths) with(others Paths) Paths {
	for _, path := range others {
		if !slices.Contains(p, path) {
			p = append(slices.Clip(p), path)
		}
	}
	return p
}

// Check says why they cannot be accepted.
func (p Paths) Check() error {
	if len(p) > mostPaths {
		return invalid("--accept-path takes up to %d paths", mostPaths)
	}
	for _, path := range p {
		if len(path) < 3 || !strings.Contains(path[1:len(path)-1], "=") || len(path) > mostPathBytes || !utf8.ValidString(path) {
			return invalid(`--accept-path takes a route and a path as the table of differences shows them, such as "GET /cart=body.total": not %.60q`, path)
		}
	}
	return nil
}

// Acceptance is one difference that somebody has accepted.
type Acceptance struct {
	Route string `json:"route"`
	compare.Spot
	// New is the status, the type or the cell that was accepted. Another is another difference.
	New string `json:"new,omitempty"`
}

// mostAcceptances bounds the record. The oldest go first.
const mostAcceptances = 300

func acceptanceOf(d compare.Difference) Acceptance {
	a := Acceptance{Route: d.Route, Spot: d.Spot}
	if d.Kind == compare.Status || d.Kind == compare.Type || d.Kind == compare.OtherCell {
		a.New = d.New
	}
	return a
}

// withAccepted adds the differences that have been accepted in a comparison. What was left unfinished is tried again each time.
func withAccepted(all []Acceptance, c *Comparison) []Acceptance {
	return withRows(all, rowsOf(c.accepted()))
}

// rowsOf returns what accepts some differences, each once, but for those that are unfinished.
func rowsOf(differences []compare.Difference) (rows []Acceptance) {
	for _, d := range differences {
		if a := acceptanceOf(d); d.Kind != compare.Unfinished && !slices.Contains(rows, a) {
			rows = append(rows, a)
		}
	}
	return rows
}

// withRows makes some acceptances the newest.
func withRows(all, rows []Acceptance) []Acceptance {
	all = append(slices.DeleteFunc(slices.Clone(all), func(a Acceptance) bool { return slices.Contains(rows, a) }), rows...)
	return all[max(len(all)-mostAcceptances, 0):]
}

// acceptedFor returns Fleet.Accepted for the release that is about to be added. Once a program has reached
// every cell, it is its own standard, and a difference that a setting makes is a new one.
func (f Fleet) acceptedFor(next Release) []Acceptance {
	newest, rollout := f.Newest(), f.Progress.Rollout
	switch {
	case newest.Digest != next.Digest, f.Progress.Reached(newest.Number):
		return nil
	case rollout.Release != newest.Number || rollout.Comparison == nil:
		return f.Accepted
	}
	return withAccepted(f.Accepted, rollout.Comparison)
}

// Accepts returns whether a release, which may be a dry run's, may differ in some way without waiting.
func (f Fleet) Accepts(r Release) func(compare.Difference) bool {
	earlier := f.Accepted
	if r.Number != f.Newest().Number {
		earlier = withRows(f.acceptedFor(r), r.Reported)
	}
	return func(d compare.Difference) bool {
		return r.Accept.Has(d.Route) || r.AcceptPaths.Has(d) || slices.Contains(earlier, acceptanceOf(d))
	}
}
