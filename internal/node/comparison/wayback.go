package comparison

import (
	"context"
	"slices"

	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
)

// sequelReads is how many of a cell's sampled reads follow a write to it.
const sequelReads = 3

// sequel is something that the old release would have to do after a run, as after a rollback or beside a canary.
type sequel struct {
	name string
	// after returns the trial that follows one of the three runs, or false if that run has none.
	after func(sealed.Result) (sealed.Trial, bool)
}

// wayBack has the old release go on from where the new one has left the cell. Only the set's third process does so,
// since whatever that changes in its memory then shows as noise, and not as a difference.
func (t *trio) wayBack(ctx context.Context, trial sealed.Trial, list []sequel, all results) (seen compare.Observation, err error) {
	for _, next := range list {
		var ended results
		for _, i := range [...]int{1, 0, 2} {
			following, ok := next.after(all[i])
			if !ok {
				ended[i].Skip = compare.FailsAnyway
				break
			}
			following.Cell, following.Age, following.File, following.Columns = trial.Cell, trial.Age, trial.File, all[0].Columns
			following.Patience = max(following.Patience, trial.Patience)
			if ended[i], err = t.again.TryAnswering(ctx, following, t.answers); err != nil {
				return seen, err
			}
			if ended[1].Ending.Works() { // The old runs have nothing to excuse.
				break
			}
		}
		seen = seen.With(ended.runs("").WayBack(next.name))
	}
	return seen, nil
}

// sequels returns what is to follow a trial, given some reads of its cell.
func (t *trio) sequels(trial sealed.Trial, all results, reads []*sample) (list []sequel) {
	if !all[1].Ending.Works() || all[1].ReachedOut {
		return nil
	}
	if all[1].Migrations != all[0].Migrations && trial.Task != sealed.Migrate {
		list = append(list, sequel{"after the migrations", func(r sealed.Result) (sealed.Trial, bool) {
			same := trial
			same.After = r.Migrated
			return same, true
		}})
	}
	if all[1].Wrote == nil {
		return list
	}
	afterWrite := func(name string, next func(sealed.Result) (sealed.Trial, bool)) {
		list = append(list, sequel{name, func(r sealed.Result) (sealed.Trial, bool) {
			following, ok := next(r)
			following.After = slices.Concat(r.Migrated, r.Wrote)
			return following, ok
		}})
	}
	if len(all[0].Timers) > 0 {
		kind := compare.TimerKind(all[0].Timers[0].Name)
		afterWrite("then "+timerRoute, func(r sealed.Result) (sealed.Trial, bool) {
			i := slices.IndexFunc(r.Timers, func(timer compare.Timer) bool { return compare.TimerKind(timer.Name) == kind })
			if i < 0 {
				return sealed.Trial{}, false
			}
			return sealed.Trial{Task: sealed.FireEarly, Timer: r.Timers[i].Name}, true
		})
	}
	afterWrite("then OnMail", func(r sealed.Result) (sealed.Trial, bool) {
		if len(r.Letters) == 0 {
			return sealed.Trial{}, false
		}
		return sealed.Trial{Task: sealed.Deliver, Letter: r.Letters[0].Payload}, true
	})
	for _, read := range reads {
		afterWrite("then "+read.shownRoute(), func(sealed.Result) (sealed.Trial, bool) { return read.trial, true })
	}
	return list
}
