package settle

import (
	"cmp"
	"context"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/restore"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/letters"
)

// Senders says what a range's cells have sent to some damaged ones. It reads only those that have had mail of any kind
// since, and passes over what damage hides.
func (st *Settler) Senders(ctx context.Context, o letters.SendersOrder) (letters.SendersAnswer, error) {
	return inRound(ctx, st, o.Scope, func(p *round) (letters.SendersAnswer, error) { return p.senders(ctx, o) })
}

func (p *round) senders(ctx context.Context, o letters.SendersOrder) (answer letters.SendersAnswer, _ error) {
	if len(o.Recipients) == 0 {
		return answer, nil
	}
	first := slices.MinFunc(o.Recipients, func(a, b letters.End) int { return cmp.Compare(a.Until, b.Until) })
	var cells []cellops.CellSteps
	err := p.settler.kernel.Engine.VisitSteps(ctx, o.Range, cellops.Point{Position: cellops.Position{At: first.Until}}, func(c cellops.CellSteps) {
		if c.Cell > o.After && slices.ContainsFunc(c.Steps, func(s cellops.Step) bool { return s.MovedMail }) {
			cells = append(cells, c)
		}
	})
	if err != nil {
		return answer, restore.UnlessUnreadable(err)
	}
	slices.SortFunc(cells, func(a, b cellops.CellSteps) int { return cmp.Compare(a.Cell, b.Cell) })
	began := time.Now()
	for _, c := range cells {
		p.settler.pace.GiveWay(ctx)
		sent, err := p.sentSince(ctx, c, o.Recipients)
		if restore.UnlessUnreadable(err) != nil {
			return answer, err
		}
		if answer.Sent = append(answer.Sent, sent...); len(answer.Sent) >= maxChangeEntries || time.Since(began) >= claimsTime {
			answer.Next = c.Cell
			break
		}
	}
	return answer, nil
}

func (p *round) sentSince(ctx context.Context, sender cellops.CellSteps, recipients []letters.End) (all []letters.SentSince, _ error) {
	present, err := p.ledgerAt(ctx, sender.Cell, cellops.Point{})
	if err != nil {
		return nil, err
	}
	for _, to := range recipients {
		later := slices.IndexFunc(sender.Steps, func(s cellops.Step) bool { return s.At >= to.Until })
		if later < 0 || len(present.Sent[to.Cell].Path) == 0 {
			continue
		}
		earlier, err := p.ledgerAt(ctx, sender.Cell, cellops.Point{Position: sender.Steps[later].Before()})
		if err != nil {
			return all, err
		}
		if since := present.Sent[to.Cell].Since(earlier.Sent[to.Cell]); len(since) > 0 {
			all = append(all, letters.SentSince{From: cellops.IDOf(sender.Cell), To: to.Cell, Letters: since})
		}
	}
	return all, nil
}
