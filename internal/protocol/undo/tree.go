package undo

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// none is the index of no step, as the slices package has it. It is less than that of every step.
const none = -1

// tree is a cell's steps, and the path through them to its newest state.
type tree struct {
	steps cellops.Steps
	// lineage has the indexes of the steps whose effects the newest state has, in rising order.
	lineage []int
}

func treeOf(steps cellops.Steps) tree {
	t := tree{steps: steps}
	for i := len(steps) - 1; i >= 0; i-- {
		t.lineage = append(t.lineage, i)
		if steps[i].Maker == cellops.ByRestore {
			i, _ = t.target(i)
		}
	}
	slices.Reverse(t.lineage)
	return t
}

// Lineage returns those of a cell's steps whose effects are in the state after the last. It leaves out what restores went back over.
func Lineage(steps cellops.Steps) (lineage cellops.Steps) {
	for _, i := range treeOf(steps).lineage {
		lineage = append(lineage, steps[i])
	}
	return lineage
}

// throughIdleRestores returns the tree with a lineage that shows how the cell differs from what it was before all the steps.
// A restore to before those hides that if it found no cell and left none, so the steps that it went back over count again.
func (t tree) throughIdleRestores() tree {
	for len(t.lineage) > 0 && t.lineage[0] > 0 {
		restore := t.lineage[0]
		if _, known := t.target(restore); known || changesData(t.steps[restore]) {
			break
		}
		t.lineage = append(treeOf(t.steps[:restore]).lineage, t.lineage...)
	}
	return t
}

// target returns the index of the first step that a restore went back over. It
// is not known, and zero, if the step is no restore or went back to before all the steps.
func (t tree) target(restore int) (first int, known bool) {
	left := t.steps[restore].Undoes
	for first = restore - 1; first >= 0 && left > 0; first-- {
		if left <= t.steps[first].Commits {
			return first, true
		}
		left -= t.steps[first].Commits
	}
	return 0, false
}

// after returns the part of the lineage that follows a step.
func (t tree) after(step int) []int {
	i, _ := slices.BinarySearch(t.lineage, step+1)
	return t.lineage[i:]
}

// first returns the first of some indexes whose step is wanted, or none.
func (t tree) first(among []int, wanted func(cellops.Step) bool) int {
	for _, i := range among {
		if wanted(t.steps[i]) {
			return i
		}
	}
	return none
}

// last returns the last of some indexes whose step is wanted, or none.
func (t tree) last(among []int, wanted func(cellops.Step) bool) int {
	for _, i := range slices.Backward(among) {
		if wanted(t.steps[i]) {
			return i
		}
	}
	return none
}

// undoneBy returns the restore in the lineage that went back over the first wanted step outside it, or none.
func (t tree) undoneBy(wanted func(cellops.Step) bool) int {
	for i, s := range t.steps {
		// A gap in the lineage ends with the restore that made it.
		if next := t.after(i - 1)[0]; next != i && wanted(s) {
			return next
		}
	}
	return none
}
