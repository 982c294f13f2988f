package nodetest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/mail"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

const (
	// After archived, delivered letters are only in their sender's history. After forgotten, nothing is left of a deleted cell.
	Archived  = mail.KeepFor + 5*time.Second
	Forgotten = 14 * time.Minute
)

// MailRestore is a restore whose controller is the test.
type MailRestore struct {
	*World
	ID        int
	ToOneTime bool
	Found     []cellops.Finding
	Moves     []letters.Move
	// meanwhile, if set, runs after the first round has asked about the first cell.
	Meanwhile func()
}

// PlanMail plans a restore of some cells, or of all.
func (w *World) PlanMail(q cellops.Question, only ...string) *MailRestore {
	r := &MailRestore{World: w, ID: int(w.IDs.Add(1)), ToOneTime: q.Undo == 0 && !q.At.IsZero()}
	q.IncludeDeleted = len(only) > 0
	for _, f := range Must(w.Restorer.FindInRange(w.T.Context(), keyspace.Root, q, func(cell string) bool { return only == nil || slices.Contains(only, cell) })) {
		if f.Verdict == cellops.Take {
			r.Found, r.Moves = append(r.Found, f), append(r.Moves, letters.Move{Cell: cellops.IDOf(f.Cell), To: f.To})
		}
	}
	return r
}

// Hold holds the plan's cells alone.
func (r *MailRestore) Hold() {
	notice := Restoring(r.ID)
	r.Announce(notice)
	planned := cellops.NarrowHold{ID: r.ID, Cells: map[keyspace.Range][]keyspace.Hash{keyspace.Root: nil}}
	for _, m := range r.Moves {
		planned.Cells[keyspace.Root] = append(planned.Cells[keyspace.Root], m.Cell.Hash)
	}
	slices.Sort(planned.Cells[keyspace.Root])
	Check(r.Holds.Restores.Narrow(r.T.Context(), planned))
}

func (r *MailRestore) TakeBack() {
	for _, f := range r.Found {
		r.Obey(OrderFor(r.ID, f))
	}
}

// Rounds returns the letters that are listed, each as "KIND FROM>TO FIRST-LAST".
func (r *MailRestore) Rounds(preview bool) (listed []string) {
	ctx, scope := r.T.Context(), letters.Scope{Range: keyspace.Root, Restore: r.ID, Preview: preview}
	var changes []letters.Changes
	for i := range r.Moves {
		changes = append(changes, Must(r.Settler.Changes(ctx, letters.ChangesOrder{Scope: scope, Moves: r.Moves[i : i+1]})).Cells...)
		if i == 0 && r.Meanwhile != nil {
			r.Meanwhile()
		}
	}
	if !preview {
		letters.AddSenders(changes, Must(r.Settler.Senders(ctx, letters.SendersOrder{Scope: scope, Recipients: letters.HiddenRecipients(changes)})).Sent)
	}
	pairs, breaks := letters.Join(changes, r.ToOneTime)
	for i, pair := range pairs {
		var target cellops.Position
		if m := slices.IndexFunc(r.Moves, func(m letters.Move) bool { return m.Cell == pair.To.Cell }); preview && m >= 0 {
			target = r.Moves[m].To
		}
		pairs[i] = pair.Answered(Must(r.Settler.Had(ctx, letters.HadOrder{Scope: scope, Questions: []letters.HadQuestion{pair.Question(target)}}))[0], scope)
	}
	slices.SortFunc(pairs, func(a, b letters.Pair) int { return a.From.Cell.Compare(b.From.Cell) })
	breaks = append(breaks, Must(r.Settler.Settle(ctx, letters.SettleOrder{Scope: scope, Pairs: pairs, Moves: r.Moves}))...)
	for _, b := range slices.SortedFunc(slices.Values(breaks), letters.Break.Compare) {
		listed = append(listed, fmt.Sprintf("%s %s>%s %d-%d", b.Kind, b.Sender, b.Recipient, b.First, b.Last))
	}
	return listed
}

func (r *MailRestore) Release() { r.Announce(cellops.Notice{Over: r.ID}) }

// Run carries the restore out, and checks that its preview and its settling list the same letters. It settles twice, as a new leader may.
func (r *MailRestore) Run(want ...string) (undo cellops.Question) {
	r.T.Helper()
	expect := func(what string, got []string) {
		r.T.Helper()
		if !slices.Equal(got, want) {
			r.T.Fatalf("%s lists %q, want %q", what, got, want)
		}
	}
	r.Hold()
	expect("the preview", r.Rounds(true))
	r.TakeBack()
	expect("settling", r.Rounds(false))
	expect("settling again", r.Rounds(false))
	r.Release()
	return cellops.Question{Undo: r.ID}
}

func BackTo(p cellops.Point) cellops.Question { return cellops.Question{Point: p} }

// Gated is a mailer whose cells take no mail while closed is set.
func Gated(closed *atomic.Bool) App {
	return Mailer(func(context.Context, string) error {
		if closed.Load() {
			return errors.New("closed")
		}
		return nil
	})
}

// PurgeAndReuse purges a cell, and gives its name to another user.
func (w *World) PurgeAndReuse(cell string) {
	Must(kernel.Transact(w.T.Context(), w.Kernel, sched.Request, cell, kernel.Job[bool]{Run: func(c *kernel.Call) (bool, error) { return true, overwrite.Delete(c, true) }}))
	for time.Sleep(time.Second); w.PurgeRound(); {
		time.Sleep(time.Minute)
	}
	time.Sleep(Forgotten)
	w.Expect(w.Script(cell, `INSERT INTO log VALUES ('newcomer')`), "200")
}
