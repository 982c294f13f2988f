package kernel

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/launch"
)

// watchTick is how often a copy looks again at a worker whose time is up, but that is waiting for the cell's bytes.
const watchTick = 50 * time.Millisecond

// Copies is what a node's copy kernels share. They take nothing that a real request could wait for.
type Copies struct {
	large     sched.Slots
	lingering atomic.Int64
}

// NewCopies returns that of a node with these limits.
func NewCopies(limits launch.Limits) *Copies { return &Copies{large: sched.NewSlots(limits)} }

// Lingering counts the calls on copies that were abandoned and still run.
func (cs *Copies) Lingering() int { return int(cs.lingering.Load()) }

// Open returns a kernel on a copy of one cell, which works until ctx ends. The caller closes it.
func (cs *Copies) Open(ctx context.Context, p *Program, hooks Hooks, cell engine.Copy) *Copy {
	return &Copy{Program: p, shared: cs, ctx: ctx, hooks: hooks, cell: cell, moved: cs.large.Meter("")} // All copies count as one cell.
}

// Copy is the kernel that runs the app on a copy of one cell, one call at a time. It has no engine, scheduler, black box or
// [LiveHooks], so nothing that a call does can become a commit, an answer, a task, a timer or a socket.
type Copy struct {
	*Program
	shared *Copies
	ctx    context.Context
	hooks  Hooks
	cell   engine.Copy
	moved  sched.Meter

	took      time.Duration
	complaint atomic.Pointer[Complaint]
}

// Complaint is what a live kernel would have logged. A copy does not, since it may quote a request.
type Complaint struct {
	Text string
	// Place is " at FILE:LINE" after a panic, and otherwise empty.
	Place string
}

// Complain keeps the last complaint.
func (k *Copy) Complain(_, _ string, err error, _ ...any) {
	said := Complaint{Text: err.Error()}
	if crash, ok := errors.AsType[*app.Crash](err); ok {
		said.Place = crash.At()
	}
	k.complaint.Store(&said)
}

// LastComplaint returns nil if there was none.
func (k *Copy) LastComplaint() *Complaint { return k.complaint.Load() }

// Tell does nothing: what happens on a copy is judged by the rehearsal.
func (k *Copy) Tell(string, evidence.Call) {}

// Rehearsing is true.
func (k *Copy) Rehearsing() bool { return true }

func (k *Copy) enter(v *View, e Event) error {
	v.Event = e
	return nil
}

func (k *Copy) isFatal(string, Event) bool { return false }

func (k *Copy) suspension(string) time.Duration { return 0 }

// Took is the time that the calls have had so far, without waits for the cell's bytes.
func (k *Copy) Took() time.Duration { return k.took }

// Apply changes the copy for the calls that follow.
func (k *Copy) Apply(p patch.Patch) { k.cell.Apply(p) }

// Close gives back what the copy holds.
func (k *Copy) Close() { k.moved.Release() }

// Transact runs f in a session on the copy, for at most limit. It returns what f changed, and does not apply that.
func (k *Copy) Transact(limit time.Duration, f func(*Call) error) (*engine.Change, error) {
	var change *engine.Change // An abandoned worker may still set it, so it is read only after success.
	err := k.Beside(limit, func(c *Call) error {
		o := inSession(c, false, func(c *Call) (struct{}, error) { return struct{}{}, f(c) })
		change = o.change
		return o.err
	})
	if err != nil {
		return nil, err
	}
	return change, nil
}

// VoidError ends a call on a copy for a reason that says nothing of the app.
type VoidError struct{ Cause error }

func (e VoidError) Error() string { return e.Cause.Error() }

// Beside runs f without a session, and abandons it once it has had its time. Waits for the copy's bytes
// do not count: the cell's holder has those at hand.
func (k *Copy) Beside(limit time.Duration, f func(*Call) error) error {
	ctx, cancel := context.WithCancelCause(k.ctx)
	defer cancel(errReturned)
	v := &View{Reading: k.cell, Cell: k.cell.Info().Name, stamp: k.Stamp(), BeganAge: k.cell.Age(), began: time.Now(), ctx: ctx, cancel: cancel, moved: &k.moved}
	returned, failure := make(chan struct{}), ErrGoexit
	go func() {
		defer close(returned)
		failure = f(newCall(k.Program, k, k.hooks, v))
	}()
	var err error
	if awaitWorker(v, limit, returned) {
		err = failure
	} else {
		err = context.Cause(ctx)
		k.shared.lingering.Add(1)
		go func() {
			<-returned
			k.shared.lingering.Add(-1)
		}()
	}
	k.took += v.ownTime()
	readErr := v.close()
	if void := cmp.Or(readErr, context.Cause(k.ctx)); void != nil {
		return VoidError{void}
	}
	return err
}

// awaitWorker reports false once v's context has ended instead.
func awaitWorker(v *View, limit time.Duration, returned <-chan struct{}) bool {
	for timer := time.NewTimer(limit); ; timer.Reset(max(limit-v.ownTime(), watchTick)) {
		select {
		case <-returned:
			return true
		case <-v.ctx.Done():
			return false
		case <-timer.C:
		}
		if !v.reading.Load() && v.ownTime() >= limit {
			v.cancel(ErrTimeout)
			return false
		}
	}
}
