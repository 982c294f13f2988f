package sealed

import (
	"context"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/compare"
)

// counter is a row in the copy that counts the undoable effects so far. A savepoint that undoes some of them sets it back.
const counter = timerdb.Own + "effects"

// effects has what an event has asked for. A handler that has been abandoned may still add to it.
type effects struct {
	mu sync.Mutex
	// No savepoint undoes a signal, a deletion or sluice.Go.
	undoable, others []app.Effect
}

// Do implements kernel.Hooks. Timers are not noted here, but read from the cell afterwards.
func (r *run) Do(ctx context.Context, c *kernel.Call, e app.Effect) (app.Reply, error) {
	answer, err := r.Set.Do(ctx, c, e)
	if err != nil {
		return answer, err
	}
	return answer, c.WhileAppRuns(func() error { return r.asked.add(c, e) })
}

func (all *effects) add(c *kernel.Call, e app.Effect) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	e.Data = slices.Clone(e.Data)
	switch e.Op {
	case app.Signal, app.SignalTo, app.Go, app.Delete, app.Purge:
		all.others = append(all.others, e)
	case app.Mail, app.Emit, app.Send, app.Broadcast, app.CloseSocket, app.Start, app.StartRun, app.SignalRun, app.CancelRun:
		if err := all.dropUndone(c); err != nil {
			return err
		}
		all.undoable = append(all.undoable, e)
		return timerdb.Of(c.DB).Set(timerdb.Timer{Name: counter, Due: int64(len(all.undoable))})
	}
	return nil
}

// dropUndone needs mu.
func (all *effects) dropUndone(c *kernel.Call) error {
	standing, err := timerdb.Of(c.DB).Find(counter)
	all.undoable = all.undoable[:min(int(standing.Due), len(all.undoable))]
	return err
}

// take returns those that stand at the end of a transaction, and forgets them.
func (all *effects) take(c *kernel.Call) (standing []app.Effect, err error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.undoable) > 0 {
		if err = all.dropUndone(c); err == nil {
			err = timerdb.Of(c.DB).Cancel(counter)
		}
	}
	standing, all.undoable, all.others = slices.Concat(all.undoable, all.others), nil, nil
	return standing, err
}

// noteEffects returns the tasks among them.
func (result *Result) noteEffects(standing []app.Effect) (tasks []app.Closure) {
	for _, e := range standing {
		switch order := (compare.RunOrder{ID: e.Name, Name: e.Topic, Payload: e.Data}); e.Op {
		case app.Mail:
			result.Letters = append(result.Letters, compare.Letter{To: e.Name, Payload: e.Data})
		case app.Emit:
			result.Entries = append(result.Entries, e.Data)
		case app.Send, app.SignalTo:
			result.Sent = append(result.Sent, e.Data)
		case app.Broadcast, app.Signal:
			result.Broadcast = append(result.Broadcast, e.Data)
		case app.CloseSocket:
			result.Closes++
		case app.Go, app.Start:
			tasks = append(tasks, e.Closure)
		case app.StartRun:
			result.Started = append(result.Started, order)
		case app.SignalRun:
			result.Signalled = append(result.Signalled, order)
		case app.CancelRun:
			result.Stopped = append(result.Stopped, order)
		case app.Delete, app.Purge:
			result.DeletesCell = true
		}
	}
	result.Tasks = len(tasks)
	result.Runs = compare.RunOrders{Started: len(result.Started), Signalled: len(result.Signalled), Cancelled: len(result.Stopped)}
	return tasks
}
