package comparison

import (
	"context"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
)

// A process may fix a value as it starts, such as a hash's seed or the time. The set's two old ones can then agree by chance in every repeat.
// Fresh processes draw such a value anew. A seed explains a difference only if the old release's processes are seen to disagree,
// and some fresh ones do not show it. In any other case it stands, even if no fresh process could be had.

// fewestDraws is how many sets of fresh processes must show no seed. Where there is one, compare.Repeats of them must show the difference.
// Where they start slowly, fewer must do, or vetTime would be taken from other routes.
const fewestDraws, vetTime = 5, 1500 * time.Millisecond

// standing is the ledger's account which says that a difference stands. The release then waits, so only spots with a known seed are vetted.
const standing = "(standing)"

// seeded returns those of some spots at which a seed explains the sample's difference.
func (p *replay) seeded(ctx context.Context, spots []compare.Spot) (explained []compare.Spot, err error) {
	s, varies, missed := p.sample, map[compare.Spot]bool{}, map[compare.Spot]bool{}
	began := time.Now()
	isCheap := len(s.trial.File) <= smallCellBytes && s.trial.Task != sealed.Migrate
	open := slices.DeleteFunc(slices.Clone(spots), func(at compare.Spot) bool {
		varies[at] = p.round.known.HasSeed(s.trial.Route, at)
		return !varies[at] && (!at.MayHaveSeed() || !isCheap || p.round.spent[standing] > 0)
	})
	for draw := 1; len(open) > 0 && draw <= compare.Repeats; draw++ {
		shown, fixed, err := p.draw(ctx, open, slices.DeleteFunc(slices.Clone(open), func(at compare.Spot) bool { return varies[at] }))
		if err != nil {
			break
		}
		isLate := time.Since(began) > vetTime+p.round.order.Extra/10
		open = slices.DeleteFunc(open, func(at compare.Spot) bool {
			varies[at], missed[at] = varies[at] || slices.Contains(fixed, at), missed[at] || !slices.Contains(shown, at)
			if varies[at] && missed[at] {
				explained = append(explained, at)
			}
			return varies[at] && missed[at] || !varies[at] && (draw >= fewestDraws || isLate)
		})
	}
	if ctx.Err() == nil && len(explained) < len(spots) && p.round.spent[standing] == 0 {
		err = p.tellSet(ctx, standing)
	}
	return explained, err
}

// draw runs the sample in fresh processes. It returns the spots at which they may differ, and those of the unknown ones at which an old one has a value of its own.
func (p *replay) draw(ctx context.Context, spots, unknown []compare.Spot) (shown, fixed []compare.Spot, _ error) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	fresh, err := p.twinsFor(ctx, *p.sample, p.words)
	if err != nil {
		return nil, nil, err
	}
	for range 2 { // A clock's tick can hide a difference in one run.
		_, seen, err := fresh.admitAndRun(ctx, *p.sample, p.words)
		if err != nil || !seen.Compared && seen.Suspects() == nil {
			return spots, nil, err
		}
		shown = append(shown, seen.Suspects()...)
	}
	for _, twin := range []sealed.Process{fresh.old, fresh.again} {
		own, err := p.standsOut(ctx, twin, unknown)
		if err != nil {
			return nil, nil, err
		}
		fixed = append(fixed, own...)
	}
	return shown, fixed, nil
}

// standsOut returns those of some spots at which a fresh process of the old release always differs from the set's third one.
// As in wayBack, whatever that changes in the third one's memory shows as noise.
func (p *replay) standsOut(ctx context.Context, twin sealed.Process, spots []compare.Spot) ([]compare.Spot, error) {
	spots = slices.Clone(spots)
	pair := &trio{round: p.round, old: p.again, new: twin, again: p.again, answers: p.answers}
	for run := 0; len(spots) > 0 && run < compare.Repeats; run++ {
		all, err := pair.run(ctx, p.sample.trial, p.callers)
		if err != nil {
			return nil, err
		}
		differing := all.runs(p.sample.served).Compare(p.words).Differing()
		spots = slices.DeleteFunc(spots, func(at compare.Spot) bool { return !slices.Contains(differing, at) })
	}
	return spots, nil
}

// tellSet opens an account in the ledger, so that the set's other holders need not do the same work. It ends no turn.
func (t *trio) tellSet(ctx context.Context, account string) error {
	t.round.spent[account] = time.Nanosecond
	return t.old.Yield(ctx, sealed.Turn{Number: -1, Spent: ledger{account: time.Nanosecond}})
}
