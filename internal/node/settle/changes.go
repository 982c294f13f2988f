package settle

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/hold"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/mail"
	"sluice.dev/sluice/internal/node/purging"
	"sluice.dev/sluice/internal/node/restore"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
	"sluice.dev/sluice/internal/protocol/purge"
)

const (
	// parallelLedgers is how many cells one order about a restore's mail works on at once.
	parallelLedgers = 16
	// maxChangeEntries keeps an answer within the size of a call.
	maxChangeEntries = 20_000
)

// wholeHistory is a point before all of the history that is left. No restore has the ID, but Steps only needs a lower bound.
var wholeHistory = cellops.Point{BeforeRestore: cellops.MaxRestoreID + 1}

// round is the work for one order about a range. Package controller/restore/mail has the rounds.
type round struct {
	settler *Settler
	letters.Scope
	// names has those of the range's cells that exist, remnants included, and held the ranges that the node had then.
	names map[cellops.CellID]string
	held  []keyspace.Range
	// damaged has those of held whose cells are not known.
	damaged cellops.Damaged
	// forRepair says that the order is no restore's, and needs none of its holds.
	forRepair bool
}

// Settler carries out a node's part in setting mail right after a restore.
type Settler struct {
	kernel *kernel.Live
	mail   *mail.Service
	holds  *hold.Holds
	purger *purging.Purger
	pace   *restore.Pace
}

// NewSettler returns one that works at the pace of the node's restores.
func NewSettler(k *kernel.Live, m *mail.Service, holds *hold.Holds, purger *purging.Purger, pace *restore.Pace) *Settler {
	return &Settler{k, m, holds, purger, pace}
}

// Mount serves the orders of each round.
func (st *Settler) Mount(mux *http.ServeMux) {
	rpc.Handle(mux, letters.ChangesPath, st.Changes)
	rpc.Handle(mux, letters.LocatePath, st.Locate)
	rpc.Handle(mux, letters.SendersPath, st.Senders)
	rpc.Handle(mux, letters.HadPath, st.Had)
	rpc.Handle(mux, letters.SettlePath, st.Settle)
	rpc.Handle(mux, letters.ClaimsPath, st.Claims)
	rpc.Handle(mux, letters.CheckPath, st.Check)
	rpc.Handle(mux, letters.AgainPath, st.Again)
}

// Changes says how a restore changes what its cells have sent and had.
func (st *Settler) Changes(ctx context.Context, o letters.ChangesOrder) (letters.ChangesAnswer, error) {
	return inRound(ctx, st, o.Scope, func(p *round) (letters.ChangesAnswer, error) { return p.changes(ctx, o) })
}

// Locate finds the cells of a range that are known only by their checks.
func (st *Settler) Locate(ctx context.Context, o letters.LocateOrder) ([]cellops.CellID, error) {
	return inRound(ctx, st, o.Scope, func(p *round) ([]cellops.CellID, error) { return p.locate(o.Cells), nil })
}

// Had says which letters some recipients have had.
func (st *Settler) Had(ctx context.Context, o letters.HadOrder) ([]letters.HadAnswer, error) {
	return inRound(ctx, st, o.Scope, func(p *round) ([]letters.HadAnswer, error) { return p.had(ctx, o.Questions) })
}

// Settle queues what some senders owe, and returns the letters that cannot be set right.
func (st *Settler) Settle(ctx context.Context, o letters.SettleOrder) ([]letters.Break, error) {
	return inRound(ctx, st, o.Scope, func(p *round) ([]letters.Break, error) { return p.settle(ctx, o) })
}

func inRound[T any](ctx context.Context, st *Settler, scope letters.Scope, work func(*round) (T, error)) (none T, _ error) {
	if !scope.Range.Valid() || !scope.Preview && scope.Restore <= 0 {
		return none, command.Refuse(http.StatusBadRequest, errors.New("an order about mail needs a range and a restore"))
	}
	st.kernel.Stats.Visit()
	st.pace.GiveWay(ctx)
	cells, held, err := st.kernel.Engine.Cells(ctx)
	damaged, partial := errors.AsType[cellops.Damaged](err)
	if err != nil && !partial {
		return none, command.ForOperator(nil, err, false)
	}
	for span := range damaged {
		held = append(held, span)
	}
	p := &round{settler: st, Scope: scope, names: map[cellops.CellID]string{}, held: held, damaged: damaged}
	for _, cell := range cells {
		if scope.Range.Contains(keyspace.HashOf(cell.Name)) {
			p.names[cellops.IDOf(cell.Name)] = cell.Name
		}
	}
	result, err := work(p)
	if errors.As(err, new(*rpc.Error)) {
		return none, err
	}
	return result, command.ForOperator(nil, err, false)
}

// nameOf is findName that also returns an empty name if damage hides it.
func (p *round) nameOf(ctx context.Context, id cellops.CellID) (string, error) {
	name, err := p.findName(ctx, id)
	return name, restore.UnlessUnreadable(err)
}

// findName returns an empty name for a cell that neither exists nor has any history.
func (p *round) findName(ctx context.Context, id cellops.CellID) (string, error) {
	if name, ok := p.names[id]; ok {
		return name, nil
	}
	if !slices.ContainsFunc(p.held, func(span keyspace.Range) bool { return span.Contains(id.Hash) }) {
		return "", &engine.MovedError{}
	}
	cells, err := p.settler.kernel.Engine.StepsIn(ctx, keyspace.At(id.Hash, keyspace.MaxDepth), wholeHistory)
	for _, c := range cells {
		if cellops.IDOf(c.Cell) == id {
			return c.Cell, nil
		}
	}
	return "", err
}

// locate returns the IDs of the range's cells that have the Check of a wanted one.
func (p *round) locate(wanted []cellops.CellID) (found []cellops.CellID) {
	checks := map[letters.Check]bool{}
	for _, id := range wanted {
		checks[id.Check] = true
	}
	for id := range p.names {
		if checks[id.Check] {
			found = append(found, id)
		}
	}
	return found
}

func (p *round) changes(ctx context.Context, order letters.ChangesOrder) (answer letters.ChangesAnswer, _ error) {
	room, skip := maxChangeEntries, max(order.Skip, 0)
	for moves := range slices.Chunk(order.Moves, parallelLedgers) {
		found := make([]*letters.Changes, len(moves))
		group, ctx := errgroup.WithContext(ctx)
		for i, move := range moves {
			group.Go(func() (err error) {
				found[i], err = p.changesOf(ctx, move)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return answer, err
		}
		for _, changes := range found {
			if changes != nil {
				part := changes.Part(skip, room)
				answer.Cells, room = append(answer.Cells, part), room-part.Entries()
				if given := skip + part.Entries(); given < changes.Entries() {
					answer.Skip = given
					return answer, nil
				}
			}
			answer.Done, skip = answer.Done+1, 0
		}
	}
	return answer, nil
}

// changesOf returns nil for a cell that the restore has not taken, or in a preview cannot take.
func (p *round) changesOf(ctx context.Context, move letters.Move) (*letters.Changes, error) {
	p.settler.pace.GiveWay(ctx)
	name, err := p.nameOf(ctx, move.Cell)
	if name == "" {
		return nil, err
	}
	steps, err := p.settler.kernel.Engine.Steps(ctx, name, cellops.Point{Position: move.To})
	if err != nil && restore.UnlessUnreadable(err) == nil && !p.Preview { // The target may have expired since the cell was restored.
		steps, err = p.settler.kernel.Engine.Steps(ctx, name, wholeHistory)
	}
	states, taken := letters.StatesOf(steps, move.To, p.Scope)
	if err != nil || !taken {
		return nil, restore.UnlessUnreadable(err)
	}
	if states.Forks {
		steps, err = p.settler.kernel.Engine.Steps(ctx, name, wholeHistory)
		if err == nil {
			states = states.Across(steps)
		} else if restore.UnlessUnreadable(err) != nil {
			return nil, err
		}
	}
	target, err := p.ledgerAt(ctx, name, states.Target)
	if err != nil {
		return nil, restore.UnlessUnreadable(err)
	}
	former, err := p.formerLedgers(ctx, name, states.Former)
	if err != nil {
		return nil, err
	}
	earlier, err := p.readableLedgers(ctx, name, states.Earlier)
	if err != nil {
		return nil, err
	}
	changes := &letters.Changes{Cell: move.Cell, Name: name, Until: states.Until, Forks: states.Forks}
	changes.Sent, changes.Had = letters.Compare(former, target, earlier)
	changes.Hidden = len(former) == 0 && (p.settler.kernel.App.Has(app.OnMail) || changes.Entries() > 0)
	return changes, nil
}

// formerLedgers returns none if the first state cannot be read.
func (p *round) formerLedgers(ctx context.Context, cell string, states []cellops.Point) ([]letters.Ledger, error) {
	first, err := p.ledgerAt(ctx, cell, states[0])
	if err != nil {
		return nil, restore.UnlessUnreadable(err)
	}
	rest, err := p.readableLedgers(ctx, cell, states[1:])
	return append([]letters.Ledger{first}, rest...), err
}

// pastLedgers has those of a cell's letters.EarlierLives, and of its letters.Replaced states. hidden is as letters.HadAnswer.EarlierHidden.
type pastLedgers struct {
	earlier, replaced []letters.Ledger
	hidden            bool
}

func (p *round) pastLedgers(ctx context.Context, cell string, of cellops.Position) (past pastLedgers, _ error) {
	steps, err := p.settler.kernel.Engine.Steps(ctx, cell, wholeHistory)
	if err != nil {
		return pastLedgers{hidden: kernel.IsDamage(err)}, restore.UnlessUnreadable(err)
	}
	for _, life := range letters.EarlierLives(steps, of) {
		switch ledger, err := p.ledgerAt(ctx, cell, life); {
		case err == nil:
			past.earlier = append(past.earlier, ledger)
		case restore.UnlessUnreadable(err) != nil:
			return past, err
		case !errors.Is(err, cellops.ErrOutsideHistory):
			past.hidden = true
		}
	}
	past.replaced, err = p.readableLedgers(ctx, cell, letters.Replaced(steps))
	return past, err
}

func (p *round) readableLedgers(ctx context.Context, cell string, states []cellops.Point) (all []letters.Ledger, _ error) {
	for _, state := range states {
		if ledger, err := p.ledgerAt(ctx, cell, state); err == nil {
			all = append(all, ledger)
		} else if restore.UnlessUnreadable(err) != nil {
			return nil, err
		}
	}
	return all, nil
}

func (p *round) ledgerAt(ctx context.Context, cell string, at cellops.Point) (letters.Ledger, error) {
	return restore.InState(ctx, p.settler.kernel, cell, at, func(db *celldb.Session, age time.Duration) (letters.Ledger, error) {
		return maildb.LedgerOf(db, age, p.settler.kernel.Calendar.Now())
	})
}

func (p *round) had(ctx context.Context, questions []letters.HadQuestion) ([]letters.HadAnswer, error) {
	answers := make([]letters.HadAnswer, len(questions))
	err := eachCell(ctx, questions, func(q letters.HadQuestion) cellops.CellID { return q.To }, func(ctx context.Context, first int, asked []letters.HadQuestion) error {
		p.settler.pace.GiveWay(ctx)
		its := answers[first : first+len(asked)]
		if err := p.answer(ctx, asked, its); err != nil || !slices.ContainsFunc(asked, func(q letters.HadQuestion) bool { return q.Purged }) {
			return err
		}
		// A purge leaves its record before it erases anything, so this must be read last.
		purged, err := purge.Last(ctx, p.settler.purger.Store, asked[0].To.Check)
		for i := range its {
			its[i].Purged = purged
		}
		return err
	})
	return answers, err
}

// answer fills in what one cell has had. It leaves the answers empty if the cell has left no trace.
func (p *round) answer(ctx context.Context, asked []letters.HadQuestion, answers []letters.HadAnswer) error {
	name, err := p.findName(ctx, asked[0].To)
	if name == "" {
		for i := range answers {
			answers[i].Hidden = kernel.IsDamage(err)
		}
		return restore.UnlessUnreadable(err)
	}
	var past pastLedgers
	if slices.ContainsFunc(asked, func(q letters.HadQuestion) bool { return q.Earlier }) {
		past, err = p.pastLedgers(ctx, name, asked[0].Target)
		if err != nil {
			return err
		}
	}
	// Mail goes on during a preview, so the present may have letters that came after the first round found no change.
	var target []letters.Ledger
	if to := asked[0].Target; to != (cellops.Position{}) {
		target, err = p.readableLedgers(ctx, name, []cellops.Point{{Position: to}})
		if err != nil {
			return err
		}
	}
	present, err := restore.InPresent(ctx, p.settler.kernel, name, func(c *kernel.Call) (map[cellops.CellID]letters.Had, error) { return hadFrom(c, asked) })
	for i, q := range asked {
		had := present[q.From]
		answer := letters.HadAnswer{Name: name, Had: had, Earlier: hadInAny(past.earlier, q.From), Once: hadInAny(past.replaced, q.From).Union(had.Letters)}
		answer.EarlierHidden = q.Earlier && past.hidden
		if len(target) > 0 {
			answer.Had = target[0].Had[q.From.Check]
		} else {
			answer.Hidden = err != nil
		}
		answers[i] = answer
	}
	return restore.UnlessUnreadable(err)
}

func hadInAny(ledgers []letters.Ledger, from cellops.CellID) (had letters.Spans) {
	for _, ledger := range ledgers {
		had = had.Union(ledger.Had[from.Check].Letters)
	}
	return had
}

func hadFrom(c *kernel.Call, questions []letters.HadQuestion) (map[cellops.CellID]letters.Had, error) {
	all := map[cellops.CellID]letters.Had{}
	for _, q := range questions {
		had, err := maildb.InboxOf(c.DB).HadFrom(q.From, c.View.Age(), c.Calendar.Now())
		if err != nil {
			return nil, err
		}
		all[q.From] = had
	}
	return all, nil
}

// eachCell calls do with each run of items that are about one cell, and the index of its first. It works on several cells at once.
func eachCell[Item any](ctx context.Context, items []Item, cellOf func(Item) cellops.CellID, do func(context.Context, int, []Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelLedgers)
	for next := 0; next < len(items); {
		first := next
		for next < len(items) && cellOf(items[next]) == cellOf(items[first]) {
			next++
		}
		run := items[first:next]
		group.Go(func() error { return do(ctx, first, run) })
	}
	return group.Wait()
}
