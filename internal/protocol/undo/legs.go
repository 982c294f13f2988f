package undo

import "sluice.dev/sluice/internal/protocol/cellops"

// withLegs adds the releases' part in the journals of runs to a decision on their writes. A resumed run would write the results
// of their steps again, so a cell that goes back does so to before they first called a run's function.
//
// A cell in which they did no more than that is only listed. To take it could lose its writes, and repeat its steps, for nothing.
func (t tree) withLegs(d cellops.Decision, q cellops.Question) cellops.Decision {
	goesBack := d.Verdict == cellops.Take || d.Verdict == cellops.StaysDeleted
	kept := t.lineage
	if goesBack {
		undone := t.first(t.lineage, func(s cellops.Step) bool { return s.Before() == d.To })
		kept = kept[:len(kept)-len(t.after(undone-1))]
	}
	began := t.last(kept, func(s cellops.Step) bool { return endsCell(s, q) })
	leg := t.first(t.after(began), func(s cellops.Step) bool { return s.BeginsLeg() && isInScope(s, q) })
	if leg == none || len(kept) == 0 || leg > kept[len(kept)-1] {
		return d
	}
	verdict := cellops.StepsOnly
	if goesBack {
		verdict = d.Verdict
	} else if q.IncludeUnknown {
		verdict = cellops.Take
	}
	further := t.goBack(verdict, leg, func(s cellops.Step) bool { return isOthersWrite(s, q) })
	further.OriginUnknown = d.OriginUnknown
	return further
}
