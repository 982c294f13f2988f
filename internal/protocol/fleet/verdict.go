package fleet

import (
	"maps"
	"slices"
)

// Verdict says why a release was judged bad, or is empty.
func (f Fleet) Verdict(r Release) string { return f.Progress.Verdict(r.Number) }

// condemnation is a verdict that stands against a program.
type condemnation struct {
	Release
	// suspects names the settings, secrets and limits that set the release apart from one of
	// the same program that reached every cell. With none, the program itself is to blame.
	suspects []string
}

// covers reports whether the verdict holds against running its program with config: whether that keeps every suspect.
func (c condemnation) covers(config Config) bool {
	mended := c.Config.differences(config)
	return !slices.ContainsFunc(c.suspects, func(name string) bool { return slices.Contains(mended, name) })
}

// condemnation finds the verdict that stands against running a program with
// config. A verdict stands until something that it covers has reached every cell.
func (f Fleet) condemnation(digest string, config Config) (condemnation, bool) {
	var good *Config
	var standing []condemnation
	for _, r := range f.Releases {
		switch {
		case r.Digest != digest, isAboutFormat(f.Verdict(r)):
		case f.Verdict(r) != "":
			bad := condemnation{Release: r}
			if good != nil {
				bad.suspects = r.Config.differences(*good)
			}
			standing = append(standing, bad)
		case f.Progress.Reached(r.Number):
			good, standing = &r.Config, slices.DeleteFunc(standing, func(bad condemnation) bool { return bad.covers(r.Config) })
		}
	}
	for _, bad := range slices.Backward(standing) {
		if bad.covers(config) {
			return bad, true
		}
	}
	return condemnation{}, false
}

// isBadToGoBackTo is condemnation for a rollback. The verdict on an unfinished catch-up is only about the cells that were held, and a rollback
// leaves those on the code that they have. So it counts only once a later release has given them other code, and they are no longer behind.
func (f Fleet) isBadToGoBackTo(digest string, config Config) bool {
	isAboutOthers := func(r Release) bool {
		tookThem := func(later Release) bool { return later.Number > r.Number && !later.sameCode(r) && f.proven(later) }
		return r.EndsHold && !f.Progress.Reached(r.Number) && !slices.ContainsFunc(f.Releases, tookThem)
	}
	f.Releases = slices.DeleteFunc(slices.Clone(f.Releases), isAboutOthers)
	_, bad := f.condemnation(digest, config)
	return bad
}

// differences names the settings and secrets that two configs disagree on, and then the limits if they do.
func (c Config) differences(other Config) []string {
	names := map[string]bool{}
	for _, side := range []Config{c, other} {
		for name := range side.Env {
			mine, here := c.Env[name]
			theirs, there := other.Env[name]
			names[name] = names[name] || mine != theirs || here != there
		}
		for name := range side.Secrets {
			names[name] = names[name] || !slices.Equal(c.Secrets[name], other.Secrets[name])
		}
	}
	maps.DeleteFunc(names, func(_ string, differs bool) bool { return !differs })
	differences := slices.Sorted(maps.Keys(names))
	if c.StrictReads != other.StrictReads {
		differences = append(differences, "strictReads")
	}
	if !slices.Equal(c.Routes, other.Routes) {
		differences = append(differences, "the routes")
	}
	if c.Assets != other.Assets {
		differences = append(differences, "the assets")
	}
	if c.Limits != other.Limits {
		differences = append(differences, "the limits")
	}
	return differences
}
