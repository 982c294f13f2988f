package runs

import (
	"cmp"
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
)

const (
	maxSignals     = 1000
	microsPerMilli = 1000
)

var errTooManySignals = fmt.Errorf("the run has %d signals that it has not waited for, or its journal would have over %d MiB", maxSignals, MaxJournalBytes>>20)

// Signal implements sluice.SignalRun.
func Signal(c *kernel.Call, id, event string, payload []byte) error {
	if err := cmp.Or(checkName("an event's name", event), delivery.CheckPayload("a signal", payload)); err != nil {
		return err
	}
	return command(c, id, func(table rundb.Table, r rundb.Run) error {
		if !isLive(r) {
			return app.ErrNoRun
		}
		if waiting, err := table.Length(r, rundb.Signals); err != nil || waiting >= maxSignals || r.JournalBytes+int64(len(payload)) > MaxJournalBytes {
			return cmp.Or(err, errTooManySignals)
		}
		return giveSignals(c, r, []rundb.Item{{Seq: now(c) * microsPerMilli, Name: event, Data: payload}})
	})
}

// giveSignals adds signals after those that a run has, and saves the run.
func giveSignals(c *kernel.Call, r rundb.Run, signals []rundb.Item) error {
	if len(signals) == 0 {
		return nil
	}
	for _, signal := range signals {
		r.JournalBytes += int64(len(signal.Data))
		if r.State == rundb.Waiting && r.Wait.Kind == rundb.WaitFor && r.Wait.Name == signal.Name {
			r.Due = now(c)
		}
		if err := rundb.Of(c.DB).Append(r, rundb.Signals, signal); err != nil {
			return err
		}
	}
	return rundb.Of(c.DB).Save(r)
}

// signalFor returns the signal that ends a run's wait. One that came after the wait's deadline is left for the next wait, however late the run wakes.
func signalFor(c *kernel.Call, r rundb.Run) (_ rundb.Item, found bool, _ error) {
	if r.Wait.Kind != rundb.WaitFor {
		return rundb.Item{}, false, nil
	}
	first, err := rundb.Of(c.DB).FirstNamed(r, rundb.Signals, r.Wait.Name)
	if len(first) == 0 || err != nil {
		return rundb.Item{}, false, err
	}
	// While the wait lasts, no signal is late, whatever the clock of the node that took it said.
	return first[0], min(first[0].Seq/microsPerMilli, now(c)) < r.Wait.Until, nil
}

// starter is the state of a run's own transaction. While the app's code runs there, it has that run as the transaction found it.
type starter struct {
	rundb.Run
	// started has the ids of the runs that the transaction has started, also under savepoints that it has undone.
	started []string
}

// succeed has the next run of an id take the place of the one that has ended, if that one's own transaction starts it. It returns the signals that were left.
// Any other run of that id is a new job, which an approval that was meant for the last must not reach.
func succeed(c *kernel.Call, ended, next rundb.Run) ([]rundb.Item, error) {
	if own := kernel.StateIfAny[starter](c); own == nil || own.ID != ended.ID {
		return nil, nil
	}
	if err := rundb.Of(c.DB).ReplaceSuccessor(ended, next); err != nil {
		return nil, err
	}
	return rundb.Of(c.DB).From(ended, rundb.Signals, 0)
}

// noteStart is called for each new run.
func noteStart(c *kernel.Call, id string) {
	if own := kernel.StateIfAny[starter](c); own != nil {
		own.started = append(own.started, id)
	}
}

// chooseSuccessor is called when the app's code in a run's transaction is over. The successor is the last run that the transaction
// has started with the run's function. If the transaction has cancelled its run and started no such run, any function will do.
func chooseSuccessor(c *kernel.Call) error {
	table, state := rundb.Of(c.DB), kernel.State[starter](c)
	own := *state
	*state = starter{}
	r, err := table.Find(own.ID)
	if err != nil || r.Nonce != own.Nonce { // A run of the same id has inherited its signals.
		return err
	}
	var successor rundb.Run
	for _, id := range own.started {
		next, err := table.Find(id)
		if err != nil {
			return err
		}
		if isLive(next) && id != r.ID && (next.Function == r.Function || !isLive(r) && successor.Function != r.Function) {
			successor = next
		}
	}
	if successor.Number != 0 {
		err = cmp.Or(table.Clear(r, rundb.Successor), table.Append(r, rundb.Successor, rundb.Item{Name: successor.ID, Data: []byte(successor.Nonce)}))
	}
	if err != nil || isLive(r) {
		return err
	}
	return bequeathSignals(c, r)
}

// bequeathSignals gives the signals that a run has left at its end to its successor. Without one, they stay until the run is forgotten.
func bequeathSignals(c *kernel.Call, ended rundb.Run) error {
	if own := kernel.StateIfAny[starter](c); own != nil && own.Nonce == ended.Nonce {
		return nil // It is left to chooseSuccessor.
	}
	table := rundb.Of(c.DB)
	heir, err := heirOf(table, ended)
	if heir.Number == 0 || err != nil {
		return err
	}
	left, leftErr := table.From(ended, rundb.Signals, 0)
	own, ownErr := table.From(heir, rundb.Signals, 0)
	if err := cmp.Or(leftErr, ownErr, table.Clear(ended, rundb.Signals), table.Clear(heir, rundb.Signals)); err != nil {
		return err
	}
	for _, signal := range own {
		heir.JournalBytes -= int64(len(signal.Data))
	}
	all := slices.Concat(left, own)
	slices.SortStableFunc(all, func(a, b rundb.Item) int { return cmp.Compare(a.Seq, b.Seq) })
	return giveSignals(c, heir, all)
}

// heirOf returns the first in a run's line of successors that has not ended, or the zero Run.
func heirOf(table rundb.Table, r rundb.Run) (rundb.Run, error) {
	for passed := map[string]bool{}; r.Number != 0 && !passed[r.ID]; {
		passed[r.ID] = true
		successor, err := table.From(r, rundb.Successor, 0)
		if len(successor) == 0 || err != nil {
			return rundb.Run{}, err
		}
		if r, err = table.Find(successor[0].Name); r.Nonce != string(successor[0].Data) || err != nil { // Its id may have gone to a new job.
			return rundb.Run{}, err
		} else if isLive(r) {
			return r, nil
		}
	}
	return rundb.Run{}, nil
}
