package fleet

import (
	"slices"
	"strings"
	"time"
)

// On says whose program a change of settings gets.
type On string

// The choices. Without one, the live program and the newest must be the same.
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

// liveApart returns the last release that has reached every cell, or that a rollback is bringing back to them, if the newest has another program or other assets.
func (f Fleet) liveApart() (live Release, apart bool) {
	live, found := f.lastRelease(func(r Release) bool { return f.Progress.Reached(r.Number) || r.SkipsStops() })
	return live, found && (live.Digest != f.Newest().Digest || live.Config.Assets != f.Newest().Config.Assets)
}

// WayToLive returns the rollback with which the order's change of settings begins. It is Unchanged if there is none.
func (o Order) WayToLive(f Fleet) (RollbackPlan, error) {
	if live, apart := f.liveApart(); apart && o.On == OnLive {
		return f.PlanRollback(RollbackWish{To: live.Number})
	}
	return RollbackPlan{Unchanged: true}, nil
}

// Reconfigure is Release for a change of settings, secrets or the fleet file. It also returns the rollback that it has made first, or
// an Unchanged one. Trying that is the caller's duty.
func (o Order) Reconfigure(f Fleet, now time.Time, change func(Fleet) (Fleet, error)) (next Fleet, back RollbackPlan, err error) {
	next, err = o.Release(f, func(f Fleet) (next Fleet, err error) {
		if err := o.On.Check(); err != nil {
			return f, err
		}
		if back, err = o.WayToLive(f); err != nil {
			return f, err
		}
		base := f
		if !back.Unchanged {
			base = f.withRollback(back, now)
		}
		if next, err = change(base); err != nil {
			return f, err
		}
		// A key that has been replaced must not come back unsaid.
		setAnew := base.Config.secretDifferences(next.Config)
		undone := slices.DeleteFunc(slices.Clone(back.SecretsChanged), func(name string) bool { return slices.Contains(setAnew, name) })
		switch live, apart := f.liveApart(); {
		case next.Newest().Number != base.Newest().Number && apart && o.On == "":
			return f, conflict("release %d has another program than release %d, the last to reach every cell: "+
				"add --on live to go back to that with this change, or --on newest to release the two together", f.Newest().Number, live.Number)
		case next.Newest().Number != base.Newest().Number && len(undone) > 0:
			return f, conflict("going back to release %d would undo the unfinished change of %s: run `sluice rollback %s --to %[1]d` first, and set that again",
				back.Target, strings.Join(undone, ", "), f.Name)
		case next.Newest().Number != base.Newest().Number:
			next.Releases = slices.Clone(next.Releases)
			next.Releases[len(next.Releases)-1].Urgent = o.Urgent
		case !back.Unchanged: // The live release has these settings, so nothing calls for a rollback.
			next.Config, next.Releases, next.Promoted, next.Progress, next.PausedAt = f.Config, f.Releases, f.Promoted, f.Progress, f.PausedAt
			next.Queued, back = f.Queued, RollbackPlan{Unchanged: true}
		}
		return next, nil
	})
	return next, back, err
}
