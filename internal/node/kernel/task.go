package kernel

import (
	"cmp"
	"context"
	"runtime/pprof"
	"strconv"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/blackbox"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/tracing"
)

// Task is app code that runs for a cell outside any transaction, for as long as it likes.
type Task struct {
	Cell string
	// Route names its kind in the evidence.
	Route string
	// Closure's name identifies the task in the black box.
	Closure app.Closure
	// Cause is from View.Onward.
	Cause tracing.Cause
	// State is a pointer, which [StateIfAny] finds in the task's call.
	State any
	// Run delivers the task to the app.
	Run func(context.Context, *Call) error
}

// RunTask runs a task once proof is in, in a goroutine that is for nothing else. If life ends first, the task has been cut short.
func (k *Live) RunTask(life context.Context, proof engine.Proof, t Task) (err error) {
	k.Stats.tasks.Add(1)
	defer k.Stats.tasks.Add(-1)
	if err := Prove(life, proof); err != nil {
		return err
	}
	hash := keyspace.HashOf(t.Cell)
	e := NewEvent("task", t.Closure.Name(), 0)
	noted := k.Running.addTask(hash, e.ID)
	if noted {
		defer unlessDying(func() { k.Running.taskReturned(hash, e.ID, life.Err() == nil) })
	}
	c := k.newCall(&View{Cell: t.Cell, stamp: k.Stamp(), began: time.Now(), Conduct: Conduct{call: evidence.Call{Work: evidence.Tasks, Route: t.Route}}})
	c.View.CausedBy(t.Cause)
	c.states = append(c.states, t.State)
	ctx := pprof.WithLabels(life, pprof.Labels(blackbox.TaskLabel, strconv.FormatUint(uint64(hash), 10)))
	pprof.SetGoroutineLabels(ctx) // It stays to the goroutine's end, so that the trace of any death has it.
	err = c.lend(ctx, func(ctx context.Context) error { return t.Run(ctx, c) })
	c.View.Conduct.note(func(call *evidence.Call) {
		if err != nil { // Its text may have a user's data, and nothing says which words those are.
			call.Ending, call.Line = evidence.Failure, cmp.Or(call.Line, "the task returned an error")
		}
		if life.Err() == nil && !c.View.Conduct.excused {
			k.Tell(t.Cell, *call)
		}
	})
	if span := k.spanOf(c.View, "task", err); span != nil {
		k.Spans.Add(*span)
	}
	return err
}
