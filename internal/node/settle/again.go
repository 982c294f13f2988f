package settle

import (
	"context"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/restore"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
	"sluice.dev/sluice/internal/protocol/purge"
)

// Again has a range's first senders queue the letters that a repair is about to cost their recipients. It returns the last
// of them if there are more. It passes over what damage hides, and what the senders' histories no longer have.
func (st *Settler) Again(ctx context.Context, o letters.AgainOrder) (next string, _ error) {
	if !st.kernel.App.Has(app.OnMail) {
		return "", nil
	}
	return inRound(ctx, st, letters.Scope{Range: o.Range, Preview: true}, func(p *round) (string, error) {
		p.Preview, p.forRepair = false, true
		return p.eachInPage(ctx, o.After, func() bool { return false }, func(ctx context.Context, name string) error {
			return p.again(ctx, name, o.Setbacks)
		})
	})
}

// AgainFrom is Again for some cells of a range that has just been repaired. Damage hid their letters until now.
func (st *Settler) AgainFrom(ctx context.Context, span keyspace.Range, senders []string, setbacks letters.Setbacks) error {
	if !st.kernel.App.Has(app.OnMail) || len(senders) == 0 || len(setbacks) == 0 {
		return nil
	}
	p := &round{settler: st, Scope: letters.Scope{Range: span}, forRepair: true}
	return eachCell(ctx, senders, cellops.IDOf, func(ctx context.Context, _ int, one []string) error { return p.again(ctx, one[0], setbacks) })
}

func (p *round) again(ctx context.Context, name string, setbacks letters.Setbacks) error {
	s := &sender{round: p, cell: name, proof: kernel.Proved{}}
	if err := restore.UnlessUnreadable(s.sendAgain(ctx, setbacks)); err != nil {
		return err
	}
	return kernel.Prove(ctx, s.proof)
}

func (s *sender) sendAgain(ctx context.Context, setbacks letters.Setbacks) error {
	// A letter whose receipt is on its way then waits, and one whose receipt has been booked is in the ledger.
	s.settler.mail.VoidReceipts(s.cell)
	ledger, err := s.ledgerAt(ctx, s.cell, cellops.Point{})
	if err != nil {
		return err
	}
	var recipients []letters.End
	for to := range ledger.Sent {
		since := setbacks.Since(to)
		if since == letters.Never {
			continue
		}
		purged, err := purge.Last(ctx, s.settler.purger.Store, to.Check)
		if err != nil {
			return err
		}
		// Safeguard: a purged cell's letters do not come again.
		recipients = append(recipients, letters.End{Cell: to, Until: max(since, purged)})
	}
	if len(recipients) == 0 {
		return nil
	}
	steps, err := s.settler.kernel.Engine.Steps(ctx, s.cell, wholeHistory)
	if err != nil {
		return err
	}
	owed, err := s.sentSince(ctx, cellops.CellSteps{Cell: s.cell, Steps: steps}, recipients)
	for i := 0; i < len(owed) && err == nil; i++ {
		err = restore.UnlessUnreadable(s.queueAgain(ctx, owed[i]))
	}
	return err
}

func (s *sender) queueAgain(ctx context.Context, owed letters.SentSince) error {
	name, err := s.recipientName(ctx, owed.To)
	if name == "" || err != nil {
		return err
	}
	present, err := s.open(ctx, letters.End{Cell: owed.To, Name: name})
	if err != nil {
		return err
	}
	for _, span := range slices.Backward(owed.Letters.Minus(present.sent.Waiting)) {
		if _, err := s.requeue(ctx, cellops.Point{}, name, span); err != nil {
			return err
		}
	}
	return nil
}

// recipientName looks in the sender's past too, since the recipient may have left no trace.
func (s *sender) recipientName(ctx context.Context, to cellops.CellID) (string, error) {
	type found struct {
		name     string
		archived int64
	}
	read := func(db *celldb.Session, _ time.Duration) (f found, err error) {
		if f.name, err = maildb.OutboxOf(db).RecipientName(to); err == nil {
			f.archived, err = maildb.OutboxOf(db).LastArchived(to)
		}
		return f, err
	}
	f, err := restore.InState(ctx, s.settler.kernel, s.cell, cellops.Point{}, read)
	if f.name != "" || f.archived == 0 || err != nil {
		return f.name, err
	}
	state, err := s.startOf(ctx, f.archived, cellops.Point{})
	if err == nil {
		f, err = restore.InState(ctx, s.settler.kernel, s.cell, state, read)
	}
	return f.name, err
}
