package undo

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// A repair overwrites a cell, but with one of the cell's own states. So unlike an import it keeps what the releases wrote before that state.

// throughRepairs returns the steps with what each repair in the lineage amounts to, for a question about releases.
//
// A repair that goes on from a state which the history has is upkeep, and so are the steps that it has gone back over.
// One that brings writes from a backup, which the history lacks, is somebody's write. It is Unsure if the releases may have made some.
// Not even IncludeUnknown goes back over it for that, since the state before it also lacks earlier releases' writes.
func throughRepairs(steps cellops.Steps, q cellops.Question) cellops.Steps {
	isRepair := func(s cellops.Step) bool { return s.Repairs && s.Exists }
	if q.BeforeRelease == 0 || !slices.ContainsFunc(steps, isRepair) {
		return steps
	}
	original, steps := steps, slices.Clone(steps)
	for _, i := range treeOf(original).lineage {
		switch repair := original[i]; {
		case !isRepair(repair):
		case !bringsLostWrites(repair):
			for dropped := i; dropped >= 0 && (dropped == i || goesBackOver(repair, original[dropped])); dropped-- {
				steps[dropped].Origin, steps[dropped].Unsure = cellops.Origin{Maker: cellops.ByUpkeep}, false
			}
		case i > 0 && original[i-1].Release > max(q.Through, q.BeforeRelease):
			steps[i].Impact = cellops.DataChanged
		default:
			steps[i].Impact, steps[i].Unsure = cellops.DataChanged, true
		}
	}
	return steps
}

func bringsLostWrites(repair cellops.Step) bool {
	return repair.LostSince != 0 && (!repair.Existed || repair.BackupCommit != repair.From)
}

// goesBackOver reports whether an earlier step came after the state that a repair has put back. Commits' numbers can be used again, so its time counts too.
func goesBackOver(repair, earlier cellops.Step) bool {
	return repair.LostSince == 0 && earlier.From >= repair.BackupCommit && earlier.At >= repair.At-repair.BackupAge
}

// mayHaveLostHarm reports whether the releases may have first written to a cell in commits that its history lacks, before a decision's target.
func mayHaveLostHarm(steps cellops.Steps, q cellops.Question, d cellops.Decision) bool {
	steps = throughRepairs(steps, q)
	if kept, found := steps.Find(d.To); found && d.Verdict == cellops.Take {
		steps = steps[:kept]
	}
	return d.Unsure && slices.ContainsFunc(steps, func(s cellops.Step) bool { return s.Repairs && s.Unsure })
}
