package lease

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Garbage picks, from the keys of packs written for r, those that can be deleted.
// The lease of r has reached revision, and users are leases of that time or later
// that together cover r.
func Garbage(keys []string, r keyspace.Range, revision uint64, users []Record) []string {
	named := map[string]bool{}
	for _, user := range users {
		for _, p := range user.Value.Packs {
			named[p.Key()] = true
		}
	}
	// Keys sort by revision. From here on, a swap that is still on its way may name them.
	awaited := Pack{Range: r, Revision: revision + 1}.Key()
	// Safeguard: sparing packs that a swap may yet name.
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return named[key] || key >= awaited })
}

// OldArchives is Garbage for the objects of history that were written for one range. named has those of all its users.
func OldArchives(stored []Archive, revision uint64, named map[Archive]bool) []Archive {
	// Safeguard: sparing history that a swap may yet name.
	return slices.DeleteFunc(slices.Clone(stored), func(a Archive) bool { return named[a] || a.Revision > revision })
}
