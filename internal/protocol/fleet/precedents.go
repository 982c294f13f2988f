package fleet

import (
	"slices"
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
