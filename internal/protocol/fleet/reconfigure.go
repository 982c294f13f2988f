package fleet

import (
	"slices"
	"strings"
	"time"
)

// On says whose program a change of settings gets.
type On string

// The choices. Without one, the live program and the newest must be the same, and for an urgent change their settings too.
const (
	OnLive   On = "live"
	OnNewest On = "newest"
)

// Check reports why a choice is none.
func (on On) Check() error {
	if on != "" && on != OnLive && on != OnNewest {
		return invalid("--on is live or newest, not %.40q", on)
	}
	return nil
}

// Reconfigure is Release for a change of settings, secrets or the fleet file. It also returns the rollback that it has made first, or
// an Unchanged one. Trying that is the caller's duty. It decides on the rollback before it edits the record, and never takes one back.
func (o Order) Reconfigure(f Fleet, now time.Time, change func(Fleet) (Fleet, error)) (next Fleet, back RollbackPlan, err error) {
	o.Join = false // Joining would take a rollback back out.
	next, err = o.Release(f, func(f Fleet) (_ Fleet, err error) {
		if back, err = o.wayBack(f, change); err != nil {
			return f, err
		}
		base := f
		if !back.Unchanged {
			base = f.withRollback(back, now)
		}
		next, err := change(base)
		if err == nil && next.Newest().Number != base.Newest().Number {
			next.Releases = slices.Clone(next.Releases)
			next.Releases[len(next.Releases)-1].Urgent = o.Urgent
		}
		return next, err
	})
	return next, back, err
}

// wayBack returns the rollback with which a change begins, or refuses a change that could mean either of two things.
func (o Order) wayBack(f Fleet, change func(Fleet) (Fleet, error)) (RollbackPlan, error) {
	none, live, newest := RollbackPlan{Unchanged: true}, f.inFront(), f.Newest()
	if err := o.On.Check(); err != nil || o.On == OnNewest || newest.runs(live.Digest, live.Config) {
		return none, err
	}
	fromNewest, fromLive := f.configAfter(f.Config, change), f.configAfter(live.Config, change)
	makesRelease := !fromNewest.same(f.Config)
	switch {
	case !makesRelease && fromLive.same(live.Config): // No cell is to run otherwise, whichever release it has.
		return none, nil
	case o.On == OnLive && !makesRelease && newest.runs(live.Digest, fromLive) && f.Verdict(newest) == "" && (newest.Urgent || !o.Urgent):
		return none, nil // Just that is rolling out, as when the order is repeated.
	case o.On == OnLive:
		return f.rollbackForChange(live, fromNewest, change)
	case makesRelease && (live.Digest != newest.Digest || live.Config.Assets != newest.Config.Assets):
		return none, conflict("release %d has another program than release %d, the last to reach every cell: "+
			"add --on live to go back to that with this change, or --on newest to release the two together", newest.Number, live.Number)
	case o.Urgent && !newest.Urgent:
		return none, conflict("release %d has not reached every cell, and --urgent would hurry its changes too: "+
			"add --on live to go back to release %d with this change, or --on newest to release the two together", newest.Number, live.Number)
	}
	return none, nil
}

// configAfter returns what a change makes of a config. One that is refused makes nothing of it, and is refused again when it is carried out.
func (f Fleet) configAfter(config Config, change func(Fleet) (Fleet, error)) Config {
	f.Config = config
	if next, err := change(f); err == nil {
		return next.Config
	}
	return config
}

// rollbackForChange plans the way back to the live release. A key that has been replaced must not come back unsaid,
// so the change must name each secret that this undoes. FromNewest is what it makes of the newest config.
func (f Fleet) rollbackForChange(live Release, fromNewest Config, change func(Fleet) (Fleet, error)) (RollbackPlan, error) {
	// A plain rollback would keep a secret that has passed its canary, and so take it past every stage.
	back, err := f.PlanRollback(RollbackWish{To: live.Number, Secrets: !f.Config.sameOwnSecrets(live.Config)})
	if err != nil || back.Unchanged {
		return back, err
	}
	restored := back.release.Config
	named := slices.Concat(f.Config.secretDifferences(fromNewest), restored.secretDifferences(f.configAfter(restored, change)))
	if undone := slices.DeleteFunc(slices.Clone(back.SecretsChanged), func(name string) bool { return slices.Contains(named, name) }); len(undone) > 0 {
		return back, conflict("going back to release %d would undo the unfinished change of %s: run `sluice rollback %s --to %[1]d` first, and set that again",
			back.Target, strings.Join(undone, ", "), f.Name)
	}
	return back, nil
}
