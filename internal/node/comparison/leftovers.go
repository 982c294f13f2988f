package comparison

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
)

// compareLeftovers counts the goroutines that the set's trials have left behind. A holder that has run no event asks nothing.
func (t *trio) compareLeftovers(ctx context.Context) (err error) {
	if !t.ranEvent {
		return nil
	}
	var left [3]map[string]int
	for i, p := range t.processes() {
		if left[i], err = p.Leftovers(ctx); err != nil {
			return err
		}
	}
	more := compare.Findings{}
	for _, counts := range left {
		for route := range counts {
			more[route] = new(compare.Leftovers(left[0][route], left[1][route], left[2][route]))
		}
	}
	t.round.with(func(found *control.Comparison) { found.Findings.Add(more) })
	return nil
}

// weighing is the ledger's account for comparing memory. With a route's name after it, it is that route's.
const weighing = "(weighing)"

// weighOnce compares the memory that a route's events keep, once in each set. Each look collects all garbage, so that gets a tenth of the
// set's time, and waits for the route's second sample.
func (r *round) weighOnce(ctx context.Context, kept *sample, turn ledger) error {
	if r.spent[kept.route] == 0 || r.spent[weighing+kept.route] > 0 || r.spent[weighing] >= r.order.For/10 || kept.trial.Task != sealed.Replay {
		return nil
	}
	defer r.charge(turn, time.Now(), weighing, weighing+kept.route)
	s, skip := r.service.load(ctx, *kept, smallCellBytes)
	if skip != "" {
		return nil
	}
	answers := s.answers(r.service.Ask)
	r.trio.ranEvent = true
	for run := range compare.Repeats {
		var added [3]compare.Weight
		for i, p := range r.trio.processes() {
			var err error
			if run == 0 && p != r.trio.new { // The processes must get the same events, but most often only the new one needs a look.
				_, err = p.TryAnswering(ctx, s.trial, answers)
			} else {
				added[i], err = weighTrial(ctx, p, s.trial, answers)
			}
			if err != nil {
				return err
			}
		}
		if !compare.OnlyNewLeaks(added[0], added[1], added[2]) {
			return nil
		}
	}
	r.with(func(found *control.Comparison) {
		found.Findings.Add(compare.Findings{s.shownRoute(): new(compare.Leak())})
	})
	return nil
}

func weighTrial(ctx context.Context, p sealed.Process, trial sealed.Trial, answers *question.Transcript) (added compare.Weight, _ error) {
	before, err := p.Weigh(ctx)
	if err != nil {
		return added, err
	}
	if _, err := p.TryAnswering(ctx, trial, answers); err != nil {
		return added, err
	}
	after, err := p.Weigh(ctx)
	return after.Since(before), err
}
