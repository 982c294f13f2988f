package comparison

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
)

// trio compares samples on a set's three processes.
type trio struct {
	round           *round
	old, new, again sealed.Process
	words           *words
	// ranEvent says that the processes have run an event for this holder.
	ranEvent bool
	// latest has each route's last sample, and its last of another cell.
	latest map[string][2]*sample
	// surveyed has the route and the cell of each sample that survey has made.
	surveyed map[[2]string]bool
	// refreshed has the routes of which a write has been given fresh processes, to see whether those repeat it.
	refreshed map[string]bool
	// migrates says that the new release has been seen to add migrations.
	migrates bool
	// answers has those that other cells have given to the runs of the present sample.
	answers *question.Transcript
	// sample is the present one, with its trial. observed has its runs that were last counted.
	sample   *sample
	observed results
	// compared says that its first runs were.
	compared bool
	// inProbes is the time that it has spent in those.
	inProbes time.Duration
}

func newTrio(r *round) *trio {
	at := func(addr string) sealed.Process { return sealed.Process{Client: r.service.client, Addr: addr} }
	set := r.order.Set
	return &trio{
		round: r, old: at(set.Old), new: at(set.New), again: at(set.Again),
		words: newWords(r.service.kernel.Program, at(set.Old)), latest: map[string][2]*sample{}, surveyed: map[[2]string]bool{}, refreshed: map[string]bool{},
	}
}

func (t *trio) processes() [3]sealed.Process { return [3]sealed.Process{t.old, t.new, t.again} }

// results are those of the old release, the new one, and the old one again.
type results [3]sealed.Result

func (r results) runs(served compare.Ending) compare.Runs {
	return compare.Runs{Old: r[0].Outcome, New: r[1].Outcome, Again: r[2].Outcome, Served: served}
}

// run gives a trial to each process, one after the other: package compare relies on the new run being between the old ones.
func (t *trio) run(ctx context.Context, trial sealed.Trial, callers [3]sealed.Caller) (all results, err error) {
	for i, p := range t.processes() {
		trial.Caller, trial.Columns = callers[i], all[0].Columns
		if all[i], err = p.TryAnswering(ctx, trial, t.answers); err != nil {
			break
		}
	}
	return all, err
}

// settle counts what observe sees, and repeats that for as long as a difference is in doubt. It returns the first run's Skip.
// seeded, if set, says which of the differences that then look certain are none.
func (t *trio) settle(
	kept *sample, route string, served compare.Ending, observe func() (compare.Observation, error), seeded func([]compare.Spot) ([]compare.Spot, error),
) (compare.Skip, error) {
	first, err := observe()
	if err != nil {
		return compare.NoTime, err
	}
	known, doubts, streaks := t.round.known, &t.round.service.doubts, new(compare.Streaks)
	first, t.compared = streaks.Mark(first), first.Compared
	d := doubt{sample: kept, route: route, first: first, spots: known.Note(route, first)}
	// Safeguard: a doubt outlasts its round.
	for _, earlier := range doubts.openIn(known) {
		if earlier.sample == kept && earlier.route == route {
			d.first, d.spots = earlier.first, known.InDoubt(route, slices.Concat(d.spots, earlier.spots))
		}
	}
	t.round.with(func(found *control.Comparison) {
		found.Findings.Note(route, first)
		// A sample that has gone is owed no longer.
		if !first.Skip.SaysNothing() || first.Skip == compare.NoSample {
			t.round.tried[duty{route, served.Refuses()}] = true
		}
		if !first.Skip.SaysNothing() && served.Refuses() {
			found.Findings.Add(compare.Findings{route: {Refused: 1}})
		}
		if !first.Skip.SaysNothing() && kept.wrote {
			found.Findings.Add(compare.Findings{route: {Writes: 1}})
		}
	})
	raise := func() {
		if d.example == nil {
			d.example, d.shown = t.example(), first.Suspects()
		}
		doubts.raise(d)
	}
	for run := 1; (len(d.spots) > 0 || streaks.MayProve(known, route)) && run < compare.MostRuns; run++ {
		if len(d.spots) > 0 {
			raise()
		}
		seen, err := observe()
		if err != nil {
			return first.Skip, err
		}
		seen = streaks.Mark(seen)
		t.round.with(func(found *control.Comparison) { found.Findings.NoteRepeat(route, d.first, seen, d.spots) })
		d.spots = known.NoteRepeat(route, d.first, seen, d.spots)
	}
	if d.spots = known.ToVet(route, first.Suspects()); len(d.spots) > 0 {
		raise()
		var explained []compare.Spot
		if seeded != nil {
			if explained, err = seeded(d.spots); err != nil {
				return first.Skip, err
			}
		}
		known.NoteVetted(route, d.spots, explained)
		t.round.with(func(found *control.Comparison) { found.Findings.NoteVetted(route, d.spots, explained) })
	}
	if !first.Skip.SaysNothing() || first.Skip == compare.NoSample {
		doubts.conclude(kept, route, known)
	}
	return first.Skip, nil
}

// compare returns the size of the cell that it has sent, and why the sample was not compared, if it was not.
func (t *trio) compare(ctx context.Context, kept *sample) (cellBytes int, skip compare.Skip, err error) {
	s, unfetched := t.round.service.fetch(ctx, *kept)
	// Safeguard: an order that is older than a purge brings nothing of the cell back.
	if slices.ContainsFunc(t.round.purges, s.isErasedBy) {
		s, unfetched = *kept, compare.NoSample
	}
	t.sample, t.observed, t.answers = &s, results{}, s.answers(t.round.service.Ask)
	t.compared, t.inProbes = false, 0
	switch {
	case unfetched != "":
		skip, err = t.settle(kept, kept.shownRoute(), kept.served, func() (compare.Observation, error) {
			return compare.Observation{Skip: unfetched}, context.Cause(ctx)
		}, nil)
	case s.trial.Task == sealed.Admit:
		_, skip, err = t.compareAdmit(ctx, kept.shownRoute(), kept, &s, kept.served)
	default:
		cellBytes, skip, err = t.compareEvent(ctx, kept, s)
	}
	if err == nil && (!skip.SaysNothing() || skip == compare.Untested || skip == compare.AsksTooMuch) {
		t.round.noteStored(kept, !skip.SaysNothing())
	}
	return cellBytes, skip, err
}

// compareEvent is compare for a sample that has its trial, and needs a cell.
func (t *trio) compareEvent(ctx context.Context, kept *sample, s sample) (cellBytes int, _ compare.Skip, err error) {
	route := kept.shownRoute()
	callers := [3]sealed.Caller{s.trial.Caller, s.trial.Caller, s.trial.Caller}
	if request.IsClients(s.trial.Request) {
		if callers, _, err = t.compareAdmit(ctx, admitRoute, kept, &s, compare.Admitted); err != nil {
			return 0, "", err
		}
	}
	s, skip := t.round.service.load(ctx, s, t.round.maxCellBytes(kept))
	s.trial.Route = route
	reads := t.round.service.samples.reads(s.trial.Cell, sequelReads)
	var last results
	var probes []probe
	shown, replay := map[compare.Spot]bool{}, replay{trio: t, sample: &s, callers: callers, words: t.words.of(ctx, s.trial)}
	t.sample = &s // It may come to borrow credentials.
	defer t.noteLatest(kept)
	skipped, err := t.settle(kept, route, s.served, func() (compare.Observation, error) {
		if skip != "" {
			return compare.Observation{Skip: skip}, context.Cause(ctx)
		}
		all, seen, err := replay.run(ctx)
		// The cell lagged behind the old release. Only what the new one does from there on is its own doing.
		if err == nil && all[0].Migrated != nil {
			s.trial.File = patch.Merge(all[0].Migrated).Apply(slices.Clone(s.trial.File))
			all, seen, err = replay.run(ctx)
		}
		if err != nil {
			return seen, err
		}
		// The rehearsal tries the migrations on the cell as it is now, which somebody may have mended for them.
		if s.stored != nil && all[1].Ending == compare.Fails && all[1].Columns == nil && all[1].Migrations > all[0].Migrations {
			return compare.Observation{Skip: s.unmigratable()}, nil
		}
		if last[0].Ending == "" {
			if all, seen, err = replay.repeat(ctx, all, seen); err != nil {
				return seen, err
			}
			if probes, err = replay.planProbes(ctx, all, seen); err != nil {
				return seen, err
			}
		}
		last = all
		t.observed, seen = t.confirm(ctx, s, all, seen, shown, replay.words)
		t.survey(&s, all, replay.words)
		if all[1].Omitted {
			seen.Skip = cmp.Or(seen.Skip, compare.WayBackUntried)
			return seen, nil
		}
		if s.trial.Task == sealed.Migrate && all[1].Migrated == nil && all[1].Ending == compare.Succeeds {
			return compare.Observation{}, nil
		}
		back, err := t.wayBack(ctx, s.trial, t.sequels(s.trial, all, reads), all)
		if err != nil {
			return seen, err
		}
		var more compare.Observation
		more, probes, err = replay.runProbes(ctx, probes, shown)
		return seen.With(back).With(more), err
	}, func(spots []compare.Spot) ([]compare.Spot, error) { return replay.seeded(ctx, spots) })
	if s.wrote && (skipped == compare.Untested || skipped == compare.Unrepeatable || last[1].Ending != "" && last[1].Ending != s.served && !last[1].ReachedOut) {
		t.round.service.samples.mark(kept, func(s *slot) { s.spent = true })
	}
	switch {
	case err != nil:
	case skipped == compare.Untested, s.stored != nil: // The controller sees to those.
	// No other try would show more of a sample that has gone, or that is beyond the limits of a trial under the old release.
	case skipped == compare.NoSample, last[0].Skip == compare.AsksTooMuch, s.image.Info.Bytes > smallCellBytes && !s.sort.migratesLarge():
	case skipped.SaysNothing():
		t.round.noteMissed(kept)
	}
	return len(s.trial.File), skipped, err
}

func (t *trio) runWithTasks(ctx context.Context, s sample, callers [3]sealed.Caller, words compare.Words) (all results, seen compare.Observation, err error) {
	began := time.Now()
	t.ranEvent = t.ranEvent || s.trial.Task != sealed.Migrate
	if all, err = t.run(ctx, s.trial, callers); err != nil {
		return all, seen, err
	}
	seen = all.runs(s.served).CompareButWording(words, t.usage(ctx))
	seen.Skip = t.explain(&s, seen.Skip, all[1].Ending, time.Since(began))
	if tasks := all[0].Tasks; tasks == 0 || all[1].Tasks != tasks || all[2].Tasks != tasks {
		return all, seen, nil
	}
	ended, err := t.run(ctx, sealed.Trial{Task: sealed.RunTasks, Lag: s.trial.Lag}, callers)
	return all, seen.With(ended.runs("").Tasks(words)), err
}

// unmigratable is why a stored sample is not compared if the new migrations fail on its state.
func (s *sample) unmigratable() compare.Skip {
	if s.wrote {
		return compare.Untested
	}
	return compare.OldState
}

// isOld reports whether the sample's state, time or release may be far from those that the old release's nodes have now.
func (s *sample) isOld() bool { return s.outdated || s.stored != nil }

// explain returns why a sample was not compared, given how the new release ended and how long the three runs took.
func (t *trio) explain(s *sample, skip compare.Skip, now compare.Ending, took time.Duration) compare.Skip {
	switch {
	case skip != compare.FailsAnyway || s.served == "":
	// The old release has served the real event in a tenth of that time, so its processes may have been starved.
	case took >= 2*s.trial.Patience:
		return compare.NoTime
	// Questions that the real event is not known to have put go to cells as they are now, and one may have gone since.
	case slices.ContainsFunc(t.answers.Exchanges()[len(s.heard):], func(e question.Exchange) bool { return e.Status == http.StatusNotFound }):
	// A write may well fail on a state that already has it. A release that works where the old one has ceased to is a repair.
	// Safeguard: a failure that only the seal explains is no trial.
	case s.served != compare.Fails && !s.isOld() && now == compare.Fails:
		return compare.FailsSealed
	}
	return skip
}

// compareAdmit returns for whom each process is to run the handler.
func (t *trio) compareAdmit(ctx context.Context, route string, kept, s *sample, served compare.Ending) (callers [3]sealed.Caller, skip compare.Skip, err error) {
	var all results
	words := t.words.of(ctx, s.trial)
	skip, err = t.settle(kept, route, served, func() (_ compare.Observation, err error) {
		all, err = t.run(ctx, s.admission(route), callers)
		t.observed = all
		// Safeguard: a process that had no time to fetch its keys is no difference.
		if all[1].Primed < max(all[0].Primed, all[2].Primed) {
			return compare.Observation{Skip: compare.NeedsNetwork}, err
		}
		seen := all.runs(served).Compare(words)
		seen.Skip = t.explain(s, seen.Skip, all[1].Ending, 0)
		return seen, err
	}, nil)
	return all.callers(s), skip, err
}

// admission returns the trial of a sample's request by App.Admit.
func (s *sample) admission(route string) sealed.Trial {
	return sealed.Trial{Task: sealed.Admit, Route: route, Cell: s.trial.Cell, Request: s.trial.Request, Patience: s.trial.Patience}
}

// callers returns the real event's, unless all three processes have admitted one.
func (r results) callers(s *sample) [3]sealed.Caller {
	if slices.ContainsFunc(r[:], func(r sealed.Result) bool { return r.Ending != compare.Admitted }) {
		return [3]sealed.Caller{s.trial.Caller, s.trial.Caller, s.trial.Caller}
	}
	return [3]sealed.Caller{r[0].Caller, r[1].Caller, r[2].Caller}
}

// survey makes samples of a cell's waiting timers, and of its migrations if the new release adds any.
func (t *trio) survey(s *sample, all results, words compare.Words) {
	if !t.migrates && all[1].Migrations > all[0].Migrations {
		t.migrates = true
		t.round.service.samples.require(func(s *sample) bool { return s.route == migrationsRoute })
		if t.round.hasHugeCell {
			t.round.noteSkip(migrationsRoute, compare.CellLeftOut)
		}
	}
	if s.stored != nil || s.lent != nil { // No migration or timer will meet its state.
		return
	}
	made := migrationOf(*s)
	offerOnce := func() {
		if key := [2]string{made.route, made.trial.Cell}; !t.surveyed[key] {
			t.surveyed[key] = true
			t.round.service.samples.offer(made)
			t.round.owe(duty{route: made.shownRoute()})
		}
	}
	// A cell that its event found empty shows nothing of what migrations do to data.
	if s.trial.Task != sealed.Migrate && all[1].Migrations != all[0].Migrations && !kernel.IsEmpty(s.image.Info) {
		offerOnce()
	}
	for _, name := range all[0].Waiting {
		made.route = timerRoute + " " + words.Show(compare.TimerKind(name))
		made.trial.Task, made.trial.Timer = sealed.FireEarly, name
		offerOnce()
	}
}
