package kernel

import (
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/telemetry"
	"sluice.dev/sluice/internal/base/workers"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/blackbox"
	"sluice.dev/sluice/internal/node/memo"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/tracing"
)

// Live is the kernel that serves a node's cells: it commits what its transactions write.
type Live struct {
	*Program
	// Engine is for all that needs no transaction. Only the kernel calls its Begin.
	Engine    engine.Engine
	Scheduler *sched.Scheduler
	Clock     clock.Clock

	Running    *Running
	Stats      *Stats
	Evidence   *evidence.Tally
	Migrations Migrations
	Memos      *memo.Store
	Spans      tracing.Recorder
	Pending    tracing.Pending

	hooks     Hooks
	liveHooks LiveHooks
	ctx       context.Context
	stop      context.CancelCauseFunc
	workers   workers.Pool
	heavy     heavyMigrations
	// migrationsOfRows is the most migrations that a cell had before one that touched rows, plus one. It is zero until the node has seen any.
	migrationsOfRows atomic.Int64
	complaints       telemetry.Flood
	lastStamp        atomic.Pointer[spelledStamp]
}

// NewLive returns a kernel that runs until the engine stops or Close is called. It reads only Node, Dir, Limits, FixedTimes, Traced and Confined of config.
// SetHooks must be called before any transaction.
func NewLive(runtime app.Runtime, e engine.Engine, config launch.Config) (*Live, error) {
	program, list, err := NewProgram(runtime, config, e.Time())
	if err != nil {
		return nil, err
	}
	k := &Live{
		Program: program,
		Engine:  e, Scheduler: sched.New(config.Limits), Clock: clock.System(),
		Stats: newStats(), Evidence: evidence.NewTally(), Memos: memo.NewStore(config.Limits.MemoryBytes / memoShare),
	}
	handlers := k.Scheduler.Gate.Most() + k.Scheduler.Gate.Overdraft() + k.Scheduler.GateOf(sched.Question).Most()
	k.Running = newRunning(handlers, openBox(e.Context(), config, slotsFor(handlers)))
	k.Running.mostLingering = lingeringEach * k.Scheduler.Gate.Most() // Questions have places of their own, but no more memory for this.
	e.OnSaved(func(logNext uint64) { k.Running.NoteLogNext(k.Name, logNext) })
	k.Stamp = k.stampNow
	if config.Traced {
		k.Spans.TurnOn()
	}
	k.ctx, k.stop = context.WithCancelCause(e.Context())
	k.describeMigrations(list)
	return k, nil
}

// SetHooks gives the kernel the packages above it, which are made after it.
func (k *Live) SetHooks(hooks Hooks, live LiveHooks) { k.hooks, k.liveHooks = hooks, live }

// Context ends when the kernel stops.
func (k *Live) Context() context.Context { return k.ctx }

// Close stops the kernel. It leaves the engine running.
func (k *Live) Close() {
	k.stop(context.Canceled)
	k.Pool.Close()
	k.workers.Close()
	k.complaints.Flush()
}

// Complain logs what went wrong in a cell, unless too many lines have lately had the same message, which must be a constant.
func (k *Live) Complain(message, cell string, err error, more ...any) {
	if k.complaints.Admit(slog.Default(), slog.LevelError, message) {
		slog.Error(message, append([]any{"cell", cell, "error", err}, more...)...)
	}
}

// Tell adds to the evidence that the node reports.
func (k *Live) Tell(cell string, call evidence.Call) {
	call.Cell, call.Vocabulary, call.At = cell, k.Vocabulary, time.Duration(k.Stats.lastActive.Load())
	k.Evidence.Add(&call)
}

// Rehearsing is false.
func (k *Live) Rehearsing() bool { return false }

func (k *Live) enter(v *View, e Event) error { return k.Running.add(v, e) }

func (k *Live) isFatal(cell string, e Event) bool { return k.Running.fatal(cell, e) }

func (k *Live) suspension(cell string) time.Duration { return k.Running.suspension(cell) }

// WatchMemory notes in the black box whether the process is over its limit. It is to be called many times a second.
func (k *Live) WatchMemory() { k.Running.watchMemory(k.Limits.MemoryBytes) }

func (k *Live) newCall(v *View) *Call { return newCall(k.Program, k, k.hooks, v) }

// NextTenure is for the end of a cell's tenure, which also comes when its range is split. It returns the next, or nil if the
// cell has left the node or ctx has ended. A task's heartbeats begin only after this, so it does not wait behind the backlog.
func (k *Live) NextTenure(ctx context.Context, cell string) context.Context {
	for ctx.Err() == nil && k.ctx.Err() == nil {
		next, _, err := Commit(ctx, k, sched.Request, cell, Job[context.Context]{Blind: true, Run: func(c *Call) (context.Context, error) { return c.View.Tenure(), nil }})
		if err == nil {
			return next
		}
		if IsMoved(err) {
			break
		}
		_ = clock.Sleep(ctx, k.Clock, time.Second) // The loop's condition sees the error.
	}
	return nil
}

func openBox(ctx context.Context, config launch.Config, slots int) *blackbox.Box {
	if config.BoxInMemory {
		return blackbox.OpenInMemory(ctx, os.NewFile(launch.BoxFD, "box"), config.Dir, config.Node.Release, slots)
	}
	return blackbox.Open(config.Dir, config.Node.Release, slots)
}
