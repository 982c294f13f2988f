package settle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/hold"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/mail"
	"sluice.dev/sluice/internal/node/restore"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/letters"
)

// settle queues what the order's senders owe, and returns the letters that cannot be set right.
func (p *round) settle(ctx context.Context, order letters.SettleOrder) (breaks []letters.Break, _ error) {
	targets := map[cellops.CellID]cellops.Position{}
	for _, move := range order.Moves {
		targets[move.Cell] = move.To
	}
	var mu sync.Mutex
	senderOf := func(pair letters.Pair) cellops.CellID { return pair.From.Cell }
	err := eachCell(ctx, order.Pairs, senderOf, func(ctx context.Context, _ int, pairs []letters.Pair) error {
		p.settler.pace.GiveWay(ctx)
		name, err := p.nameOf(ctx, pairs[0].From.Cell)
		if err != nil {
			return err
		}
		s := &sender{round: p, cell: name, target: targets[pairs[0].From.Cell], proof: kernel.Proved{}}
		for _, pair := range pairs {
			pair.From.Name = name
			found, err := s.settle(ctx, pair)
			if err != nil {
				return err
			}
			mu.Lock()
			breaks = append(breaks, found...)
			mu.Unlock()
		}
		return kernel.Prove(ctx, s.proof)
	})
	return breaks, err
}

// sender is a sender whose mail is being settled, with one recipient at a time. Either it or that recipient is held,
// so no letter between them is delivered meanwhile.
type sender struct {
	*round
	// cell is empty for a sender that has left no trace.
	cell string
	// target is where the restore takes it, if it does.
	target cellops.Position
	// proof is that of its last transaction, and so of all before. unproved is the weight of the letters queued since the last wait for one.
	proof    engine.Proof
	unproved int
	// past is nil until it is needed.
	past *letters.Past
}

// pastOnce reads the sender's past only once for all its recipients. unreadable is as in letters.Pair.
func (s *sender) pastOnce(ctx context.Context, unreadable bool) (letters.Past, error) {
	if s.past != nil {
		return *s.past, nil
	}
	var of cellops.Position
	if s.Preview {
		of = s.target
	}
	steps, err := s.settler.kernel.Engine.Steps(ctx, s.cell, wholeHistory)
	if restore.UnlessUnreadable(err) != nil {
		return letters.Past{}, err
	}
	past, err := letters.ReadPast(steps, of, s.Scope, unreadable, func(state cellops.Point) (*letters.Ledger, error) {
		ledger, err := s.ledgerAt(ctx, s.cell, state)
		if err != nil {
			return nil, restore.UnlessUnreadable(err)
		}
		return &ledger, nil
	})
	if err == nil {
		s.past = &past
	}
	return past, err
}

func (s *sender) settle(ctx context.Context, pair letters.Pair) ([]letters.Break, error) {
	var state cellops.Point
	var sent letters.Sent
	if s.cell != "" {
		present, err := s.open(ctx, pair.To)
		if restore.UnlessUnreadable(err) != nil {
			return nil, err
		}
		sent, pair.To.Name = present.sent, cmp.Or(pair.To.Name, present.to)
		pair.Unreadable = err != nil && (!s.Preview || !pair.From.Restored)
	}
	if s.Preview && pair.Sender != nil {
		pair.SentByNow = sent.Path
		state, sent = cellops.Point{Position: s.target}, pair.Sender.Target
	}
	history, err := s.history(ctx, pair, sent)
	if err != nil {
		return nil, err
	}
	if s.cell != "" && pair.NeedsSendersPast(history) {
		pair.Past, err = s.pastOnce(ctx, pair.Unreadable)
		if err != nil {
			return nil, err
		}
	}
	d := pair.Decide(sent, history)
	if err := s.withdraw(ctx, pair.To.Name, d.Withdrawn); restore.UnlessUnreadable(err) != nil {
		return nil, err
	}
	for _, span := range slices.Backward(d.Owed.Minus(sent.Waiting)) {
		found, err := s.requeue(ctx, state, pair.To.Name, span)
		if err != nil {
			return nil, err
		}
		d.Missing = d.Missing.Union(letters.Spans{span}.Minus(found))
	}
	return pair.Breaks(d), nil
}

// account is what the sender has sent to the recipient of that name.
type account struct {
	to   string
	sent letters.Sent
}

// open reads the sender's account with a recipient. From then on no earlier receipt can change what waits in it.
func (s *sender) open(ctx context.Context, to letters.End) (account, error) {
	return inTurn(ctx, s, func(c *kernel.Call) (a account, err error) {
		if !s.Preview {
			s.settler.mail.VoidReceipts(s.cell)
		}
		a.to = to.Name
		if a.to == "" {
			a.to, err = maildb.OutboxOf(c.DB).RecipientName(to.Cell)
		}
		if err == nil {
			a.sent, err = maildb.OutboxOf(c.DB).SentTo(to.Cell, a.to)
		}
		return a, err
	})
}

// inTurn runs one of the sender's transactions, and leaves the wait for the store until its last.
func inTurn[T any](ctx context.Context, s *sender, run func(*kernel.Call) (T, error)) (T, error) {
	result, proof, err := kernel.Commit(ctx, s.settler.kernel, sched.Background, s.cell, kernel.Job[T]{Run: func(c *kernel.Call) (none T, _ error) {
		if !s.Preview && !s.forRepair && !s.settler.holds.Restores.HoldsFor(s.Restore) {
			return none, hold.ErrRestoreOver
		}
		c.MarkIncidental() // A full fleet must be able to end a restore or a repair.
		return run(c)
	}})
	switch {
	case err == nil:
		s.proof = proof
	case kernel.IsDamage(err) || celldb.IsCorrupt(err):
		err = fmt.Errorf("%w: %w", restore.ErrUnreadable, err)
	}
	return result, err
}

func (s *sender) history(ctx context.Context, pair letters.Pair, sent letters.Sent) (cellops.Steps, error) {
	if s.cell == "" || !pair.NeedsHistory(sent) {
		return nil, nil
	}
	steps, err := s.settler.kernel.Engine.Steps(ctx, s.cell, wholeHistory)
	return s.Without(steps), restore.UnlessUnreadable(err)
}

func (s *sender) withdraw(ctx context.Context, to string, withdrawn letters.Spans) error {
	if s.Preview || len(withdrawn) == 0 {
		return nil
	}
	_, err := inTurn(ctx, s, func(c *kernel.Call) (struct{}, error) {
		timer, err := timerdb.Of(c.DB).Find(mail.Timer)
		if err == nil {
			err = maildb.OutboxOf(c.DB).Withdraw(to, withdrawn)
		}
		if err != nil {
			return struct{}{}, err
		}
		weight, _, err := maildb.OutboxOf(c.DB).Kept()
		if err != nil {
			return struct{}{}, err
		}
		now, kept := c.Calendar.ForTimers(), mail.KeptOf(timer)
		kept.Add(weight-kept.Weight, now)
		return struct{}{}, mail.Schedule(c, kept, now.UnixMilli(), now)
	})
	return err
}

// requeue puts letters of one run in front of those that wait, the newest first, and returns those that it has found.
// It looks in one state of the sender, and then in each earlier one that the last names.
func (s *sender) requeue(ctx context.Context, state cellops.Point, to string, wanted letters.Span) (all letters.Spans, _ error) {
	var second int64
	seen := map[cellops.Point]bool{}
	for to != "" && wanted.First <= wanted.Last {
		found, err := s.find(ctx, state, to, wanted)
		if err != nil {
			return all, restore.UnlessUnreadable(err)
		}
		if second != 0 && state.IsExact() && !found.Sent { // That start of the second was in another life, or one that a restore has undone.
			found = maildb.Found{Archived: second}
		}
		// A restore must end, so letters that the storage quota has no room for are missing.
		if err := s.putInFront(ctx, to, found.Letters); errors.Is(err, engine.ErrFull) {
			return all, nil
		} else if err != nil {
			return all, restore.UnlessUnreadable(err)
		}
		for _, letter := range found.Letters {
			all, wanted.Last = all.Union(letters.Spans{{Origin: letter.Origin, First: letter.Seq, Last: letter.Seq}}), letter.Seq-1
		}
		if found.More {
			continue
		}
		if second = found.Archived; second == 0 {
			break
		}
		seen[state] = true
		if state, err = s.startOf(ctx, second, state); err != nil || seen[state] {
			return all, restore.UnlessUnreadable(err)
		}
	}
	return all, nil
}

// startOf returns the sender's state at the start of a Unix second, as another of its states means that.
func (s *sender) startOf(ctx context.Context, second int64, later cellops.Point) (cellops.Point, error) {
	// A position, unlike a time, may be in the future, and has no step left out that a wrong clock has stamped.
	steps, err := s.settler.kernel.Engine.Steps(ctx, s.cell, cellops.Point{Position: cellops.Position{At: second}})
	start := cellops.Point{At: time.Unix(second, 0)}
	if len(steps) > 0 {
		start = cellops.Point{Position: steps[0].Before()}
	}
	if !later.IsZero() {
		count, _ := later.Find(steps) // It is before them all if it is not among them.
		steps = steps[:count]
	}
	if position, found := steps.LastStart(second); found {
		return cellops.Point{Position: position}, err
	}
	return start, err
}

func (s *sender) find(ctx context.Context, state cellops.Point, to string, wanted letters.Span) (maildb.Found, error) {
	if state.IsZero() {
		return inTurn(ctx, s, func(c *kernel.Call) (maildb.Found, error) {
			return maildb.OutboxOf(c.DB).Find(to, wanted, delivery.ParcelWeight)
		})
	}
	return restore.InState(ctx, s.settler.kernel, s.cell, state, func(db *celldb.Session, _ time.Duration) (maildb.Found, error) {
		return maildb.OutboxOf(db).Find(to, wanted, delivery.ParcelWeight)
	})
}

// putInFront leaves out letters that another attempt has queued, and those of a sender that has been deleted meanwhile.
// Now and then it waits until they are saved, lest it run far ahead of the store.
func (s *sender) putInFront(ctx context.Context, to string, found []maildb.Letter) error {
	if s.Preview || len(found) == 0 {
		return nil
	}
	_, err := inTurn(ctx, s, func(c *kernel.Call) (struct{}, error) {
		sent, err := maildb.OutboxOf(c.DB).SentTo(cellops.IDOf(to), to)
		first, waits := sent.Waiting.Tracked().Lowest()
		again := slices.DeleteFunc(slices.Clone(found), func(l maildb.Letter) bool {
			return !sent.Path.Has(l.Origin, l.Seq) || waits && l.Seq >= first
		})
		if err != nil || len(again) == 0 {
			return struct{}{}, err
		}
		return struct{}{}, maildb.OutboxOf(c.DB).PutInFront(to, again)
	})
	s.unproved += weightOf(found)
	if err == nil && s.unproved >= delivery.ParcelWeight {
		s.unproved, err = 0, kernel.Prove(ctx, s.proof)
	}
	return err
}

func weightOf(found []maildb.Letter) (weight int) {
	for _, letter := range found {
		weight += maildb.LetterWeight + len(letter.Payload)
	}
	return weight
}
