package comparison

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// A cache that a write fails to clear shows in no single event. So once in each set, each route that writes is run between some reads,
// in each process. A read is stale if it answers after the write as the old release did before it, and that now answers otherwise.

// sequenceReads is how many routes are read around a write.
const sequenceReads = 3

// readsAround returns requests of other routes in the name of a write, those whose paths begin as its own does first.
func (all *samples) readsAround(write *sample) (found []sample) {
	firstWord := func(s *sample) string { return evidence.FirstWord(pathOf(s.trial.Request)) }
	rank := func(s *sample) (rank int) {
		if firstWord(s) != firstWord(write) {
			rank += 2
		}
		if s.trial.Cell != write.trial.Cell {
			rank++
		}
		return rank
	}
	reads := slices.DeleteFunc(all.newestServed(), func(s *sample) bool {
		return s.trial.Task != sealed.Replay || !sealed.IsRead(s.trial.Request) || s.wrote
	})
	slices.SortFunc(reads, func(a, b *sample) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(len(a.trial.Request.URI), len(b.trial.Request.URI)), strings.Compare(a.route, b.route))
	})
	for _, read := range reads {
		if len(found) < sequenceReads && !slices.ContainsFunc(found, func(had sample) bool { return had.route == read.route }) {
			found = append(found, read.inNameOf(write))
		}
	}
	return found
}

// planSequence returns nil unless the sample is to be run between reads, given its first runs.
func (p *replay) planSequence(all results) probeFunc {
	if all[0].Wrote == nil || all[1].Wrote == nil || !request.IsClients(p.sample.trial.Request) {
		return nil
	}
	reads := p.round.service.samples.readsAround(p.sample)
	if reads == nil {
		return nil
	}
	return func(ctx context.Context, on *trio) (compare.Observation, error) { return p.runSequence(ctx, on, reads) }
}

func (p *replay) runSequence(ctx context.Context, on *trio, reads []sample) (seen compare.Observation, err error) {
	write := p.sample.trial
	readAll := func(after results) (all []results, err error) {
		all = make([]results, len(reads))
		for i, read := range reads {
			trial, answers := write, question.NewTranscript(p.answers.Exchanges(), p.round.service.Ask)
			trial.Route, trial.Request = "", read.trial.Request
			for run, process := range on.processes() {
				trial.Caller, trial.After = sealed.Caller{Name: p.callers[run].Name}, slices.Concat(after[run].Migrated, after[run].Wrote)
				if all[i][run], err = process.TryAnswering(ctx, trial, answers); err != nil {
					return nil, err
				}
			}
		}
		return all, nil
	}
	before, err := readAll(results{})
	if err != nil {
		return seen, err
	}
	wrote, err := on.run(ctx, write, p.callers)
	if err != nil || slices.ContainsFunc(wrote[:], func(r sealed.Result) bool { return r.Wrote == nil }) {
		return seen, err
	}
	if wrote[1].Tasks > 0 {
		if _, err := on.run(ctx, sealed.Trial{Task: sealed.RunTasks, Lag: write.Lag}, p.callers); err != nil {
			return seen, err
		}
	}
	after, err := readAll(wrote)
	for i := range after {
		seen = seen.With(after[i].runs("").Staleness("then "+reads[i].shownRoute(), before[i].runs(""), p.words))
	}
	return seen, err
}
