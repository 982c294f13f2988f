package judge

import (
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Cures reports whether the old release is failing at present, and the new one has been seen to do all that it fails at.
func (t *Trial) Cures(limits fleet.Thresholds) (cures bool) {
	allowed := float64(limits.ErrorRate)
	rate := func(c evidence.Counts) float64 {
		return evidence.Share{Hits: c.Faults[evidence.Failed].Hits, Of: c.Calls}.Rate()
	}
	for _, l := range t.lines {
		if !l.old.alongside() || rate(l.old.last) <= allowed {
			continue
		}
		if cures = l.all.Calls >= fewestFair && rate(l.all) <= allowed; !cures {
			return false
		}
	}
	return cures
}
