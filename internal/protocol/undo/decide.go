// Package undo decides what a restore does to one cell. It works from the cell's steps alone, and does no I/O.
//
// A restore's commit says how far back it went, so the steps form a tree. The lineage of a state is the path to it:
// the steps whose effects that state has. A restore takes the steps that it went back over out of the lineage, and
// undoing the restore puts them in again. Every rule here asks about the lineage of the cell's newest state.
//
// A step that Sluice 0.2.0 or earlier stored has no origin. It counts as a write of its release, and the decision says so.
package undo

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/migration"
)

// Decide answers a question for the cell that has these steps since q.Start().
func Decide(steps cellops.Steps, q cellops.Question) cellops.Decision {
	return treeOf(assumingWrites(throughRepairs(steps, q))).decide(q)
}

// Find is Decide that also says which restores the cell would go back over. Only the controller knows what those were for.
func Find(cell string, steps cellops.Steps, q cellops.Question) cellops.Finding {
	f := cellops.Finding{Cell: cell, Decision: Decide(steps, q)}
	undone, _ := steps.Since(f.To)
	for _, s := range undone {
		if f.Verdict == cellops.Take && s.Restore != 0 {
			f.Restores = append(f.Restores, s.Restore)
		}
	}
	return f
}

// assumingWrites gives each step without an origin the most impact that it can have had.
func assumingWrites(steps cellops.Steps) cellops.Steps {
	if !slices.ContainsFunc(steps, isUnknown) {
		return steps
	}
	steps = slices.Clone(steps)
	for i, s := range steps {
		switch {
		case !isUnknown(s):
		case s.Exists:
			steps[i].Impact = cellops.DataChanged
		case s.Existed:
			steps[i].Impact = cellops.Replaced
		}
	}
	return steps
}

func isUnknown(s cellops.Step) bool { return s.Maker == cellops.ByUnknown }

func (t tree) decide(q cellops.Question) cellops.Decision {
	switch {
	case q.Undo != 0:
		return t.undoRestore(q)
	case q.BeforeRelease != 0:
		return t.withDoubts(t.withLegs(t.overUnsure(t.undoReleases(q), q), q), q)
	}
	t = t.throughIdleRestores()
	d := t.undoSince(q)
	d.OriginUnknown = d.Verdict == cellops.Take && t.first(t.lineage, isUnknown) != none
	return d
}

// Shown returns the point at which to read a cell as it was before a release. If the release harmed the cell, that is
// where a restore goes back to. Otherwise it is before that release, or a later one, first changed the cell's data.
// It fails with cellops.ErrLostInRepair if the history does not say when that was.
func Shown(steps cellops.Steps, q cellops.Question) (cellops.Point, error) {
	q.IncludeDeleted = true
	switch d := Decide(steps, q); {
	case mayHaveLostHarm(steps, q, d):
		return q.Point, cellops.ErrLostInRepair
	case d.Verdict == cellops.Take:
		return cellops.Point{Position: d.To}, nil
	}
	shown := q.Point
	for _, s := range assumingWrites(steps) {
		s.Impact = ownImpact(s, q)
		switch {
		case !changesData(s):
		case isReleases(s):
			return cellops.Point{Position: s.Before()}, nil
		default:
			shown = cellops.Point{Position: s.After()}
		}
	}
	return shown, nil
}

// undoReleases goes back to before the first change that the releases made, of those that the cell still has.
func (t tree) undoReleases(q cellops.Question) cellops.Decision {
	harms := func(s cellops.Step) bool { return isHarm(s, q) }
	migrates := func(s cellops.Step) bool { return onlyMigrates(s, q) }
	later := func(s cellops.Step) bool { return isOthersWrite(s, q) }
	doubted := func(s cellops.Step) bool { return harms(s) && isUnknown(s) }
	ends := func(s cellops.Step) bool { return endsCell(s, q) }
	current := t.after(t.last(t.lineage, ends))

	first := t.first(current, harms)
	if migration := t.first(current, migrates); migration != none && (first == none || migration < first) {
		if q.IncludeMigrated {
			first = migration
		} else if first == none && t.first(t.lineage, harms) == none && t.undoneBy(harms) == none {
			return t.goBack(cellops.MigratedOnly, migration, later)
		}
	}
	if first != none {
		d := t.goBack(cellops.Take, first, later)
		d.OriginUnknown = t.first(current, doubted) != none
		return d
	}
	if t.first(t.lineage, harms) != none {
		imported := t.last(t.lineage, func(s cellops.Step) bool { return ends(s) && !isDeletion(s) })
		if first = t.first(t.after(imported), harms); first == none {
			return cellops.Decision{Verdict: cellops.Imported}
		}
		d := t.goBack(unlessDeleted(q), first, later)
		d.OriginUnknown = d.Verdict == cellops.Take && t.first(t.lineage, doubted) != none
		return d
	}
	if restore := t.undoneBy(func(s cellops.Step) bool { return harms(s) || migrates(s) }); restore != none {
		return t.alreadyUndone(restore)
	}
	return cellops.Decision{Verdict: cellops.Untouched}
}

// undoSince goes back to a time, whoever has written since.
func (t tree) undoSince(q cellops.Question) cellops.Decision {
	inTime := func(s cellops.Step) bool { return differs(s) && isBefore(s, q) }
	// If the first difference is a restore to one of these steps, then that restore made the cell as it was at the time.
	if first := t.first(t.lineage, func(s cellops.Step) bool { return differs(s) || s.Maker == cellops.ByRestore }); first != none {
		if _, known := t.target(first); known && t.first(t.after(first), inTime) == none {
			return t.alreadyUndone(first)
		}
	}
	switch {
	case t.first(t.lineage, inTime) != none:
		return t.goBackPast(none, 0, q)
	case t.first(t.lineage, func(s cellops.Step) bool { return s.Impact == cellops.SchemaAdded && isBefore(s, q) }) == none:
		return cellops.Decision{Verdict: cellops.Untouched}
	case q.IncludeMigrated:
		return t.goBackPast(none, 0, q)
	}
	return t.goBack(cellops.MigratedOnly, 0, isWrite)
}

// undoRestore goes back to the state that a restore found.
func (t tree) undoRestore(q cellops.Question) cellops.Decision {
	isIt := func(s cellops.Step) bool { return s.Restore == q.Undo }
	if restore := t.first(t.lineage, isIt); restore != none {
		return t.goBackPast(restore, restore, q)
	}
	later := t.undoneBy(isIt)
	if later == none {
		return cellops.Decision{Verdict: cellops.Untouched}
	}
	if restore, known := t.target(later); known && isIt(t.steps[restore]) && t.first(t.after(later), differs) != none {
		return t.goBackPast(later, restore, q)
	}
	return t.alreadyUndone(later)
}

// goBackPast goes back to before a step, over all of the lineage that follows another.
// It leaves a cell that has been deleted there, or imported since the restore was first run.
func (t tree) goBackPast(kept, to int, q cellops.Question) cellops.Decision {
	importedLate := func(s cellops.Step) bool {
		return s.Maker == cellops.ByOperator && s.Impact == cellops.Replaced && s.Exists && !isBefore(s, q)
	}
	switch undone := t.after(kept); {
	case t.first(undone, importedLate) != none:
		return cellops.Decision{Verdict: cellops.Imported}
	case t.first(undone, isDeletion) != none:
		return t.goBack(unlessDeleted(q), to, isWrite)
	}
	return t.goBack(cellops.Take, to, isWrite)
}

func unlessDeleted(q cellops.Question) cellops.Verdict {
	if q.IncludeDeleted {
		return cellops.Take
	}
	return cellops.StaysDeleted
}

// goBack describes going back to just before a step. isLater picks the writes whose loss is worth a warning.
func (t tree) goBack(verdict cellops.Verdict, step int, isLater func(cellops.Step) bool) cellops.Decision {
	target, newest := t.steps[step], t.steps[len(t.steps)-1]
	return cellops.Decision{
		Verdict: verdict, From: newest.After(), To: target.Before(),
		LosesLater: t.first(t.after(step-1), isLater) != none,
		Deletes:    !target.Existed, Revives: target.Existed && !newest.Exists,
	}
}

func (t tree) alreadyUndone(restore int) cellops.Decision {
	return cellops.Decision{Verdict: cellops.AlreadyUndone, UndoneBy: t.steps[restore].Restore}
}

// changesData reports whether the app can tell that a step was made. To delete a cell that does not exist changes nothing.
func changesData(s cellops.Step) bool {
	return s.Impact >= cellops.DataChanged && (s.Existed || s.Exists)
}

// differs also counts a letter that was had or delivered. Or else the cell would not agree with the others that go back with it.
func differs(s cellops.Step) bool { return changesData(s) || s.MovedMail }

// isReleases reports whether a step may be the work of its release's program.
func isReleases(s cellops.Step) bool {
	return s.Maker == cellops.ByApp || s.Maker == cellops.ByMigration || s.Maker == cellops.ByUnknown
}

// isWrite reports whether somebody would miss a step. A migration is not missed, since it runs again.
func isWrite(s cellops.Step) bool {
	return s.Impact >= cellops.DataChanged && (s.Maker == cellops.ByApp || s.Maker == cellops.ByOperator || s.Maker == cellops.ByUnknown)
}

// isOthersWrite reports whether a step is a write that the releases in question have not made.
func isOthersWrite(s cellops.Step, q cellops.Question) bool { return isWrite(s) && !isOfReleases(s, q) }

// isDeletion reports whether the app or an operator asked for the cell to be deleted.
func isDeletion(s cellops.Step) bool {
	return isWrite(s) && s.Impact == cellops.Replaced && (!s.Exists || s.Maker == cellops.ByApp)
}

// isOfReleases reports whether one of the releases in question made a step.
func isOfReleases(s cellops.Step, q cellops.Question) bool {
	return isReleases(s) && q.BeforeRelease <= s.Release && s.Release <= max(q.Through, q.BeforeRelease)
}

// endsCell reports whether a step is an import, or a deletion that is not the releases' own. It has left nothing of what came before it.
func endsCell(s cellops.Step, q cellops.Question) bool {
	return s.Impact == cellops.Replaced && isWrite(s) && !isOfReleases(s, q)
}

func isBefore(s cellops.Step, q cellops.Question) bool {
	return q.Until.IsZero() || s.At < q.Until.Unix()
}

func isInScope(s cellops.Step, q cellops.Question) bool { return isOfReleases(s, q) && isBefore(s, q) }

// isHarm reports whether a step is one of those that a restore to before a release is for.
func isHarm(s cellops.Step, q cellops.Question) bool {
	if lateImpact(s, q) == cellops.DataChanged || isIncluded(s, q) {
		return true
	}
	s.Impact = ownImpact(s, q)
	return isInScope(s, q) && changesData(s)
}

// onlyMigrates reports whether a step is the releases', and only added to the schema.
func onlyMigrates(s cellops.Step, q cellops.Question) bool {
	return isInScope(s, q) && ownImpact(s, q) == cellops.SchemaAdded || lateImpact(s, q) == cellops.SchemaAdded
}

// NeedsLongTails reports whether a step cannot be judged by what its commit carries: see cellops.Origin.
func NeedsLongTails(s cellops.Step, q cellops.Question) bool {
	has, _ := s.Schema.Migrations()
	isFar := func(r migration.Repair) bool { return has-r.Migration >= cellops.OldLongestTail }
	return s.LongTails && q.BeforeRelease != 0 && (has-q.EarlierMigrations > cellops.OldLongestTail || slices.ContainsFunc(q.Repairs, isFar))
}

// ownImpact is a step's, without that of the migrations which the app had before the releases in question.
func ownImpact(s cellops.Step, q cellops.Question) cellops.Impact {
	has, known := s.Schema.Migrations()
	if s.Maker != cellops.ByMigration || !known {
		return s.Impact
	}
	own := tailImpact(s, has-q.EarlierMigrations)
	for _, r := range q.Repairs {
		if ran(s, r) {
			own = max(own, headImpact(s, has-r.Migration+1))
		}
	}
	return own
}

// headImpact is that of the first of so many of a step's last migrations. If the step does not record it, and
// a later one hides it, the cell is only listed, since taking it could lose writes for nothing.
func headImpact(s cellops.Step, length int) cellops.Impact {
	switch {
	case s.ChangingHeads.Has(length):
		return cellops.DataChanged
	case tailImpact(s, length-1) != cellops.DataChanged:
		return tailImpact(s, length)
	}
	return cellops.SchemaAdded
}

// tailImpact is that of so many of a step's last migrations, or of all if it has no more.
func tailImpact(s cellops.Step, length int) cellops.Impact {
	switch {
	case length <= 0:
		return cellops.NoImpact
	case !s.OtherTails.Has(length):
		return s.Impact
	case s.Impact == cellops.SchemaAdded:
		return cellops.DataChanged
	}
	return cellops.SchemaAdded
}
