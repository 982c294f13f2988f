package migration

import "fmt"

// Flaw is a reason to refuse a migration that no cell has run. It never stops a node, whose release may have served since before the check existed.
type Flaw struct {
	// Number counts from 1.
	Number int    `json:"number"`
	Why    string `json:"why"`
	// Since is the number of an earlier migration, if it is a flaw only once cells may have run that one.
	Since int `json:"since,omitempty"`
	// Drops has the statements to begin it with. Once the list is tried, Needs says that it would fail after those, so that no cell has run it without the objects.
	Drops string `json:"drops,omitempty"`
	Needs bool   `json:"needs,omitempty"`
}

func (f Flaw) String() string { return fmt.Sprintf("migration %d: %.1000s", f.Number, f.Why) }

// newFlaw returns the first flaw of a migration that cells cannot have run.
func (l Ledger) newFlaw(list List) (Flaw, bool) {
	for _, flaw := range list.Flaws {
		if l.mayRunApart(flaw) && l.lacks(list, flaw.Number) {
			return flaw, true
		}
	}
	return Flaw{}, false
}

// mayRunApart reports whether cells may have run the earlier migration of a flaw without its own, or whether it names none.
func (l Ledger) mayRunApart(f Flaw) bool {
	if f.Since < 1 || f.Since >= f.Number || f.Number > len(l) {
		return f.Since <= len(l)
	}
	return l.ranApart(f.Since, f.Number)
}

// ranApart reports whether two releases have brought two of the ledger's migrations, which count from 1.
func (l Ledger) ranApart(earlier, later int) bool {
	brought := l.AsBrought()
	return brought[earlier-1].Release != brought[later-1].Release
}
