package fleet

import (
	"fmt"
	"slices"
	"strings"
)

// This file has what is said and done when a rollback fails, before it begins or after.

// RollbackTrial is what came of trying a rollback whose target lacks migrations.
type RollbackTrial struct {
	// Statements counts the target's SQL statements that were compiled for the newer schema, and Requests those that ran on copies of cells.
	Statements int `json:"statements"`
	Requests   int `json:"requests"`
	// Failure says why the target does not work, if it does not.
	Failure string `json:"failure,omitempty"`
	// Unfinished says that Failure only tells of a part that could be tried, and has no result.
	Unfinished bool `json:"unfinished,omitempty"`
	// Skipped says what could not be tried, and why. That is no failure, since the fleet may be in no state for a trial.
	Skipped []string `json:"skipped,omitempty"`
}

// Refusal returns the error for a rollback whose trial has failed or is unfinished, or nil.
func (t RollbackTrial) Refusal(fleetName string, plan RollbackPlan) error {
	if t.Failure == "" {
		return nil
	} else if t.Unfinished {
		return conflict("release %d lacks %s that cells may have applied, and its trial on them did not finish (%s), so nothing was changed. "+
			"Try again, or go back untried with `sluice rollback %s --to %d --force`", plan.Target, plan.missing(), t.Failure, fleetName, plan.Target)
	}
	return conflict("release %d lacks %s that cells may have applied, and fails on them (%s), so nothing was changed. "+
		"Deploy a fix, or go back all the same with `sluice rollback %s --to %d --force`, and then restore the cells",
		plan.Target, plan.missing(), t.Failure, fleetName, plan.Target)
}

// LastToMigrate returns the release that brought the last of the migrations that cells may have applied, if that is still kept.
func (f Fleet) LastToMigrate() (Release, bool) { return f.Release(f.newestSchemaSince()) }

func (f Fleet) newestSchemaSince() int {
	if len(f.Progress.Migrations) == 0 {
		return 0
	}
	return f.Progress.Migrations[len(f.Progress.Migrations)-1].Release
}

// HasServedOnNewestSchema reports whether a release's program and settings have passed every stop since the last migration came.
func (f Fleet) HasServedOnNewestSchema(release Release) bool {
	return slices.ContainsFunc(f.Releases, func(r Release) bool { return r.Number >= f.newestSchemaSince() && r.sameCode(release) && f.proven(r) })
}

// Objection returns the error for a rollback that no trial can clear, or nil.
func (p RollbackPlan) Objection(fleetName string) error {
	if p.DisplacedMigration == 0 {
		return nil
	}
	return conflict("migration %d of release %d has been replaced with --force, and cells that have the other would skip it, so nothing was changed. "+
		"Deploy a fix, or go back all the same with `sluice rollback %s --to %d --force`", p.DisplacedMigration, p.Target, fleetName, p.Target)
}

func (p RollbackPlan) missing() string {
	if p.MissingMigrations == 1 {
		return "1 migration"
	}
	return fmt.Sprint(p.MissingMigrations, " migrations")
}

// Sentences describes the plan for people.
func (p RollbackPlan) Sentences() (sentences []string) {
	say := func(applies bool, format string, args ...any) {
		if applies {
			sentences = append(sentences, fmt.Sprintf(format, args...))
		}
	}
	say(p.Program != "", "The program goes back to that of release %d (%.12s).", p.Target, p.Program)
	say(p.Program == "" && !p.Unchanged, "The program stays.")
	say(len(p.SettingsChanged) > 0, "Settings that go back: %s.", strings.Join(p.SettingsChanged, ", "))
	say(p.LimitsChanged, "The limits go back.")
	say(len(p.SecretsChanged) > 0, "Secrets that go back: %s.", strings.Join(p.SecretsChanged, ", "))
	say(len(p.SecretsKept) > 0, "Secrets that stay as they are now: %s.", strings.Join(p.SecretsKept, ", "))
	say(p.MissingMigrations > 0, "Release %d lacks %s that cells may have applied.", p.Target, p.missing())
	say(p.DisplacedMigration > 0, "Its migration %d has been replaced, and some cells may lack it, so this takes --force.", p.DisplacedMigration)
	say(p.MovesPaths, "Its routes lead paths to other cells, away from what has been written since. So it waits to be accepted, and is watched as a deploy is.")
	say(p.Watched && !p.MovesPaths, "What it runs has not passed every stop, so it is watched as a deploy is.")
	return append(sentences, p.sentences()...)
}

// OwedRollback returns the latest bad release whose deploy asked for a rollback, unless one has followed, or a later release has reached every cell.
// A catch-up is no such release, since it only repeats the one before.
func (f Fleet) OwedRollback() (Release, bool) {
	for _, r := range slices.Backward(f.Releases) {
		switch {
		case r.RollbackOnFailure && f.Verdict(r) != "":
			return r, f.Progress.CompletedBefore(r.Number) != 0
		case r.RollbackTo != 0, f.Progress.Reached(r.Number) && !r.EndsHold:
			return Release{}, false
		}
	}
	return Release{}, false
}

// WithholdRollback says in the verdict of each release that is owed a rollback why it gets none. It is not tried again.
func (f Fleet) WithholdRollback(why error) Fleet {
	f.Releases = slices.Clone(f.Releases)
	for bad, owed := f.OwedRollback(); owed; bad, owed = f.OwedRollback() {
		f.Releases[slices.IndexFunc(f.Releases, func(r Release) bool { return r.Number == bad.Number })].RollbackOnFailure = false
		state := f.Progress.State(bad.Number)
		state.Verdict += "; it was not rolled back: " + why.Error()
		f.Progress = f.Progress.with(state)
	}
	return f
}

// failedRollback reports whether the newest release is a rollback to a program that has served before, and is judged bad.
// The program is then not the likely cause: the data is.
func (f Fleet) failedRollback() bool { return f.Newest().SkipsStops() && f.Verdict(f.Newest()) != "" }

// Advice names the likely cause of a verdict on a rollback, and the ways out. It is empty for any other release.
func (f Fleet) Advice() string {
	if !f.failedRollback() {
		return ""
	}
	newest := f.Newest()
	first, last := f.Undone(newest)
	if first > last {
		first = newest.RollbackTo + 1
	}
	writers, scope := fmt.Sprint("release ", first), fmt.Sprint("--before-release ", first)
	if last > first {
		writers, scope = fmt.Sprintf("releases %d to %d", first, last), fmt.Sprint(scope, " --through-release ", last)
	}
	advice := fmt.Sprintf("The program of release %d has served before, so it probably fails on what %s wrote or migrated. ", newest.RollbackTo, writers)
	if f.Spec.History > 0 {
		advice += fmt.Sprintf("Restore those cells with `sluice fleet restore %s %s`, which also lets the rollback finish. Or go", f.Name, scope)
	} else {
		advice += "The fleet keeps no history to restore those cells from. Go"
	}
	advice += fmt.Sprintf(" forward: deploy a fix, or run `sluice rollback %s --to %d`.", f.Name, last)
	if f.Progress.State(newest.RollbackTo).Standing == OnTrial {
		advice += fmt.Sprintf(" But release %d was still being judged, and may be bad itself. No rollback follows another by itself: to go back past it, run `sluice rollback %s`.", newest.RollbackTo, f.Name)
	}
	if target, known := f.Release(newest.RollbackTo); known && !target.Config.sameSecrets(newest.Config) {
		advice += fmt.Sprintf(" If it needs the secrets that it had, run `sluice rollback %s --to %d --secrets`.", f.Name, target.Number)
	}
	return advice
}

// BarsRestore refuses a restore while a bad release would write to the cells again. For a rollback that is judged bad, a restore is the cure.
func (f Fleet) BarsRestore() error {
	if f.Verdict(f.Newest()) == "" || f.failedRollback() {
		return nil
	}
	return conflict("release %d was judged bad and would write again: roll back or deploy a fix first", f.Newest().Number)
}

// ForRestore returns the fleet as a restore begins. It lifts the verdict on a rollback, since
// the cells that have yet to move are restored only once they have. The rollback is then judged again.
func (f Fleet) ForRestore() Fleet {
	if !f.failedRollback() {
		return f
	}
	return f.pardon(Mended{})
}
