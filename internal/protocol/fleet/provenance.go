package fleet

import (
	"slices"
	"strings"
	"unicode"
)

// Provenance says where a release's program came from, as its deploy claimed.
type Provenance struct {
	Commit string `json:"commit,omitempty"`
	// Link is to a page about it, such as its pull request.
	Link string `json:"link,omitempty"`
}

// Check refuses what could not be shown as one word, or followed safely.
func (p Provenance) Check() error {
	const longestCommit, longestLink = 64, 512
	unfit := func(r rune) bool { return !unicode.IsPrint(r) || unicode.IsSpace(r) }
	switch {
	case len(p.Commit) > longestCommit || strings.ContainsFunc(p.Commit, unfit):
		return invalid("--commit: want one word of up to %d bytes", longestCommit)
	case len(p.Link) > longestLink || strings.ContainsFunc(p.Link, unfit):
		return invalid("--link: want a URL of up to %d bytes, with no spaces", longestLink)
	case p.Link != "" && urlProblem(p.Link) != "":
		return invalid("--link: %s", urlProblem(p.Link))
	}
	return nil
}

// Suffix is for the end of a sentence about the release. It is empty if nothing is known.
func (p Provenance) Suffix() (text string) {
	if p.Commit != "" {
		text = ", commit " + p.Commit
	}
	if p.Link != "" {
		text += ", " + p.Link
	}
	return text
}

// From returns f, whose newest release has the provenance, if that says anything.
func (f Fleet) From(p Provenance) Fleet {
	if p != (Provenance{}) {
		f.Releases = slices.Clone(f.Releases)
		f.Releases[len(f.Releases)-1].Provenance = p
	}
	return f
}

// provenanceFor gives a release that names none, such as a rollback or a change of settings, that of its program.
func (f Fleet) provenanceFor(release Release) Provenance {
	if release.Provenance != (Provenance{}) {
		return release.Provenance
	}
	for _, r := range slices.Backward(f.Releases) {
		if r.Number == release.RollbackTo || release.RollbackTo == 0 && r.Digest == release.Digest {
			return r.Provenance
		}
	}
	return Provenance{}
}
