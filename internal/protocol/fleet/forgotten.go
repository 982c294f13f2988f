package fleet

import "time"

// Forgotten bounds the restores that later ones have pushed out of the record while the history still reaches them.
// Each field has the greatest value that any of them had.
type Forgotten struct {
	At            time.Time     `json:"at,omitzero"`
	Ago           time.Duration `json:"ago,omitempty"`
	BeforeRelease int           `json:"beforeRelease,omitempty"`
	Undo          int           `json:"undo,omitempty"`
	Ended         time.Time     `json:"ended,omitzero"`
}

func (f Forgotten) with(r Restore) Forgotten {
	if r.Scope.At.After(f.At) {
		f.At = r.Scope.At
	}
	if r.Ended.After(f.Ended) {
		f.Ended = r.Ended
	}
	f.Ago, f.BeforeRelease, f.Undo = max(f.Ago, r.Ago), max(f.BeforeRelease, r.Scope.BeforeRelease), max(f.Undo, r.Undo)
	return f
}

// mayHave reports whether one of them may have been asked the same as a request.
func (f Forgotten) mayHave(q RestoreRequest) bool {
	switch {
	case q.Undo != 0:
		return q.Undo <= f.Undo
	case q.Scope.BeforeRelease != 0:
		return q.Scope.BeforeRelease <= f.BeforeRelease
	}
	return !q.Scope.At.After(f.At) || q.Ago != 0 && q.Ago <= f.Ago
}

// forgottenLike returns the bounds of the restores that are of a request's kind. Single cells have none: their histories show what has been done.
func (all *Restores) forgottenLike(q RestoreRequest) *Forgotten {
	switch {
	case q.Cell != nil:
		return nil
	case q.Selection != "":
		return &all.ForgottenNamed
	}
	return &all.ForgottenWhole
}

// checkForgotten refuses a request that cannot be told from the repeat of a forgotten restore, which would undo good writes.
func (all Restores) checkForgotten(f Fleet, q RestoreRequest) error {
	if forgotten := all.forgottenLike(q); q.Again || forgotten == nil || !forgotten.mayHave(q) {
		return nil
	}
	return conflict("%s remembers only %d restores, and this may repeat an earlier one; nothing was changed. If it is a new one, add --again", f.Name, MaxRestores)
}
