package runs

import (
	"cmp"
	"context"
	"errors"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/tasks"
)

// transacted is how a run's transaction has ended: with an entry, or else with the end of the leg.
type transacted struct {
	entry  *rundb.Item
	ending *report
}

// transact saves the entry in the app's own transaction, which therefore takes effect once.
func (l *leg) transact(c *kernel.Call, name string, f app.Closure) (app.Reply, error) {
	if entry, err := l.enter(rundb.Transact, name); entry != nil || err != nil {
		return answerOf(entry, err)
	}
	if err := l.mayGoOn(); err != nil {
		return app.Reply{}, err
	}
	done, err := tasks.TransactFor(l.line, kernel.Job[transacted]{
		Run: func(in *kernel.Call) (transacted, error) {
			r, err := runOf(in, l.name)
			if r.Number == 0 || err != nil {
				return transacted{}, err
			}
			kernel.State[starter](in).Run = r
			in.View.CausedBy(c.View.Onward())
			var out app.Outcome
			if err := in.RunApp(kernel.Event{Kind: "Transact"}, func(ctx context.Context) (err error) {
				out, err = in.Deliver(ctx, app.Event{Kind: app.OnTransact, Closure: f})
				return cmp.Or(err, delivery.CheckPayload("a result", out.Result))
			}); err != nil {
				return transacted{}, err
			}
			if err := chooseSuccessor(in); err != nil {
				return transacted{}, err
			}
			return l.recordIn(in, entryOf(rundb.Transact, name, out.Result, nil))
		},
		Undone: func(in *kernel.Call, _ transacted, failure error) (transacted, error) {
			switch {
			case errors.Is(failure, app.ErrProcessLost):
				return transacted{}, nil
			case mayPass(failure):
				return transacted{ending: stuck("transaction %q of run %q cannot be saved: %.200s", name, l.run.Function, failure)}, nil
			}
			return l.recordIn(in, entryOf(rundb.Transact, name, nil, failure))
		},
	})
	switch {
	case kernel.IsMoved(err):
		return app.Reply{}, l.end(&report{news: yields})
	case err != nil: // The next leg reads whether it has taken effect.
		return app.Reply{}, l.end(nil)
	case done.entry == nil:
		return app.Reply{}, l.end(done.ending)
	}
	return l.leave(*done.entry)
}

// mayPass reports whether a failure is the release's or the cell's, and not the answer of the app's code. It must not enter the journal for good.
func mayPass(failure error) bool {
	_, migrating := errors.AsType[*celldb.MigrationError](failure)
	return migrating || errors.Is(failure, kernel.ErrPanicked) || errors.Is(failure, kernel.ErrTimeout) || errors.Is(failure, celldb.ErrFull)
}

// recordIn looks for the run before and after, since the transaction may have cancelled it, or the entry be one too many.
func (l *leg) recordIn(in *kernel.Call, entry rundb.Item) (transacted, error) {
	r, err := runOf(in, l.name)
	if r.Number == 0 || err != nil {
		return transacted{}, err
	}
	if err := record(in, r, entry); err != nil {
		return transacted{}, err
	}
	if r, err = runOf(in, l.name); r.Number == 0 || in.DB.Deletion() != celldb.NoDeletion {
		return transacted{}, err
	}
	return transacted{entry: &entry}, nil
}
