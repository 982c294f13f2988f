package comparison

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// A cache that a write fails to clear shows in no single event. So once in each set, each route that writes is run between some reads,
// in each process. A read is stale if it answers after the write as the old release did before it, and that now answers otherwise.

const (
	// sequenceReads is how many routes are read around a write.
	sequenceReads = 3
	// sequenced, with a route's name after it, is the ledger's account which says that the route has had its sequence.
	sequenced = "(sequenced) "
	// sequencing is the account of all sequences. No more begin once they have had a tenth of a round's time.
	sequencing = "(sequencing)"
)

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

// planSequence returns the reads that a sample is to be run between, if any, given its first runs.
func (p *replay) planSequence(ctx context.Context, all results, seen compare.Observation) ([]sample, error) {
	s := p.sample
	wrote := all[0].Wrote != nil && all[1].Wrote != nil && request.IsClients(s.trial.Request)
	if !wrote || !seen.Compared || seen.Differing() != nil || p.inTwins || all[1].Omitted || len(s.trial.File) > smallCellBytes || p.round.spent[sequenced+s.route] > 0 {
		return nil, nil
	}
	reads := p.round.service.samples.readsAround(s)
	if reads == nil || p.round.spent[sequencing] > (p.round.order.For+p.round.order.Extra)/10 {
		return nil, nil
	}
	return reads, p.tellSet(ctx, sequenced+s.route)
}

// compareSequence counts only what fresh processes show too, since the set's may remember other states of the cell.
func (p *replay) compareSequence(ctx context.Context, reads []sample, shown map[compare.Spot]bool) (compare.Observation, error) {
	defer func(began time.Time) { p.inSequence += time.Since(began) }(time.Now())
	seen, err := p.runSequence(ctx, p.trio, reads)
	if err != nil || !slices.ContainsFunc(seen.Differing(), func(at compare.Spot) bool { return !shown[at] }) {
		return seen, err
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	if fresh, err := p.twins(ctx); err == nil {
		fresh.answers = p.answers
		if confirmed, err := p.runSequence(ctx, fresh, reads); err == nil {
			seen = confirmed
		}
	}
	for _, at := range seen.Differing() {
		shown[at] = true
	}
	return seen, nil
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
