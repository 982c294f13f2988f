package repair

import (
	"context"
	"slices"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

// HoldMail keeps letters from the cells that a repair of a range would overwrite, and says how far that would take them back.
func (s *Server) HoldMail(ctx context.Context, span keyspace.Range) (none damage.MailHold, _ error) {
	loss, err := s.Loss(ctx, span)
	if err != nil {
		return none, err
	}
	cells, tenure := namesOf(loss), context.Background()
	if needsHold(loss) {
		job := kernel.Job[context.Context]{Blind: true, Run: func(c *kernel.Call) (context.Context, error) { return c.View.Tenure(), nil }}
		if tenure, _, err = kernel.Commit(engine.ForRepair(ctx), s.kernel, sched.Background, loss.Cells[0].Name, job); err != nil {
			return none, err
		}
	} else {
		cells = nil
	}
	// The hold ends by itself if the damage is put back.
	lasts := func() bool { return tenure.Err() == nil && slices.Contains(s.kernel.Engine.Damaged(), span) }
	return damage.MailHold{Token: s.holds.Hold(span, cells, lasts), Setback: setbackOf(loss)}, nil
}

func namesOf(loss damage.Loss) map[string]bool {
	cells := map[string]bool{}
	for _, c := range loss.Cells {
		cells[c.Name] = true
	}
	return cells
}

// senders returns the cells that have gone back to states of their own. One from a backup owes nothing, since no recipient goes back further than that backup.
func (j *job) senders() (names []string) {
	for _, c := range j.loss.Cells {
		if !c.Left.IsZero() && !c.Purged && !j.fromBackup[c.Name] {
			names = append(names, c.Name)
		}
	}
	return names
}

// needsHold is false for a range that has lost its list of cells, which takes no letter on any node until it is repaired.
func needsHold(loss damage.Loss) bool { return !loss.Whole && len(loss.Cells) > 0 }

// checkHold refuses a repair if its cells may have taken letters since their senders were asked.
func (s *Server) checkHold(loss damage.Loss, token string) error {
	// Safeguard: a repair needs its hold on mail to have lasted.
	if token != "" && needsHold(loss) && !s.holds.HasLasted(loss.Range, token) {
		return damage.ErrHoldLost
	}
	return nil
}

func setbackOf(loss damage.Loss) letters.Setback {
	s := letters.Setback{Range: loss.Range, Others: letters.Never}
	if loss.Whole {
		s.Others = damage.LettersSince(loss.Merged)
	}
	for name, second := range loss.Deleted {
		s.Cells = append(s.Cells, letters.CellSetback{Cell: cellops.IDOf(name), Since: second + 1})
	}
	for _, c := range loss.Cells {
		if _, deleted := loss.Deleted[c.Name]; !deleted { // Without a state that is left, its second is zero.
			s.Cells = append(s.Cells, letters.CellSetback{Cell: cellops.IDOf(c.Name), Since: damage.LettersSince(c.Left.Unix())})
		}
	}
	slices.SortFunc(s.Cells, func(a, b letters.CellSetback) int { return a.Cell.Compare(b.Cell) })
	for _, c := range loss.Cells {
		if c.Purged {
			s.Set(cellops.IDOf(c.Name), letters.Never)
		}
	}
	return s
}
