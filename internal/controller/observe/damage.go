package observe

import (
	"cmp"
	"regexp"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
)

// mostDated bounds Fleet.datedPacks, whatever a preview reports.
const mostDated = 256

var packKey = regexp.MustCompile(`packs/[0-9a-f]+/[0-9a-f-]+`)

// dateDamage fills in what a node of protocol 6 does not say of its damage: it is as old as this leader's first report of it.
// Such a node leaves no record, so that time also holds for whoever meets the pack next. It counts a range that lacks a pack as restoring, for ever.
func (o *Fleet) dateDamage(n *Node, s *control.Storage) {
	if s.Damage == "" {
		return
	}
	pack := packKey.FindString(s.Damage)
	first, dated := o.datedPacks[pack]
	if s.DamageMet.IsZero() {
		if s.Restoring = 0; pack == "" {
			first = n.Said().Storage.DamageMet
		}
		if s.DamageMet = cmp.Or(first, o.Wall); pack != "" && len(o.datedPacks) < mostDated {
			if o.datedPacks == nil {
				o.datedPacks = map[string]time.Time{}
			}
			o.datedPacks[pack] = s.DamageMet
		}
	} else if dated && first.Before(s.DamageMet) {
		s.DamageMet = first
	}
}
