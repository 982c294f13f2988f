package guest

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest/wire"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/link"
)

// kindNames are the protocol's.
var kindNames = map[app.Kind]string{
	app.OnRequest: "request", app.OnAdmit: "admit", app.OnReadOnly: "read-only", app.OnOrigin: "origin", app.OnCheck: "check",
	app.OnTimer: "timer", app.OnMail: "mail", app.OnAsk: "ask", app.OnResult: "result", app.OnProgress: "progress",
	app.OnMessage: "message", app.OnSignal: "signal", app.OnDrain: "drain", app.OnClose: "close",
	app.OnRun: "run", app.OnTask: "task", app.OnTransact: "transact", app.OnRestore: "restore",
	app.OnDetached: "detached", app.OnServe: "serve",
}

// shutdownKind is that of the only event that has no host.
const shutdownKind = "shutdown"

// event is one run of an app.Event.
type event struct {
	app.Event
	ctx        context.Context
	kind, cell string
	host       app.Host
	// only, if set, is the one guest that can run the event.
	only *guest

	// Runtime.mu guards these. The guest is sent on placed, and done is closed once the result is set.
	guest               *guest
	id                  uint32
	began               time.Time
	placed              chan *guest
	done                chan struct{}
	finished, brokenOff bool
	outcome             app.Outcome
	failure             error
	// home, if set, is the guest that has the cell's memo. The event has waited for it for so long.
	home   *guest
	waited time.Duration

	// hasHead says that the handler has returned its answer, whose body may yet take long.
	hasHead atomic.Bool

	// mu guards the rest, and is held while the host or the answer is used.
	mu     sync.Mutex
	closed bool
	// head waits for the rest of the answer. answering says that Answer has been written to, and answered is set once it is whole.
	head      *head
	answering bool
	answered  *app.Outcome
	cursors   cursors
	awaits    awaits
	// bag has the memos that the event uses.
	bag *bag
}

func newEvent(ctx context.Context, kind string, given app.Event, host app.Host) *event {
	e := &event{Event: given, ctx: ctx, kind: kind, host: host, placed: make(chan *guest, 1), done: make(chan struct{})}
	if host != nil {
		e.cell = host.Cell()
	}
	return e
}

// isMovable reports whether the event can begin again in another guest.
func (e *event) isMovable() bool {
	return e.only == nil && e.Kind != app.OnTask && e.Kind != app.OnRun && e.Kind != app.OnServe
}

// mayGoTo reports whether a guest that is free may have the event. It needs Runtime.mu.
func (e *event) mayGoTo(g *guest) bool {
	switch {
	case e.only != nil:
		return g == e.only
	case g.lane.residenceOf(e) != nil:
		return g == g.lane.residenceOf(e)
	case e.home != nil && !e.home.ended && !e.home.retired && e.waited < homePatience:
		return g == e.home
	}
	return !g.retired
}

// frame is the event as its guest gets it.
func (e *event) frame() []byte {
	w := wire.New(wire.Event, e.id).Text(e.kind)
	if e.host == nil {
		return w.Frame()
	}
	w.Text(e.cell).Text(e.host.Caller()).Flag(e.host.Rehearsing())
	switch closure := e.Closure.(type) {
	case task:
		return w.Text(closure.function).Bytes(closure.input).Frame()
	case app.RunFunction:
		return w.Text(closure.Name()).Text(e.Name).Bytes(e.Data).Frame()
	case *transaction:
		return w.Uint(closure.call).Frame()
	}
	if e.Request.Target != nil {
		return putRequest(w, &e.Request).Frame()
	}
	return putStatus(w.Text(e.Name).Bytes(e.Data).Flag(e.Binary), e.Failure).Frame()
}

// withLag puts a frame before the event's that sets the guest's clock, if the event is a trial's.
func (e *event) withLag(frame []byte) []byte {
	lag, inTrial := sealed.TakeLag(e.ctx)
	if !inTrial {
		return frame
	}
	return append(wire.New(wire.Lag, nobody).Int(lag.Milliseconds()).Frame(), frame...)
}

// finish sets the event's result, unless it has one. It needs Runtime.mu.
func (e *event) finish(outcome app.Outcome, failure error) {
	if e.finished {
		return
	}
	e.finished, e.outcome, e.failure = true, outcome, failure
	if e.guest != nil {
		delete(e.guest.events, e.id)
		e.guest.remember(pastEvent{e.id, app.SubjectOf(e.host), e.brokenOff})
	}
	close(e.done)
}

// breakOff is finish for an event that its guest may still be running. It needs Runtime.mu.
func (e *event) breakOff(failure error) {
	if g := e.guest; g != nil && !e.finished {
		e.brokenOff = true
		select {
		case <-e.placed: // It has not been sent, and now never is.
			g.sent--
		default:
			g.post(wire.New(wire.Cancel, e.id).Frame())
		}
	}
	e.finish(app.Outcome{}, failure)
}

// close waits for the call that is being served, allows no other, and returns the result.
func (e *event) close() (app.Outcome, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.closed = true
	e.leaveBag()
	if e.Kind == app.OnAdmit && e.answering && errors.Is(e.failure, app.ErrAgain) { // No transaction would undo that answer.
		if e.answered != nil {
			return *e.answered, nil
		}
		return app.Outcome{}, errors.New("the app's process was lost in the middle of its answer")
	}
	return e.outcome, e.failure
}

// take takes in a frame that has no reply, unless the event is over. A bad frame fails the event.
func (e *event) take(f *wire.Frame) (taken bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.closed {
		return false
	}
	var err error
	switch {
	case f.Type == wire.Done:
		err = e.takeDone(f)
	case f.Type == wire.Doubt && e.isMovable() && e.Reruns == 0: // Another event's code may have thrown.
		e.guest.runtime.reruns.Inc()
		e.conclude(app.Outcome{}, app.ErrAgain)
	case f.Type == wire.Doubt && e.isOfRun(): // That must not end the run for good.
		e.conclude(app.Outcome{}, app.ErrProcessLost)
	case f.Type == wire.Fail, f.Type == wire.Doubt:
		e.conclude(app.Outcome{}, e.failureOf(readCrash(f)))
	case e.host == nil:
		err = wire.ErrMalformed
	case f.Type == wire.Route:
		e.host.SetRoute(f.Text())
	case f.Type == wire.Withheld:
		sealed.NoteWithheld(e.ctx, compare.Call{Method: f.Text(), URL: f.Text(), ContentType: f.Text(), Body: f.Bytes()})
	case f.Type == wire.Head:
		err = e.takeHead(f)
	case f.Type == wire.Close:
		e.cursors.close(f.Uint())
	case f.Type == wire.Await:
		err = e.takeAwait(f)
	}
	if err != nil {
		e.guest.runtime.change(func() { e.breakOff(err) })
	}
	return true
}

func (e *event) takeDone(f *wire.Frame) error {
	outcome := app.Outcome{OK: f.Flag(), Caller: f.Text(), Result: f.Bytes()}
	if err := f.Finish(); err != nil {
		return err
	}
	e.answered = &outcome
	if e.writeHead(); e.Kind == app.OnServe && len(outcome.Result) > 0 && (e.awaits.lastPart != nil || len(outcome.Result) > link.PartBytes) {
		return wire.ErrMalformed // Its write could wait for the client.
	} else if e.Answer != nil && len(outcome.Result) > 0 {
		_ = e.writeBody(outcome.Result) // The node knows why an answer cannot be sent.
	}
	e.conclude(outcome, nil)
	return nil
}

// failureOf makes a plain error of what the app threw, where throwing is how it reports a result.
func (e *event) failureOf(crash *app.Crash) error {
	logStack := func(message string) { // The asker or the operator gets only the text.
		e.guest.runtime.log(app.SubjectOf(e.host), slog.LevelError, message, slog.Any("error", crash), slog.String("stack", crash.Stack))
	}
	switch t, _ := e.Closure.(task); {
	case e.isOfRun():
		return failureInRun(crash)
	case e.Kind == app.OnAsk:
		logStack("onAsk threw")
	case e.Kind == app.OnMail && e.Name == "": // The letter is from `fleet mail`.
		logStack("onMail threw")
	case t.hasResult, e.Kind == app.OnCheck, e.Kind == app.OnTransact:
	default:
		return crash
	}
	return thrownError(crash.Text)
}

// conclude finishes the event, once the effects that it has not waited for are over.
func (e *event) conclude(outcome app.Outcome, failure error) {
	e.awaits.after(func() { e.guest.runtime.change(func() { e.finish(outcome, failure) }) })
}

// serve returns the reply to a call.
func (e *event) serve(f *wire.Frame) []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	w := putStatus(wire.New(wire.Reply, e.id), nil)
	var err error
	switch {
	case e.closed, e.host == nil:
		err = errEnded
	case f.Type == wire.Query:
		err = e.cursors.query(e.host, f, w)
	case f.Type == wire.More:
		err = e.cursors.more(f.Uint(), w)
	case f.Type == wire.Effect:
		err = e.doEffect(f, w)
	case f.Type == wire.Memo:
		err = e.doMemo(f, w)
	case f.Type == wire.Body && e.Kind == app.OnServe:
		err = wire.ErrMalformed
	case f.Type == wire.Body:
		err = e.takeBody(f)
	}
	switch {
	case err == nil:
		return w.Frame()
	case e.ctx.Err() != nil:
		return refusal(e.id, errEnded)
	}
	return refusal(e.id, err)
}
