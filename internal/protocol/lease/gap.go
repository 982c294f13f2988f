package lease

import "time"

// GapAfter returns what stands among a lease's packs for commits that an operator has given up. It names no object, so
// every version of Sluice refuses the range as one that has lost a pack. Only the end of a repair takes it out.
func GapAfter(current Record, now time.Time) Pack {
	return Pack{Range: current.Value.Range, Revision: current.Revision + 1, Fresh: true, Since: now.Unix()}
}

// IsGap reports whether p is from GapAfter.
func (p Pack) IsGap() bool { return p.Size == 0 && p.Fresh }
