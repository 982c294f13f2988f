package fleet

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"sluice.dev/sluice/internal/protocol/compare"
)

// This file says when a release that differs from the old one waits for a person, and how its differences are accepted.

// OnDifference is rollout.compare: what a difference does to a rollout.
type OnDifference string

// The choices.
const (
	HoldOnDifference   OnDifference = ""
	ReportOnDifference OnDifference = "report"
)

func (d OnDifference) String() string { return cmp.Or(string(d), "hold") }

func parseOnDifference(text string) (OnDifference, error) {
	for _, d := range []OnDifference{HoldOnDifference, ReportOnDifference} {
		if text == d.String() {
			return d, nil
		}
	}
	return "", errors.New("hold or report")
}

// WriteTrials is rollout.rehearseWrites: where writes, socket messages and timers are tried. By default that is only in sealed processes.
type WriteTrials struct {
	// RehearseWrites also tries them on the new release's nodes, which have the network.
	RehearseWrites bool `json:"rehearseWrites,omitempty"`
	// NeverSeal starts no sealed process, so that no release is compared.
	NeverSeal bool `json:"neverSeal,omitempty"`
}

func (w WriteTrials) String() string {
	if w.NeverSeal {
		return "never"
	}
	return strconv.FormatBool(w.RehearseWrites)
}

func parseWriteTrials(text string) (WriteTrials, error) {
	if strings.EqualFold(text, "never") {
		return WriteTrials{NeverSeal: true}, nil
	}
	unsealed, err := parseBool(text)
	if err != nil {
		return WriteTrials{}, errors.New("true, false or never")
	}
	return WriteTrials{RehearseWrites: unsealed}, nil
}

// Routes names those whose differences are accepted beforehand, as a comparison shows them.
type Routes []string

const (
	// AllRoutes stands for any.
	AllRoutes = "all"
	// These bound Routes, which the record keeps with each release.
	mostRoutes, mostRouteBytes = 32, 200
)

// Has reports whether a route is among them.
func (r Routes) Has(route string) bool {
	return slices.Contains(r, route) || slices.Contains(r, AllRoutes)
}

func (r Routes) with(others Routes) Routes {
	for _, route := range others {
		if !r.Has(route) {
			r = append(slices.Clip(r), route)
		}
	}
	return r
}

// Check says why they cannot be accepted. An empty name is likely a script's unset variable.
func (r Routes) Check() error {
	if len(r) > mostRoutes {
		return invalid("--accept takes up to %d routes, or %s", mostRoutes, AllRoutes)
	}
	for _, route := range r {
		if route == "" || len(route) > mostRouteBytes || !utf8.ValidString(route) {
			return invalid(`--accept takes a route as a dry run shows it, such as "GET /cart", or %s: not %.40q`, AllRoutes, route)
		}
	}
	return nil
}

// Accepting returns the comparison with the differences on some routes accepted, and no others.
func (c Comparison) Accepting(routes Routes) Comparison {
	return c.AcceptingOnly(func(d compare.Difference) bool { return routes.Has(d.Route) })
}

// AcceptingOnly returns the comparison with just some differences accepted, and moved to the end.
func (c Comparison) AcceptingOnly(accepts func(compare.Difference) bool) Comparison {
	var open, accepted []compare.Difference
	for _, d := range c.Differences {
		if accepts(d) {
			accepted = append(accepted, d)
		} else {
			open = append(open, d)
		}
	}
	c.Differences, c.Unaccepted = append(open, accepted...), len(open)
	return c
}

// AcceptingPaths returns the comparison with the differences at some paths accepted too. None may be Unseen.
func (c Comparison) AcceptingPaths(paths Paths) Comparison {
	return c.AcceptingOnly(func(d compare.Difference) bool { return paths.Has(d) || slices.Contains(c.accepted(), d) })
}

// Holds reports whether the comparison keeps a release from its first cell until a person has accepted its differences.
func (c *Comparison) Holds(r Release, policy Policy) bool {
	return c != nil && c.Unaccepted > 0 && (r.WaitsIfItDiffers(policy) || c.MovesPaths())
}

// MovesPaths reports whether paths would lose their cells, and nobody has accepted that. Neither haste nor a policy is consent to it:
// a hotfix takes along any change of routes that is waiting.
func (c *Comparison) MovesPaths() bool {
	return c != nil && slices.ContainsFunc(c.waiting(), func(d compare.Difference) bool { return d.Kind == compare.OtherCell })
}

// WaitsIfItDiffers reports false if the release's differences are only reported. Holds has one exception.
func (r Release) WaitsIfItDiffers(policy Policy) bool {
	return !r.Urgent && policy.Compare == HoldOnDifference
}

// AwaitsAcceptance reports whether the newest release waits for its differences to be accepted.
func (f Fleet) AwaitsAcceptance() bool {
	return f.Progress.State(f.Newest().Number).Standing == Waiting
}

// AcceptDifferences lets the release that was seen go on. A release is compared once, so its differences are those
// that were seen too. If they have been accepted already, nothing changes. An order with AcceptPaths accepts only those.
func (o Order) AcceptDifferences(f Fleet) (Fleet, error) {
	if err := o.checkRelease(f); err != nil {
		return f, err
	}
	switch release, verdict := o.Seen.Release, f.Verdict(f.Newest()); {
	case verdict != "":
		return f, conflict("release %d was judged bad (%s); nothing was changed", release, verdict)
	case o.Seen.Differences == 0 || o.Seen.Differences != f.Seen().Differences:
		return f, conflict("no differences of release %d have been shown, so none were accepted", release)
	case len(o.AcceptPaths) > 0 && f.Progress.Rollout.Comparison.Unseen() == 0:
		return o.acceptPaths(f)
	case f.Progress.Rollout.Comparison.Unaccepted == 0:
		return f, nil
	case f.Progress.Rollout.Comparison.Unseen() > 0:
		return f, conflict("release %d has %d more differences than can be shown, so none were accepted: release it again with --accept for each route that you have checked, and the rest will show",
			release, f.Progress.Rollout.Comparison.Unseen())
	}
	accepted := f.Progress.Rollout.Comparison.Accepting(Routes{AllRoutes})
	f.Progress = f.Progress.After(o.Seen.Release, Accepted{})
	f.Progress.Rollout.Comparison = &accepted
	return f, nil
}

func (o Order) acceptPaths(f Fleet) (Fleet, error) {
	c := f.Progress.Rollout.Comparison
	for _, path := range o.AcceptPaths {
		if !slices.ContainsFunc(c.Differences, Paths{path}.Has) {
			return f, conflict("release %d has no difference at %.200q, so none were accepted", o.Seen.Release, path)
		}
	}
	accepted := c.AcceptingPaths(o.AcceptPaths)
	switch accepted.Unaccepted {
	case c.Unaccepted:
		return f, nil
	case 0:
		f.Progress = f.Progress.After(o.Seen.Release, Accepted{})
	}
	f.Progress.Rollout.Comparison, f.Accepted = &accepted, withAccepted(f.Accepted, &accepted)
	return f, nil
}
