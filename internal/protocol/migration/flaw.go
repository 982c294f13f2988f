package migration

import (
	"fmt"
	"slices"
)

// Flaw is a reason to refuse a migration that no cell has run. It never stops a node, whose release may have served since before the check existed.
type Flaw struct {
	// Number counts from 1.
	Number int    `json:"number"`
	Why    string `json:"why"`
	// Since is the number of an earlier migration, if it is a flaw only once cells may have run that one.
	Since int `json:"since,omitempty"`
}

func (f Flaw) String() string { return fmt.Sprintf("migration %d: %.1000s", f.Number, f.Why) }

// newFlaw returns the first flaw of a migration that cells cannot have run.
func (l Ledger) newFlaw(list List) (Flaw, bool) {
	for _, flaw := range list.Flaws {
		i := flaw.Number - 1
		if flaw.Since <= len(l) && i >= 0 && i < len(list.Scripts) && (i >= len(l) || !slices.Contains(l[i].Scripts, list.Scripts[i])) {
			return flaw, true
		}
	}
	return Flaw{}, false
}
