package migration

import "slices"

// keptVersions bounds an Entry's Versions.
const keptVersions = 32

// Version says which script the releases from one on have had in a place.
type Version struct {
	Release int    `json:"r"`
	Script  Digest `json:"d"`
}

// versions falls back on what an entry says without them, as it does if Sluice 0.2.0 has saved it.
func (e Entry) versions() []Version {
	switch n := len(e.Scripts); {
	case len(e.Versions) > 0 || n == 0:
		return e.Versions
	case n > 1:
		return []Version{{0, e.Scripts[n-2]}, {e.Release, e.latest()}}
	}
	return []Version{{e.Release, e.latest()}}
}

// versionOf returns the index of a release's, or -1.
func versionOf(versions []Version, release int) int {
	later := slices.IndexFunc(versions, func(v Version) bool { return v.Release > release })
	if later < 0 {
		later = len(versions)
	}
	return later - 1
}

// versionsWith returns the entry's Versions once it is known that a release has the script.
func (e Entry) versionsWith(release int, script Digest) []Version {
	versions := e.versions()
	i := versionOf(versions, release)
	if i < 0 || versions[i].Script == script || versions[i].Release == release {
		return e.Versions
	}
	versions = slices.Insert(slices.Clone(versions), i+1, Version{release, script})
	return versions[max(len(versions)-keptVersions, 0):]
}

// Repair says that the releases from First to Last have had another script for a migration, which counts from 1.
type Repair struct {
	Migration int `json:"migration"`
	First     int `json:"first"`
	Last      int `json:"last"`
}

// Repairs says where the releases from first to last differ from the one before them.
func (l Ledger) Repairs(first, last int) (repairs []Repair) {
	for i, e := range l {
		versions := e.versions()
		before := versionOf(versions, first-1)
		for j, v := range versions {
			if j <= before || v.Release > last || before >= 0 && v.Script == versions[before].Script {
				continue
			}
			r := Repair{Migration: i + 1, First: v.Release, Last: last}
			if j+1 < len(versions) {
				r.Last = min(versions[j+1].Release-1, last)
			}
			repairs = append(repairs, r)
		}
	}
	return repairs
}

// Agrees reports whether two fleets' entries now have the same script, or repairs of it. One that either has displaced does not count.
func (e Entry) Agrees(other Entry) bool {
	return slices.ContainsFunc(e.Scripts, func(script Digest) bool { return e.admits(script) && other.admits(script) })
}

// Withdrawn returns the scripts that the releases from first to last have brought, and that the newest lacks, each with a
// run of the releases from first on that may have had it. earlier counts the migrations before first, and countOf those of any release.
func (l Ledger) Withdrawn(first, last, newest, earlier int, countOf func(release int) int) (runs []Repair) {
	for i, e := range l {
		versions := e.versions()
		scriptOf := func(release int) Digest {
			if at := versionOf(versions, release); at >= 0 && (release < first || i < countOf(release)) {
				return versions[at].Script
			}
			return 0
		}
		brought := map[Digest]bool{}
		for release := first; release < newest; release++ {
			script := scriptOf(release)
			if release <= last && script != 0 && script != scriptOf(newest) && (i >= earlier || script != scriptOf(first-1)) {
				brought[script] = true
			}
			switch n := len(runs) - 1; {
			case !brought[script]:
			case n >= 0 && runs[n].Migration == i+1 && runs[n].Last == release-1:
				runs[n].Last = release
			default:
				runs = append(runs, Repair{Migration: i + 1, First: release, Last: release})
			}
		}
	}
	return runs
}

// AsBrought returns the ledger in which each entry's Release is the first to have had its place, whoever has repaired it since.
func (l Ledger) AsBrought() Ledger {
	l = slices.Clone(l)
	for i, e := range l {
		if len(e.Versions) > 0 {
			l[i].Release = e.Versions[0].Release
		}
	}
	return l
}
