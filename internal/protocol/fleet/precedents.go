package fleet

import (
	"slices"

	"sluice.dev/sluice/internal/base/build"
)

// Precedents are the earlier restores that bear on a request.
type Precedents struct {
	// Finished says that one was asked to do the very same, and has left nothing to do.
	Finished bool
	// Runs has the IDs of those that stand, and have undone the same writes in any cells. It is empty with Again.
	Runs []int

	// complete is the latest of the Runs that was asked to do the very same and did so, or zero. Work may have come up since.
	complete int
	request  RestoreRequest
	all      Restores
}

// Precedents returns those of a request that has been resolved.
func (all Restores) Precedents(f Fleet, q RestoreRequest) Precedents {
	p := Precedents{request: q, all: all}
	_, p.Finished = all.repeated(f, q)
	for _, r := range all.List {
		if !q.Again && r.Planned() && r.sameWrites(q) && all.stands(r) {
			p.Runs = append(p.Runs, r.Number)
			if r.same(q) && r.Complete() {
				p.complete = r.Number
			}
		}
	}
	return p
}

// RunAmong is given the restores that a cell would go back over. It returns the latest that is one of the Runs, or may be since it is forgotten, or zero.
func (p Precedents) RunAmong(restores []int) int {
	for _, id := range slices.Backward(restores) {
		if _, remembered := p.all.Get(id); !p.request.Again && (!remembered || slices.Contains(p.Runs, id)) {
			return id
		}
	}
	if len(restores) > 0 { // One of them may have brought back writes that the complete run did not find.
		return p.complete
	}
	return 0
}

// AreMeant reports whether the operator is known to want the cells of an earlier run left as they are.
func (p Precedents) AreMeant() bool { return p.Finished || p.request.Resume != 0 }

// ContestedBy refuses a request whose cells an earlier run has taken, and which says neither Resume nor Again.
func (q RestoreRequest) ContestedBy(run int) error {
	if q.Cell != nil {
		return conflict("restore %d has already dealt with this cell, and it has changed since; nothing was changed. To undo that too, add --again", run)
	}
	return conflict("restore %d has already dealt with some of these cells, and they have changed since; nothing was changed. "+
		"To leave those and take the rest, add --resume %[1]d. To take them too, add --again", run)
}

// CheckNodes refuses a request that may go back over an earlier restore, if the fleet's nodes cannot tell which restores a cell has had.
func (p Precedents) CheckNodes(f Fleet) error {
	if same, found := p.all.Same(p.request); f.Progress.IsUpgraded() || p.Finished || found && same.Running() && same.Planned() { // It would only join that.
		return nil
	}
	if earlier, found := p.all.latest(func(r Restore) bool { return p.mayGoBackOver(f, r) }); found {
		return conflict("to go back over restore %d, or on from it, %s must be on a program that was built with Sluice %s; nothing was changed", earlier.Number, f.Name, build.Version)
	}
	return nil
}

// mayGoBackOver leaves out the restore that the request undoes.
func (p Precedents) mayGoBackOver(f Fleet, r Restore) bool {
	q, since := p.request, p.request.Scope.At
	if release, found := f.Release(q.Scope.BeforeRelease); found {
		since = release.Created
	} else if undone, found := p.all.Get(q.Undo); found {
		since = undone.Began
	}
	otherCell := r.Cell != nil && q.Cell != nil && !r.sameCells(q)
	return r.Planned() && r.Number != q.Undo && !otherCell && (r.Running() || !r.Ended.Before(since))
}

// IsUpgraded reports whether no cell is on a program of the previous version.
func (p Progress) IsUpgraded() bool {
	incumbent := p.LastCompleted()
	return p.Upgraded != 0 && (incumbent == 0 || incumbent >= p.Upgraded)
}

// checkResume refuses a request that has been resolved, unless the restore that it resumes has undone the same writes, or is forgotten.
func (all Restores) checkResume(q RestoreRequest) error {
	switch r, remembered := all.Get(q.Resume); {
	case q.Resume == 0:
	case q.Again:
		return invalid("--resume does not go with --again")
	case q.Resume < 0 || q.Resume > all.Last:
		return invalid("there has been no restore %d", q.Resume)
	case remembered && !r.sameWrites(q):
		return invalid("restore %d went %s, so this cannot resume it", r.Number, r.Whither())
	case remembered && all.lastUndo(r) != 0:
		return conflict("restore %d has undone restore %d, so there is nothing to resume", all.lastUndo(r), r.Number)
	}
	return nil
}
