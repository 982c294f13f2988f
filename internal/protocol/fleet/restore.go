package fleet

import (
	"fmt"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// RestoreRequest is what an operator asks a restore to do.
type RestoreRequest struct {
	// Scope is zero with Undo, which is the ID of an earlier restore.
	Scope cellops.Scope `json:"scope"`
	Undo  int           `json:"undo,omitempty"`
	// Ago is set if the time was given as a distance from the present.
	Ago time.Duration `json:"ago,omitempty"`
	// Cell is set for `cell restore`, and Selection is the digest of the names and the statement that limit a fleet's restore.
	Cell      *cellops.CellID `json:"cell,omitempty"`
	Selection string          `json:"selection,omitempty"`

	SkipLaterWrites bool `json:"skipLaterWrites,omitempty"`
	IncludeMigrated bool `json:"includeMigrated,omitempty"`
	IncludeDeleted  bool `json:"includeDeleted,omitempty"`
	// IncludeUnknown lets a restore to before a release take the cells whose commits under that release have no origin.
	IncludeUnknown bool `json:"includeUnknown,omitempty"`
	// Again takes the request for a new one, even if it repeats an earlier one.
	Again bool `json:"again,omitempty"`
	// Resume is the ID of an earlier restore of the same writes. The cells that such restores have taken are then left as they are.
	Resume int `json:"resume,omitempty"`
	// Unopened is as in cellops.Question. Only the leader sets it, for a rollback's count.
	Unopened bool `json:"-"`
}

// sameCells reports whether two requests are limited to the same cells.
func (q RestoreRequest) sameCells(other RestoreRequest) bool {
	if q.Cell != nil && other.Cell != nil {
		return *q.Cell == *other.Cell
	}
	return q.Cell == other.Cell && q.Selection == other.Selection
}

// sameWrites reports whether two requests undo the same writes.
func (q RestoreRequest) sameWrites(other RestoreRequest) bool {
	a, b := q.Scope, other.Scope
	return q.Undo == other.Undo && a.At.Equal(b.At) && a.BeforeRelease == b.BeforeRelease && a.Through == b.Through
}

// same reports whether two requests would make the same plan.
func (q RestoreRequest) same(other RestoreRequest) bool {
	return q.sameWrites(other) && q.sameCells(other) &&
		q.SkipLaterWrites == other.SkipLaterWrites && q.IncludeMigrated == other.IncludeMigrated &&
		q.IncludeDeleted == other.IncludeDeleted && q.IncludeUnknown == other.IncludeUnknown
}

// Whither says where a restore takes cells, as in "restored to ...".
func (q RestoreRequest) Whither() string {
	if q.Undo != 0 {
		return fmt.Sprint("to before restore ", q.Undo)
	}
	return "to " + q.Scope.String()
}

// RestorePhase says how far a restore has come. The phases follow each other in the order of these constants, and some may be left out.
type RestorePhase string

const (
	// RestoreWaiting lasts until no cell is on a release before the restore's floor, and no other restore is ahead of it.
	RestoreWaiting RestorePhase = "waiting"
	// RestoreHolding stops all timers and mail. Only a fleet's restore to a time has it, since mail would add cells to its plan.
	RestoreHolding RestorePhase = "holding"
	// RestorePlanning finds the cells, and saves the plan.
	RestorePlanning RestorePhase = "planning"
	// RestoreRestoring takes the plan's cells back, while their timers and mail wait.
	RestoreRestoring RestorePhase = "restoring"
	// RestoreSettling has every node refuse further orders, and then delivers again what the restored cells have not had.
	RestoreSettling RestorePhase = "settling"
	// RestoreReleasing lets timers and mail go on.
	RestoreReleasing RestorePhase = "releasing"
	// RestoreDone is the end, also of a restore that was cancelled or has failed.
	RestoreDone RestorePhase = "done"
)

// SavedList names a list that is too long for the record of restores, and is stored beside it in parts.
type SavedList struct {
	Tag   string `json:"tag"`
	Parts int    `json:"parts"`
}

// Restore is one restore of some of a fleet's cells to their past.
type Restore struct {
	// Number is its ID. It is zero if there has been none.
	Number int `json:"number"`
	RestoreRequest
	// Key is the digest of the text under which it takes effect once.
	Key   string       `json:"key,omitempty"`
	Phase RestorePhase `json:"phase,omitempty"`
	// Floor is the release that every cell must be on first. An earlier one would write again.
	Floor int `json:"floor,omitempty"`
	// HeldFloor is a later one, which held groups lacked when the restore was ordered. It only waits for that.
	HeldFloor int `json:"heldFloor,omitempty"`
	// Incumbent is the latest release that had reached every cell when it was asked for.
	Incumbent int `json:"incumbent,omitempty"`
	// Reach counts its plan. Until that is saved, it is what the operator was shown.
	Reach cellops.Reach `json:"reach"`
	// Surveyed is the second in which it began to look for its cells.
	Surveyed time.Time `json:"surveyed,omitzero"`
	// No cell is restored before Began, which is a whole second.
	Began time.Time `json:"began"`
	Ended time.Time `json:"ended,omitzero"`
	// Cancelled says that an operator ended it.
	Cancelled bool `json:"cancelled,omitempty"`
	// While it is restoring, Tally covers the cells whose hashes are below Next.
	Next keyspace.Hash `json:"next,omitempty"`
	cellops.Tally
	// BrokenLetters counts those of which only the sending or only the arrival was undone.
	BrokenLetters int `json:"brokenLetters,omitempty"`

	// These lists have digests of cells' names, and no names.
	Selected SavedList `json:"selected,omitzero"`
	Plan     SavedList `json:"plan,omitzero"`
	Letters  SavedList `json:"letterList,omitzero"`
}

// Running reports whether the restore has yet to end.
func (r Restore) Running() bool { return r.Number != 0 && r.Ended.IsZero() }

// Planned reports whether its plan is saved. Without one, it has changed nothing.
func (r Restore) Planned() bool { return r.Plan != SavedList{} }

// Complete reports whether it has ended, and did all that it was asked to.
func (r Restore) Complete() bool { return !r.Running() && !r.Cancelled && r.Failure == "" }

// StopsTime reports whether it takes every cell that was written since a time.
func (r Restore) StopsTime() bool { return r.Cell == nil && !r.Scope.At.IsZero() }

// Holds reports whether timers and mail wait for it.
func (r Restore) Holds() bool {
	switch r.Phase {
	case RestoreHolding, RestoreRestoring, RestoreSettling:
		return true
	case RestorePlanning:
		return r.StopsTime()
	}
	return false
}

// hasTurn reports whether it may change cells, now or once its plan is made.
func (r Restore) hasTurn() bool { return r.Holds() || r.Phase == RestorePlanning }

// Cancel stops the restore from taking more cells. It still settles the mail of those that it has reached, unless force is set.
func (r Restore) Cancel(force bool) Restore {
	switch r.Phase {
	case RestoreWaiting, RestoreHolding, RestorePlanning:
		r.Phase, r.Cancelled = RestoreReleasing, true
	case RestoreRestoring, RestoreSettling:
		r.Phase, r.Cancelled = RestoreSettling, true
		if force {
			r.Phase, r.Failure = RestoreReleasing, "its mail is not settled, and it may have restored more cells than it has counted"
		}
	}
	return r
}

// Awaited returns the release that every cell must be on before the restore begins, or zero.
func (r Restore) Awaited() int { return max(r.Floor, r.HeldFloor) }

// RestoreStatus is a restore as its controller sees it. Its Tally may be ahead of the record's.
type RestoreStatus struct {
	// ID is the same as Number.
	ID int `json:"id"`
	Restore
	// Share is how much of the key space it has been through, from 0 to 1.
	Share float64 `json:"share"`
	// Reason says what holds it up, if anything does.
	Reason string `json:"reason,omitempty"`
}

// Status describes a restore from the record alone.
func (r Restore) Status() RestoreStatus {
	s := RestoreStatus{ID: r.Number, Restore: r, Share: float64(r.Next) / (1 << 64)}
	passed := r.Phase == RestoreSettling || r.Phase == RestoreReleasing || !r.Running()
	if passed && !r.Cancelled {
		s.Share = 1
	}
	return s
}

func (r RestoreStatus) String() string {
	line := fmt.Sprintf("restore %d %s: ", r.Number, r.Whither())
	switch {
	case r.Cancelled && r.Running():
		line += "being cancelled"
	case r.Cancelled:
		line += fmt.Sprintf("cancelled after %d of %d cells", r.Restored, r.Reach.Cells)
	case r.Running():
		line += fmt.Sprintf("%s, %d of %d cells, %d%%", r.Phase, r.Restored, r.Reach.Cells, int(100*r.Share))
	default:
		line += fmt.Sprintf("%d cells restored", r.Restored)
	}
	if r.LeftAlone > 0 {
		line += fmt.Sprintf(", %d left alone", r.LeftAlone)
	}
	if r.Failed > 0 {
		line += fmt.Sprintf(", %d failed", r.Failed)
	}
	if r.Skipped > 0 {
		line += fmt.Sprintf(", %d ranges skipped", r.Skipped)
	}
	if r.BrokenLetters > 0 {
		line += fmt.Sprintf(", %d letters broken", r.BrokenLetters)
	}
	if r.Failure != "" {
		line += " (" + r.Failure + ")"
	}
	if r.Reason != "" {
		line += "; " + r.Reason
	}
	return line
}

// CheckPoint refuses a point that the fleet cannot have in its history. Its nodes may know of more.
func (f Fleet) CheckPoint(p cellops.Point, now time.Time) error {
	if err := p.Check(f.Newest().Number, now); err != nil {
		return invalid("%v", err)
	}
	switch since := f.HistorySince(now); {
	case f.Spec.History == 0:
		return invalid("%v: %s keeps none", cellops.ErrOutsideHistory, f.Name)
	case !p.At.IsZero() && p.At.Before(since):
		return invalid("%v: it begins at %s, and does not reach %s", cellops.ErrOutsideHistory, cellops.Point{At: since}, p)
	}
	return nil
}

// HistorySince returns the first second that the fleet's history can have.
func (f Fleet) HistorySince(now time.Time) time.Time {
	return time.Unix(max(now.Add(-f.Spec.History).Unix(), f.Created.Unix()), 0).UTC()
}

// Undone returns the releases that a rollback took the place of: all since its program and settings last had every cell, under
// whatever number. Their secrets count only if they were judged bad, or if the rollback takes them back.
func (f Fleet) Undone(rollback Release) (first, last int) {
	target, _ := f.Release(rollback.RollbackTo)
	secretsStay := !target.Config.sameSecrets(rollback.Config)
	sound := func(number int) bool {
		r, _ := f.Release(number)
		return r.sameCode(rollback) && f.Verdict(r) == "" && (secretsStay || r.Config.sameSecrets(rollback.Config))
	}
	for first = rollback.Number; first-1 > rollback.RollbackTo; first-- {
		if earlier, _ := f.Release(first - 1); earlier.RollbackTo == rollback.RollbackTo || sound(first-1) && f.Progress.Reached(first-1) {
			break
		}
	}
	// One that never had every cell is undone only along with another that served beside it.
	for first < rollback.Number && sound(first) {
		first++
	}
	return first, rollback.Number - 1
}

// RestoreScope checks what an operator has asked for. Unless Through is set, a restore to before a release undoes
// its writes, and those of the later releases that the first rollback past it took the place of. Either way it covers the catch-ups of the last.
func (f Fleet) RestoreScope(asked cellops.Scope, now time.Time) (cellops.Scope, error) {
	s := cellops.Scope{Point: cellops.Point{At: asked.At.Truncate(time.Second).UTC(), BeforeRelease: asked.BeforeRelease}, Through: asked.Through}
	if err := f.CheckPoint(s.Point, now); err != nil {
		return s, err
	}
	switch {
	case s.Through != 0 && (s.BeforeRelease == 0 || s.Through < s.BeforeRelease || s.Through > f.Newest().Number):
		return s, invalid("--through-release needs --before-release, and a release from that one to the newest, which is %d", f.Newest().Number)
	case s.BeforeRelease == 0:
		return s, nil
	case s.Through != 0:
		s.Through = f.lastCatchUpOf(s.Through)
		return s, nil
	}
	if _, kept := f.Release(s.BeforeRelease); !kept {
		return s, invalid("%s no longer knows which releases were rolled back together with release %d: "+
			"give a restore the last release to undo with --through-release, or use --at", f.Name, s.BeforeRelease)
	}
	s.Through = f.lastCatchUpOf(s.BeforeRelease)
	for _, r := range f.Releases {
		if first, last := f.Undone(r); r.RollbackTo != 0 && first <= s.BeforeRelease && s.BeforeRelease <= last {
			s.Through = max(s.Through, last)
			break
		}
	}
	return s, nil
}

// lastCatchUpOf returns the last release that only repeats one, or that one itself. Sluice makes those unasked, and they reach every cell.
func (f Fleet) lastCatchUpOf(release int) int {
	for {
		if next, _ := f.Release(release + 1); !next.EndsHold {
			return release
		}
		release++
	}
}

// LastWithProgramOf returns the last of the releases that directly follow a scope's and keep the program which that has brought, or zero.
// Only an operator knows whether their settings were the fix.
func (f Fleet) LastWithProgramOf(s cellops.Scope) (last int) {
	earlier, _ := f.Release(s.BeforeRelease - 1)
	covered, known := f.Release(s.Through)
	for number := s.Through + 1; known && covered.Digest != earlier.Digest; number++ {
		if next, _ := f.Release(number); next.Digest != covered.Digest || next.RollbackTo != 0 {
			break
		}
		last = number
	}
	return last
}

// RestoreFloor returns the release that every cell must be on before a fleet is restored, or zero if none has been asked to replace what did the harm.
func (f Fleet) RestoreFloor(s cellops.Scope) int {
	switch newest := f.Newest(); {
	case f.MayBeWithdrawing(s):
		return newest.Number
	case s.Through != 0 && newest.Number > s.Through:
		return max(s.Through, f.lastToHaveWithdrawn(s)) + 1
	case s.Through == 0 && newest.RollbackTo != 0 && !f.Progress.Reached(newest.Number):
		return newest.Number
	}
	return 0
}
