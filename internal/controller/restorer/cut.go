package restorer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/controller/restore/mail"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/letters"
)

// planFor makes the plan of a request. A dry run and the restore itself both use it.
//
// A restore to a time, or an undo, takes its cells to states that agree about their mail. One that follows another with the same aim leaves
// the cells which that has taken or spared. But the cells that it had not reached have gone on sending to those. So whichever has
// had a letter whose sending is now undone goes back as well, and its own letters may draw in more. The repeat of a finished restore draws in none.
func (s *Restorer) planFor(ctx context.Context, each mail.Each, r fleet.RestoreRequest, cells selection) (restore.Plan, error) {
	all, _, _, _ := s.look()
	f, _ := s.Fleet.Record()
	find, earlier := cellops.Find{Question: all.Question(f, r)}, all.Precedents(f, r)
	plan, err := survey(ctx, each, find, cells, r, earlier)
	follows := plan.Reach().AlreadyUndone > 0 || r.Undo == 0 && len(earlier.Runs) > 0
	if err != nil || r.Cell != nil || r.Scope.BeforeRelease != 0 || !follows || earlier.Finished {
		return plan, err
	}
	standing, err := s.leftExtra(ctx, all, earlier.Runs, plan)
	if err != nil {
		return plan, err
	}
	r.Again, find.Question.Until = true, time.Time{}
	decided := map[cellops.CellID]bool{}
	for _, e := range plan.Entries {
		decided[e.Cell] = e.Take || e.Verdict == cellops.Imported
	}
	for added := plan.Moves(); len(added)+len(standing) > 0; standing = nil {
		breaks, err := mail.Preview(ctx, each, mailPlan(r, added))
		if err != nil {
			return plan, err
		}
		var recipients selection
		for _, b := range slices.Concat(breaks, standing) {
			if b.Kind == letters.Extra && !decided[b.To] && cells.has(b.To) {
				decided[b.To], recipients = true, append(recipients, selected{b.To, b.Recipient})
			}
		}
		if len(recipients) == 0 {
			break
		}
		slices.SortFunc(recipients, selected.compare)
		drawn, err := survey(ctx, each, find, recipients, r, all.Precedents(f, r))
		if err != nil {
			return plan, err
		}
		plan.TakeToo(drawn)
		if len(plan.Entries) > restore.MaxCells {
			return plan, errTooManyCells
		}
		added = drawn.Moves()
	}
	return plan, nil
}

// leftExtra returns the letters that earlier restores with the same aim have broken, unless the recipient has gone back since.
func (s *Restorer) leftExtra(ctx context.Context, all fleet.Restores, runs []int, plan restore.Plan) (standing []letters.Break, _ error) {
	wentBack := map[cellops.CellID]int{}
	for _, e := range plan.Entries {
		wentBack[e.Cell] = e.UndoneBy
	}
	for _, earlier := range runs {
		r, _ := all.Get(earlier)
		breaks, err := loadList[letters.Break](ctx, s.Store, r.Number, r.Letters)
		if err != nil {
			return nil, fmt.Errorf("the letters of restore %d cannot be read: %w", r.Number, err)
		}
		standing = append(standing, slices.DeleteFunc(breaks, func(b letters.Break) bool { return all.RanAfter(wentBack[b.To], r) })...)
	}
	return standing, nil
}
