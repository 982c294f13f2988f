package fleet

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"
)

// This file has the rules of a rollback. docs/rollbacks.md gives them to users.
//
//	target       The release that is named. Otherwise, the last earlier one that finished, is not bad, and has not been rolled back.
//	automatic    Only from a deploy or a change of settings. A rollback never has RollbackOnFailure, so none follows another by itself.
//	secrets      The newest that have passed a canary stay, unless rollbackConfig says otherwise.
//	tried first  If the target lacks migrations that cells may have applied. A failure refuses it, unless it is forced.
//	held by      No rehearsal, watch or stage, if the target's program and settings have finished and do not stand judged bad,
//	             and its secrets have passed a canary. Otherwise it stops where a deploy does. A verdict holds either kind.

// RollbackWish is what an operator asks of a rollback.
type RollbackWish struct {
	// To is the target, or zero for the default.
	To int
	// Secrets takes the secrets back too.
	Secrets bool
	// ByAdmin says that the operator may end an admin's pause.
	ByAdmin bool
}

// RollbackPlan is what a rollback would do. It has names of settings and secrets, and no values.
type RollbackPlan struct {
	// From is the newest release, and Target the one that comes back.
	From   int `json:"from"`
	Target int `json:"target"`
	// Unchanged says that the fleet is already there, or on its way. Then nothing below is set.
	Unchanged bool `json:"unchanged,omitempty"`
	// Program is the digest of the target's, unless that is the one that the fleet has.
	Program         string   `json:"program,omitempty"`
	SettingsChanged []string `json:"settingsChanged,omitempty"`
	LimitsChanged   bool     `json:"limitsChanged,omitempty"`
	SecretsChanged  []string `json:"secretsChanged,omitempty"`
	// SecretsKept stay as they are, although the target had them otherwise.
	SecretsKept []string `json:"secretsKept,omitempty"`
	// MissingMigrations counts those that cells may have applied and the target lacks. With any, it is tried first.
	MissingMigrations int `json:"missingMigrations,omitempty"`
	// DisplacedMigration, unless zero, is the number of one of the target's that a --force has replaced since.
	DisplacedMigration int `json:"displacedMigration,omitempty"`
	// Watched says that it stops where a deploy does.
	Watched bool `json:"watched,omitempty"`
	// MovesPaths says that its routes lead paths to other cells. It is then Watched, and waits to be accepted.
	MovesPaths bool `json:"movesPaths,omitempty"`
	// SideEffects is what it does besides making a release.
	SideEffects

	// release lacks its number and date.
	release Release
}

// Release returns what the rollback would release, without a number.
func (p RollbackPlan) Release() Release { return p.release }

// UnclearRollbackError refuses a rollback that could mean either of two things, or could only undo a finished change of secrets.
type UnclearRollbackError struct {
	Fleet string
	// Target differs from the newest release only in its secrets. Earlier is the last finished release that differs in more, or zero.
	Target, Earlier int
}

func (e UnclearRollbackError) Error() string {
	text := fmt.Sprintf("only secrets have changed since release %d, and that change has finished, so nothing was rolled back. ", e.Target)
	if e.Earlier != 0 {
		text += fmt.Sprintf("To bring back the program and settings before that, with the present secrets, run `sluice rollback %s --to %d`. ", e.Fleet, e.Earlier)
	}
	return text + fmt.Sprintf("To bring back the old secrets, run `sluice rollback %s --to %d --secrets`", e.Fleet, e.Target)
}

// Unwrap makes it an InvalidError.
func (e UnclearRollbackError) Unwrap() error { return InvalidError(e.Error()) }

// PlanRollback applies the rules, and changes nothing.
func (f Fleet) PlanRollback(wish RollbackWish) (RollbackPlan, error) {
	newest := f.Newest()
	// A second rollback must not bring back what the first has undone.
	if wish.To == 0 && newest.RollbackTo != 0 && f.Verdict(newest) == "" {
		wish.To = newest.RollbackTo
		if !wish.Secrets {
			return RollbackPlan{From: newest.Number, Target: wish.To, Unchanged: true}, nil
		}
	}
	target, err := f.rollbackTarget(wish.To)
	if err != nil {
		return RollbackPlan{}, err
	}
	config, err := f.rollbackConfig(target, wish.Secrets)
	if err != nil {
		return RollbackPlan{}, err
	}
	plan := RollbackPlan{From: newest.Number, Target: target.Number}
	if target.Number == newest.Number || newest.RollbackTo != 0 && newest.runs(target.Digest, config) {
		plan.Unchanged = true
		return plan, nil
	}
	codeProven := slices.ContainsFunc(f.Releases, func(r Release) bool { return r.sameCode(target) && f.proven(r) })
	secretsTried := slices.ContainsFunc(f.Releases, func(r Release) bool { return r.Config.sameOwnSecrets(config) && f.pastCanary(r) })
	plan.MovesPaths = len(f.RouteMoves(Release{Config: config, RollbackTo: target.Number})) > 0
	plan.Watched = f.isBadToGoBackTo(target.Digest, config) || !codeProven || !secretsTried || plan.MovesPaths
	plan.MissingMigrations = max(len(f.Progress.Migrations)-f.MigrationsOf(target), 0)
	if target.Digest != newest.Digest {
		plan.DisplacedMigration = f.Progress.Migrations.DisplacedSince(target.Number, f.MigrationsOf(target))
		plan.Program = target.Digest
	}
	plan.SettingsChanged, plan.LimitsChanged = newest.Config.settings().differences(config.settings()), newest.Config.Limits != config.Limits
	plan.SecretsChanged = newest.Config.secretDifferences(config)
	plan.SecretsKept = slices.DeleteFunc(target.Config.secretDifferences(config), func(name string) bool { return slices.Contains(plan.SecretsChanged, name) })

	cause := fmt.Sprintf("rollback to release %d", target.Number)
	if len(plan.SecretsChanged) > 0 {
		cause += ", with earlier secrets"
	} else if len(plan.SecretsKept) > 0 {
		cause += ", with the present secrets"
	}
	plan.release = Release{Digest: target.Digest, Config: config, RollbackTo: target.Number, Watched: plan.Watched, Cause: cause}
	plan.release.Forced = plan.DisplacedMigration != 0 // Nothing but force gets past the Objection.
	plan.SideEffects = f.sideEffectsOf(plan.release, wish.ByAdmin)
	return plan, nil
}

// Rollback carries out the plan for a target, or for the default if that is zero. Trying it first is the caller's duty.
func (f Fleet) Rollback(to int, now time.Time) (Fleet, error) {
	plan, err := f.PlanRollback(RollbackWish{To: to})
	if err != nil {
		return f, err
	}
	return f.ApplyRollback(plan, now), nil
}

// ApplyRollback makes the release of one of f's plans, with its side effects.
func (f Fleet) ApplyRollback(plan RollbackPlan, now time.Time) Fleet {
	if plan.Unchanged {
		return f
	}
	if plan.EndsPause {
		f = f.Unpaused()
	}
	f = f.withoutHolds(func(h Hold) bool { return slices.Contains(plan.EndsHolds, h.Group) })
	return f.withRollback(plan, now)
}

func (f Fleet) withRollback(plan RollbackPlan, now time.Time) Fleet {
	f.Config, f.Queued = plan.release.Config, nil
	return f.add(plan.release, now)
}

func (f Fleet) rollbackTarget(to int) (Release, error) {
	if to != 0 {
		target, ok := f.Release(to)
		if !ok {
			return target, invalid("the history of %s has no release %d", f.Name, to)
		}
		return target, nil
	}
	latest := f.Newest().Number - 1
	for _, r := range slices.Backward(f.Releases) {
		switch {
		case r.EndsHold && r.Number == latest+1: // It is one with the release before it.
			latest--
		case r.Number <= latest && f.proven(r) && !f.failsOnTrial(r):
			return r, nil
		case r.RollbackTo != 0 && (f.Progress.Reached(r.Number) || f.returnsToProven(r)): // What it has undone stays undone, even if it is judged bad.
			latest = min(latest, r.RollbackTo)
		}
	}
	return Release{}, invalid("%s has no earlier release that reached every cell: name one with --to, or deploy", f.Name)
}

// returnsToProven reports whether a rollback's target is proven. One that has left the history is taken to be,
// and so is one that had no verdict when the rollback was made.
func (f Fleet) returnsToProven(rollback Release) bool {
	target, known := f.Release(rollback.RollbackTo)
	return !known || f.proven(target) || rollback.SkipsStops()
}

// failsOnTrial reports whether a release is still on trial, and a later one that runs the same, such as a rollback to it, stands judged bad.
func (f Fleet) failsOnTrial(r Release) bool {
	return f.isBadToGoBackTo(r.Digest, r.Config) && f.Progress.State(r.Number).Standing == OnTrial
}

func (f Fleet) lastRelease(fits func(Release) bool) (Release, bool) {
	for _, r := range slices.Backward(f.Releases) {
		if fits(r) {
			return r, true
		}
	}
	return Release{}, false
}

// proven reports whether r's program and settings have passed every stop. A rollback that was cut short counts, so
// that the next one does not bring back what it was undoing.
func (f Fleet) proven(r Release) bool {
	return (f.Progress.Reached(r.Number) || r.SkipsStops()) && f.Verdict(r) == ""
}

// pastCanary reports whether r has reached every cell, or has left its canary behind and is not judged bad.
func (f Fleet) pastCanary(r Release) bool {
	passed := f.Progress.State(r.Number).Passed
	if f.Progress.Rollout.Release == r.Number {
		passed = f.Progress.Rollout.Passed
	}
	return f.Progress.Reached(r.Number) || (passed > 0 || r.SkipsStops()) && f.Verdict(r) == ""
}

// rollbackConfig returns the target's settings and limits, with the secrets of the first rule that applies.
// A secret is usually changed because the old value has leaked or expired, so a finished change is undone only on request.
// A change that has not passed a canary is left out, because the rollback would give it to every cell without one.
func (f Fleet) rollbackConfig(target Release, secretsAsked bool) (Config, error) {
	newest := f.Newest()
	lastFinished, anyFinished := f.lastRelease(func(r Release) bool { return f.Progress.Reached(r.Number) })
	present, finished := target.Config.withSecretsOf(f.Config), target.Config.withSecretsOf(lastFinished.Config)
	if !anyFinished {
		finished = target.Config
	}
	tried := present
	if last, found := f.lastRelease(f.pastCanary); found {
		tried = target.Config.withSecretsOf(Config{Secrets: last.Config.Secrets, Shared: f.Config.Shared})
	}
	badWithTried, badWithFinished := f.isBadToGoBackTo(target.Digest, tried), f.isBadToGoBackTo(target.Digest, finished)
	repeated := newest.RollbackTo != 0 && f.Verdict(newest) == ""
	onlySecretsDiffer := newest.runs(target.Digest, present) && !present.sameSecrets(target.Config) && !repeated

	switch {
	case secretsAsked:
		return target.Config, nil
	case onlySecretsDiffer && finished.sameSecrets(target.Config): // The change has not finished, and is all that there is to undo.
		return target.Config, nil
	case onlySecretsDiffer:
		earlier, _ := f.lastRelease(func(r Release) bool { return r.Number < target.Number && f.proven(r) && !r.sameCode(target) })
		return Config{}, UnclearRollbackError{Fleet: f.Name, Target: target.Number, Earlier: earlier.Number}
	case badWithTried && !badWithFinished: // The change has not finished, and the target's program was judged bad with it.
		return finished, nil
	}
	return tried, nil
}

// settings returns c without its secrets and limits.
func (c Config) settings() Config {
	c.Secrets, c.Shared, c.Limits = nil, Shared{}, Limits{}
	return c
}

// withSecretsOf returns c's settings and limits with other's secrets.
func (c Config) withSecretsOf(other Config) Config {
	config := c
	config.Env, config.Secrets, config.Shared = maps.Clone(c.Env), other.Secrets, other.Shared
	for name := range config.Secrets {
		delete(config.Env, name) // It has become a secret since.
	}
	return config
}

// sameOwnSecrets is sameSecrets without what a preview has from its parent.
func (c Config) sameOwnSecrets(other Config) bool {
	return Config{Secrets: c.Secrets}.sameSecrets(Config{Secrets: other.Secrets})
}

// secretDifferences names the secrets that two configs disagree on. All that a preview has from its parent counts among them.
func (c Config) secretDifferences(other Config) []string {
	names := slices.Concat(Config{Secrets: c.Secrets}.differences(Config{Secrets: other.Secrets}), c.Shared.config().differences(other.Shared.config()))
	slices.Sort(names)
	return slices.Compact(names)
}

func (r Release) runs(digest string, config Config) bool {
	return r.Digest == digest && r.Config.same(config)
}

// sameCode reports whether two releases differ in their secrets at most.
func (r Release) sameCode(other Release) bool {
	return r.Digest == other.Digest && r.Config.sameSettings(other.Config)
}

// CodeID is the same for releases of one program with the same settings, which therefore run the same SQL.
func (r Release) CodeID() string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q %q", r.Digest, r.Config.Env)))
}

// MigrationsOf counts a release's migrations. If no count was saved, it is taken to
// have those that the fleet had when its program and settings were first released.
func (f Fleet) MigrationsOf(release Release) int {
	first := cmp.Or(release.RollbackTo, release.Number)
	for _, r := range f.Releases {
		if !r.sameCode(release) {
			continue
		}
		if count, saved := f.Progress.MigrationCounts[r.Number]; saved {
			return count
		}
		first = min(first, cmp.Or(r.RollbackTo, r.Number))
	}
	return f.Progress.Migrations.CountAt(first)
}
