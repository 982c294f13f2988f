package migration

import "slices"

// Applied names the migrations that some files have had, for use outside the fleet whose ledger it comes from.
type Applied struct {
	Count int `json:"count"`
	// Scripts has up to MaxCompared of them.
	Scripts []Digest `json:"scripts,omitempty"`
	// Displaced says that a --force has put one of them in the place of another. A file's count then does not tell which it has had.
	Displaced bool `json:"-"`
}

// Equal reports whether both name the same migrations.
func (a Applied) Equal(other Applied) bool {
	return a.Count == other.Count && slices.Equal(a.Scripts, other.Scripts)
}

// AppliedBy returns the migrations of a release, which has count of them.
func (l Ledger) AppliedBy(release, count int) Applied {
	applied := Applied{Count: count}
	for _, e := range l[:min(count, len(l))] {
		versions := e.versions()
		applied.Scripts = append(applied.Scripts, versions[max(versionOf(versions, release), 0)].Script)
		applied.Displaced = applied.Displaced || e.Displaced > 0
	}
	return applied
}

// FirstLacking returns the number of the first applied migration that the ledger lacks, or has another in the place of. It is zero if
// there is none. origin is the ledger that the files come from, which knows whether one script is a repair of another.
func (l Ledger) FirstLacking(applied Applied, origin Ledger) int {
	for i, script := range applied.Scripts {
		if i >= len(l) {
			return i + 1
		}
		own := l[i].latest()
		if own != script && (i >= len(origin) || !origin[i].admits(script) || !origin[i].admits(own)) {
			return i + 1
		}
	}
	return 0
}
