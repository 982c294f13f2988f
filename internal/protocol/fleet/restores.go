package fleet

import (
	"cmp"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/migration"
)

const (
	// MaxRestores is how many of a fleet's restores are remembered. Those of single cells are forgotten first, and then those of named cells.
	MaxRestores = 500
	// MaxRunningRestores bounds the restores of single cells that are under way or wait for their turn. Beside them, there may be one of the fleet.
	MaxRunningRestores = 200
	// restoreKeyLifetime is how long after its end a key stands for a restore that failed before it had a plan.
	// That of any other lasts while it is remembered.
	restoreKeyLifetime = 10 * time.Minute
)

// Restores is the record of a fleet's restores. It is stored apart from the fleet's own.
type Restores struct {
	// Last is the highest ID that has been given.
	Last int `json:"last"`
	// FleetPlans and CellPlans count the restores that have saved a plan, whether or not they are still remembered.
	FleetPlans int `json:"fleetPlans,omitempty"`
	CellPlans  int `json:"cellPlans,omitempty"`
	// List is in order of ID.
	List []Restore `json:"list"`
	// Spent has the keys of the latest requests that began no restore, the oldest first.
	Spent []SpentKey `json:"spent,omitempty"`
	// These are for restores of the whole fleet, and of named cells.
	ForgottenWhole Forgotten `json:"forgottenWhole,omitzero"`
	ForgottenNamed Forgotten `json:"forgottenNamed,omitzero"`
}

// SpentKey is that of a request which has joined a restore, or else has found nothing to do. A repeat must not begin one.
type SpentKey struct {
	Key    string    `json:"key"`
	Joined int       `json:"joined,omitempty"`
	At     time.Time `json:"at"`
	// Single says that the request was about one cell.
	Single bool `json:"single,omitempty"`
}

// IsIdle reports whether a key was spent on nothing.
func (all Restores) IsIdle(key string) bool { return all.spentOn(key, 0) }

func (all Restores) spentOn(key string, id int) bool {
	return slices.ContainsFunc(all.Spent, func(k SpentKey) bool { return k.Key == key && k.Joined == id })
}

// Spend returns the record with one more such key. It keeps MaxRestores of single cells, and as many others.
func (all Restores) Spend(k SpentKey) Restores {
	all.Spent = append(slices.Clone(all.Spent), k)
	alike := 0
	for i, other := range slices.Backward(all.Spent) {
		if other.Single != k.Single {
			continue
		}
		if alike++; alike > MaxRestores {
			all.Spent = slices.Delete(all.Spent, i, i+1)
			break
		}
	}
	return all
}

// Get looks a restore up by its ID.
func (all Restores) Get(id int) (Restore, bool) {
	return all.latest(func(r Restore) bool { return r.Number == id })
}

// Known is Get for an ID that an operator gave.
func (all Restores) Known(f Fleet, id int) (Restore, error) {
	r, found := all.Get(id)
	if !found {
		return r, invalid("%s has no restore %d, or no longer remembers it: `sluice fleet restores %s` lists them", f.Name, id, f.Name)
	}
	return r, nil
}

// OfFleet returns the latest restore that is not of a single cell, or the zero Restore.
func (all Restores) OfFleet() Restore {
	r, _ := all.latest(func(r Restore) bool { return r.Cell == nil })
	return r
}

// WithKey returns the restore that was begun or joined under a key, if that is still good.
func (all Restores) WithKey(key string, now time.Time) (Restore, bool) {
	return all.latest(func(r Restore) bool {
		neverBegan := !r.Planned() && !r.Cancelled && r.Failure != "" && !r.Running()
		return (r.Key == key || all.spentOn(key, r.Number)) && (!neverBegan || now.Sub(r.Ended) <= restoreKeyLifetime)
	})
}

func (all Restores) latest(match func(Restore) bool) (Restore, bool) {
	for _, r := range slices.Backward(all.List) {
		if match(r) {
			return r, true
		}
	}
	return Restore{}, false
}

// With returns the record with r in the place of the restore that has its ID.
func (all Restores) With(r Restore) Restores {
	all.List = slices.Clone(all.List)
	i := slices.IndexFunc(all.List, func(other Restore) bool { return other.Number == r.Number })
	if i < 0 {
		return all
	}
	switch {
	case all.List[i].Planned() || !r.Planned():
	case r.Cell == nil:
		all.FleetPlans++
	default:
		all.CellPlans++
	}
	all.List[i] = r
	return all
}

// stands reports whether a restore is under way or has taken effect, and no later one has undone all of it.
func (all Restores) stands(r Restore) bool {
	return (r.Running() || r.Planned()) && all.lastUndo(r) == 0
}

// lastUndo returns the ID of the latest restore that stands and has undone all of another, or zero.
func (all Restores) lastUndo(r Restore) int {
	undo, _ := all.latest(func(later Restore) bool {
		whole := later.Selection == "" && !later.SkipLaterWrites
		return later.Undo == r.Number && later.Complete() && whole && all.stands(later)
	})
	return undo.Number
}

// Resolve checks a request, and fills in what it leaves open.
//
// A script that is run again must not reach further than it did at first. So, unless Again is set, "ten minutes ago" means what it meant
// to a restore which ran within those ten minutes, and a cell that an earlier restore of the same writes spared is spared again.
func (all Restores) Resolve(f Fleet, q RestoreRequest, now time.Time) (RestoreRequest, error) {
	switch {
	case f.Parent != "" && q.Cell == nil && q.Undo == 0:
		return q, invalid("a preview's cells are restored one at a time")
	case q.SkipLaterWrites && !q.Scope.At.IsZero():
		return q, invalid("--skip-later-writes does not go with --at, which undoes every later write")
	case q.Undo != 0:
		return all.resolveUndo(f, q, now)
	}
	earlier, repeated := all.latest(func(r Restore) bool {
		recent := r.Running() || r.Ended.After(q.Scope.At)
		meant := r.Number == q.Resume || q.Resume == 0 && r.sameCells(q) && recent
		return q.Ago != 0 && r.Ago == q.Ago && meant && all.stands(r)
	})
	if repeated && !q.Again {
		q.Scope.At = earlier.Scope.At
	}
	scope, err := f.RestoreScope(q.Scope, now)
	if err != nil {
		return q, err
	}
	q.Scope = scope
	earlier, repeated = all.latest(func(r Restore) bool { return r.sameWrites(q) && r.sameCells(q) && all.stands(r) })
	// Once a release has been replaced, the cells that it went on writing to after an earlier restore are meant too.
	if repeated && !q.Again && !f.hasReplaced(scope) {
		q.Scope.Until = earlier.Scope.Until
	}
	return q, all.checkResume(q)
}

func (all Restores) resolveUndo(f Fleet, q RestoreRequest, now time.Time) (RestoreRequest, error) {
	undone, err := all.Known(f, q.Undo)
	switch {
	case q.Scope != cellops.Scope{}:
		return q, invalid("--undo takes no time and no release")
	case err != nil:
		return q, err
	case undone.Running():
		return q, conflict("restore %d is under way: wait for it, or end it with --cancel", q.Undo)
	}
	if q.Selection == "" {
		q.Cell = undone.Cell
	}
	if undone.Began.Before(f.HistorySince(now)) {
		return q, invalid("%v: it no longer reaches restore %d", cellops.ErrOutsideHistory, q.Undo)
	}
	return q, all.checkResume(q)
}

// Question returns what nodes are asked for a request that has been resolved.
func (all Restores) Question(f Fleet, q RestoreRequest) cellops.Question {
	question := cellops.Question{
		Point: q.Scope.Point, Through: q.Scope.Through, Until: q.Scope.Until,
		Undo: q.Undo, IncludeMigrated: q.IncludeMigrated, IncludeDeleted: q.IncludeDeleted, IncludeUnknown: q.IncludeUnknown,
		Unopened: q.Unopened,
	}
	question.EarlierMigrations, question.Repairs = f.EarlierMigrations(q.Scope)
	question.Withdrawn = f.WithdrawnMigrations(q.Scope)
	if undone, found := all.Get(q.Undo); found {
		question.At = undone.Began
	}
	// An undo that goes on leaves the cells that have been imported since it first looked.
	if runs := all.Precedents(f, q).Runs; q.Undo != 0 && len(runs) > 0 {
		first, _ := all.Get(runs[0])
		question.Until = first.Surveyed
	}
	return question
}

// EarlierMigrations counts those that the app had before a scope's releases. It also returns what these have repaired of them.
func (f Fleet) EarlierMigrations(s cellops.Scope) (count int, _ []migration.Repair) {
	ledger := f.Progress.Migrations
	count = ledger.CountAt(s.BeforeRelease - 1)
	// A rollback lacks some that the fleet has had, and a later repair hides which release brought one.
	if before, found := f.Release(s.BeforeRelease - 1); found {
		count = min(f.MigrationsOf(before), len(ledger))
	}
	return count, ledger[:count].Repairs(s.BeforeRelease, max(s.Through, s.BeforeRelease))
}

// Resumed returns the restore whose cells a request that has been resolved is limited to, if it goes on with one that had the same selection.
// A statement would no longer find the cells that have gone back, and those may have to go back again with their senders.
func (all Restores) Resumed(q RestoreRequest) (Restore, bool) {
	r, found := all.latest(func(r Restore) bool {
		return r.sameWrites(q) && r.sameCells(q) && (r.Number == q.Resume || r.Planned() && all.stands(r))
	})
	goesOn := q.Resume != 0 || q.Scope.BeforeRelease == 0
	return r, found && !q.Again && (r.Number == q.Resume || goesOn && !r.Complete())
}

// Same returns the latest restore that stands, and was asked to do the same as a request that has been resolved.
func (all Restores) Same(q RestoreRequest) (Restore, bool) {
	return all.latest(func(r Restore) bool { return r.same(q) && !r.Cancelled && all.stands(r) })
}

// finished returns the latest complete restore that stands, and was asked to do the same as a request that has been resolved.
// A run does only what those before it have left, so the work is unfinished again once one of them has been undone, whatever its flags.
func (all Restores) finished(q RestoreRequest) (Restore, bool) {
	r, found := all.latest(func(r Restore) bool { return !q.Again && r.same(q) && r.Complete() && all.stands(r) })
	then := Restores{List: slices.DeleteFunc(slices.Clone(all.List), func(later Restore) bool { return later.Number >= r.Number })}
	for _, earlier := range then.List {
		if !earlier.sameWrites(q) || !earlier.sameCells(q) || !earlier.Planned() {
			continue
		}
		// A second undo can give back cells that the first has left.
		if undo := all.lastUndo(earlier); undo > r.Number || undo != 0 && then.stands(earlier) {
			return Restore{}, false
		}
	}
	return r, found
}

// repeated returns the finished restore that has left a request nothing to do, if there is one.
// One can have left something only if its releases could still write, or their migrations still run, and those have been replaced since.
func (all Restores) repeated(f Fleet, q RestoreRequest) (Restore, bool) {
	r, found := all.finished(q)
	return r, found && (r.Scope.Until.IsZero() || !f.hasReplaced(q.Scope)) && !f.hasWithdrawnSince(q.Scope, r)
}

// hasReplaced reports whether a scope is that of some releases, and a later one has been asked for.
func (f Fleet) hasReplaced(s cellops.Scope) bool {
	return s.Through != 0 && s.Through != f.Newest().Number
}

// Admit says whether a restore may begin for somebody to whom the fleet's latest was the one numbered after. If the
// same is under way, has just been asked for or has left nothing to do, it returns that one, which the caller joins.
func (all Restores) Admit(f Fleet, r Restore, after int) (joined Restore, joins bool, _ error) {
	same, found := all.Same(r.RestoreRequest)
	if found && (same.Running() || r.Cell == nil && same.Number > after) {
		return same, true, nil
	}
	// As a restore of its own, a repeat would still stand once the first had been undone.
	if finished, repeats := all.repeated(f, r.RestoreRequest); repeats {
		return finished, true, nil
	}
	if err := cmp.Or(all.checkDistance(r.RestoreRequest), all.checkForgotten(f, r.RestoreRequest)); err != nil {
		return joined, false, err
	}
	running := 0
	for _, other := range all.List {
		if other.Running() {
			running++
		}
	}
	switch last := all.OfFleet(); {
	case f.Loading != nil:
		return joined, false, f.BarredByLoad()
	case max(all.Last, f.Restore.Number) >= cellops.MaxRestoreID:
		return joined, false, conflict("%s has had %d restores, which is the most that a fleet can have", f.Name, cellops.MaxRestoreID)
	case r.Cell != nil && running >= MaxRunningRestores:
		return joined, false, conflict("%d restores of %s are under way: wait for them, or name many cells with `fleet restore --cells-from`", running, f.Name)
	case r.Cell != nil:
		return joined, false, nil
	case last.Running():
		return joined, false, conflict("restore %d of %s %s is under way: wait for it, or end it with --cancel", last.Number, f.Name, last.Whither())
	case last.Number > after:
		return joined, false, conflict("%s has just had a restore %s; nothing was changed", f.Name, last.Whither())
	}
	return joined, false, f.BarsRestore()
}

// checkDistance refuses a time such as "ten minutes ago" if the same words meant another time to a restore that stands.
// A late retry cannot be told from a new wish, and would undo good writes.
func (all Restores) checkDistance(q RestoreRequest) error {
	earlier, found := all.latest(func(r Restore) bool { return r.Ago == q.Ago && r.sameCells(q) && all.stands(r) })
	if q.Ago == 0 || q.Again || !found || earlier.Scope.At.Equal(q.Scope.At) {
		return nil
	}
	return conflict("restore %d was also given --at %v, which then meant %s; nothing was changed. To repeat it, give that time. To go back %v from now, add --again",
		earlier.Number, q.Ago, earlier.Scope.At.UTC().Format(time.RFC3339), q.Ago)
}

// Ahead returns the restore that one which is waiting must let go first, if there is any.
//
// Restores take turns from their hold until their mail is settled. Each decides what two cells owe each other from what it has itself done to
// them, so two at once could drop a letter that the other has queued. A fleet's restore that waits for a rollout has no place in the line yet.
func (all Restores) Ahead(id int) (Restore, bool) {
	if r, found := all.latest(func(r Restore) bool { return r.Number != id && r.hasTurn() }); found {
		return r, true
	}
	return all.latest(func(r Restore) bool { return r.Number < id && r.Phase == RestoreWaiting && r.Awaited() == 0 })
}

// RanAfter reports whether one restore took its cells after another. That of a fleet may have waited for a rollback, while later ones went ahead.
func (all Restores) RanAfter(id int, other Restore) bool {
	if r, found := all.Get(id); found && !r.Began.Equal(other.Began) {
		return r.Began.After(other.Began)
	}
	return id > other.Number
}

// NextID is the ID of the next restore. Cells remember the numbers that Sluice 0.2.0 gave too.
func (all Restores) NextID(f Fleet) int { return max(all.Last, f.Restore.Number) + 1 }

// Add returns the record with a restore that Admit has let in, and that has the next ID.
func (all Restores) Add(r Restore) Restores {
	all.Last, all.List = r.Number, append(slices.Clone(all.List), r)
	if len(all.List) <= MaxRestores {
		return all
	}
	oldest := slices.IndexFunc(all.List, func(old Restore) bool { return old.Cell != nil && !old.Running() })
	if oldest < 0 {
		oldest = slices.IndexFunc(all.List, func(old Restore) bool { return old.Selection != "" && !old.Running() })
	}
	if oldest < 0 {
		oldest = slices.IndexFunc(all.List, func(old Restore) bool { return !old.Running() })
	}
	old := all.List[oldest]
	if forgotten := all.forgottenLike(old.RestoreRequest); forgotten != nil && old.Planned() {
		*forgotten = forgotten.with(old)
	}
	all.List = slices.Delete(all.List, oldest, oldest+1)
	return all
}

// Expire returns the record without the restores that the fleet's history no longer reaches. Each stays long enough for a command to learn its outcome.
func (all Restores) Expire(f Fleet, now time.Time) Restores {
	old := func(t time.Time) bool { return now.Sub(t) > max(f.Spec.History, restoreKeyLifetime) }
	all.List = slices.DeleteFunc(slices.Clone(all.List), func(r Restore) bool { return !r.Running() && old(r.Ended) })
	all.Spent = slices.DeleteFunc(slices.Clone(all.Spent), func(k SpentKey) bool { return old(k.At) })
	for _, forgotten := range []*Forgotten{&all.ForgottenWhole, &all.ForgottenNamed} {
		if old(forgotten.Ended) {
			*forgotten = Forgotten{}
		}
	}
	return all
}

// Notice returns what nodes must know of the record, but for its Version.
func (all Restores) Notice(f Fleet) cellops.Notice {
	notice := cellops.Notice{Over: all.NextID(f) - 1, HoldsAll: f.Loading != nil, Load: f.LoadKey(), Requeues: f.Requeues}
	for _, r := range all.List {
		if r.Running() && r.Phase != RestoreReleasing {
			notice.Over = min(notice.Over, r.Number-1)
		}
		if r.Holds() {
			notice.Holds = append(notice.Holds, cellops.Hold{ID: r.Number, Cell: r.Cell, Restoring: r.Phase == RestoreRestoring})
		}
	}
	return notice
}
