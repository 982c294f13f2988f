package restorer

import (
	"context"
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
// had a letter whose sending is now undone goes back as well, and its own letters may draw in more.
func planFor(ctx context.Context, each mail.Each, r fleet.RestoreRequest, question cellops.Question, cells selection) (restore.Plan, error) {
	plan, err := survey(ctx, each, question, cells, r.SkipLaterWrites)
	follows := plan.Reach().AlreadyUndone > 0 || r.Undo == 0 && len(question.Earlier) > 0
	if err != nil || r.Cell != nil || r.Scope.BeforeRelease != 0 || !follows {
		return plan, err
	}
	question.Again, question.Until, question.Earlier = true, time.Time{}, nil
	added, decided := plan.Moves(), map[cellops.CellID]bool{}
	for _, e := range plan.Entries {
		decided[e.Cell] = e.Take || e.Verdict == cellops.Imported
	}
	for len(added) > 0 {
		breaks, err := mail.Preview(ctx, each, mailPlan(r, added))
		if err != nil {
			return plan, err
		}
		var recipients selection
		for _, b := range breaks {
			if b.Kind == letters.Extra && !decided[b.To] && cells.has(b.To) {
				decided[b.To], recipients = true, append(recipients, selected{b.To, b.Recipient})
			}
		}
		if len(recipients) == 0 {
			break
		}
		slices.SortFunc(recipients, selected.compare)
		drawn, err := survey(ctx, each, question, recipients, r.SkipLaterWrites)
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
