package guest

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest/wire"
)

// The effects that an event has not waited for may weigh mostAwaitedBytes. Each weighs its data and awaitWeight.
const mostAwaitedBytes, awaitWeight = 16 << 20, 4 << 10

var errTooManyAwaits = fmt.Errorf("the app has %d MiB of calls under way: await each before the next", mostAwaitedBytes>>20)

// transaction is the app.Closure of a task's transaction. Only the task's own guest has its code.
type transaction struct {
	guest *guest
	call  uint32
	ofRun bool
	// putOff counts the times that it has given its cell back. Runtime.mu guards it.
	putOff int
}

// Name implements app.Closure.
func (transaction) Name() string { return "transact" }

// awaits are the effects of an event that may take long, so that its guest's thread does not wait for them.
type awaits struct {
	underWay sync.WaitGroup
	bytes    atomic.Int64
	// lastPart is closed once the node has taken the last part of a task's progress, or of a detached request's answer.
	lastPart chan struct{}
	// asking is the context of the event's questions, once it has had one.
	asking        context.Context
	dropQuestions context.CancelFunc
}

// after calls f once none is under way. It waits for no answer, since the app has gone on without that.
func (a *awaits) after(f func()) {
	if a.dropQuestions != nil {
		a.dropQuestions()
	}
	if a.bytes.Load() == 0 {
		f()
		return
	}
	go func() {
		a.underWay.Wait()
		f()
	}()
}

// takeAwait begins such an effect. Too many fail the event, since to refuse one would leave a gap in a task's progress.
func (e *event) takeAwait(f *wire.Frame) error {
	call, a := f.Uint(), &e.awaits
	var effect app.Effect
	ctx := e.ctx
	var earlier chan struct{}
	taken, do := make(chan struct{}), e.host.Do
	switch f.Text() {
	case "progress":
		effect = app.Effect{Op: app.Progress, Data: f.Bytes()}
		earlier, a.lastPart = a.lastPart, taken
	case "write":
		if e.writeHead(); e.Kind != app.OnServe || !e.answering {
			return wire.ErrMalformed
		}
		effect, do = app.Effect{Data: f.Bytes()}, e.writePart
		earlier, a.lastPart = a.lastPart, taken
	case "run":
		var err error
		if effect, err = e.readRunCall(f, call); err != nil {
			return err
		}
		do, earlier, a.lastPart = e.doRunCall, a.lastPart, taken
	case "ask":
		effect = app.Effect{Op: app.Ask, Name: f.Text(), Data: f.Bytes()}
		if a.asking == nil {
			a.asking, a.dropQuestions = context.WithCancel(ctx)
		}
		ctx = a.asking
		if f.Flag() {
			ctx = app.Raced(ctx)
		}
	case "transact":
		effect = app.Effect{Op: app.Transact, Closure: &transaction{guest: e.guest, call: call}}
	}
	if err := f.Finish(); err != nil {
		return err
	}
	if a.bytes.Load() > mostAwaitedBytes {
		return errTooManyAwaits
	}
	weight := int64(awaitWeight + len(effect.Data))
	a.bytes.Add(weight)
	a.underWay.Go(func() {
		if earlier != nil {
			<-earlier
		}
		learnt, err := do(ctx, effect)
		if effect.Op == app.Ask && ctx.Err() != nil {
			err = errEnded
		}
		close(taken)
		a.bytes.Add(-weight)
		e.guest.post(settlement(e.id, call, learnt.Answer, err))
	})
	return nil
}
