package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/base/hostcpu"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/features"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/redact"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/runs"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/sockets"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

// trial is work for a copy of a cell: its migrations, then perhaps a request, a socket's message or the next timer, and App.Check.
type trial struct {
	Image   engine.Image
	Request *link.Request
	Timer   bool
	// Route is the holder's name for either.
	Route string
	// Patience is how long the handler may take, unless its own limit is less.
	Patience time.Duration
	// Unchecked leaves out App.Check, and Spare so many of the last migrations.
	Unchecked bool
	Spare     int
	// Runs has the journals of the cell's runs replayed, after App.Check.
	Runs bool
	// Former goes with Runs.
	Former runs.Former
	// Again says that it has failed before.
	Again bool
	// Answers are those that other cells have given to its first run.
	Answers []question.Exchange
	// written, if set, is a commit that the copy gets first. It does not leave the node.
	written *patch.Patch
}

func (t trial) hasEvent() bool { return t.Request != nil || t.Timer }

// phase is a part of a trial.
type phase uint8

const (
	migrating phase = iota
	handling
	checking
	replaying
)

// result is what came of a trial.
type result struct {
	// Fault is empty if it went well, or was Void: something else than the release stopped it. Cause explains either.
	Fault control.Fault
	Void  bool
	Cause string
	Phase phase
	// damage is set if it was Void because the cell's stored data is damaged. It does not leave the node.
	damage error
	// Migration is the number of the one that is to blame, if any.
	Migration int
	// Status and Sum describe the answer. Took is the app's time.
	Status int
	Sum    uint64
	Took   time.Duration
	// Fits is above zero if the migrations touched no row. They then work in any cell of the same schema that has at most so many bytes.
	Fits int64
	// Answers goes with a Fault, for the runs that look into that.
	Answers []question.Exchange
}

// stage is what a node's trials share. They take no memory, turn or place that a real request could wait for.
type stage struct {
	gate   *sched.Gate
	copies *kernel.Copies
	memory *sched.Budget
	// hostLoad tells whether trials would take processor time that requests need.
	hostLoad func() hostcpu.Load
	// hostUsed is the share of the host that was taken at the last hostLoad.
	hostUsed func() float64
}

// copyBytes is what a trial may keep of its cell, beside what it writes.
const copyBytes = 8 << 20

func newStage(limits launch.Limits) *stage {
	meter := new(hostcpu.Meter)
	return &stage{
		gate:     sched.NewGate(int(min(max(limits.MemoryBytes/4/copyBytes, 8), 64))),
		copies:   kernel.NewCopies(limits),
		memory:   sched.NewBudget(limits),
		hostLoad: meter.Load,
		hostUsed: meter.Used,
	}
}

// trialRun is one run of a trial. Its kernel and its features are its own, so the app's calls reach nothing of the live node's.
type trialRun struct {
	trial
	kernel   *kernel.Copy
	features *features.Set
	memory   *sched.Budget
	result   result
}

// perform runs a trial on this node's release.
func (svc *Service) perform(ctx context.Context, e engine.Rehearser, t trial) result {
	for arrived := time.Now(); svc.stage.gate.Enter(ctx, arrived) != nil; {
		if ctx.Err() != nil {
			return result{Void: true, Cause: context.Cause(ctx).Error()}
		}
	}
	defer svc.stage.gate.Leave()
	program := *svc.kernel.Program
	program.App.Migrations = program.App.Migrations[:max(len(program.App.Migrations)-t.Spare, 0)]
	if t.Unchecked {
		program.App.Kinds &^= app.OnCheck
	}
	answers := question.NewTranscript(t.Answers, svc.ask)
	p := &trialRun{trial: t, features: features.NewForCopy(svc.kernel.Engine, answers), memory: svc.stage.memory}
	p.kernel = svc.stage.copies.Open(ctx, &program, p.features, e.Open(ctx, t.Image))
	defer p.kernel.Close()
	if t.written != nil {
		p.kernel.Apply(*t.written)
	}
	if err := p.run(); err != nil {
		p.result.Fault, p.result.Cause = p.explain(err)
		if p.result.Void = p.result.Fault == ""; !p.result.Void {
			p.result.Answers = answers.Exchanges()
		}
		if stopped, ok := errors.AsType[kernel.VoidError](err); ok && kernel.IsDamage(stopped.Cause) {
			p.result.damage = stopped.Cause
		}
		if migration, ok := errors.AsType[*celldb.MigrationError](err); ok {
			p.result.Migration = migration.Number
		}
	}
	p.result.Took = p.kernel.Took()
	return p.result
}

func (p *trialRun) run() error {
	if err := p.migrate(); err != nil {
		return err
	} else if !p.hasEvent() {
		if err := p.check(); err != nil || !p.Runs {
			return err
		}
		p.result.Phase = replaying
		return runs.Rehearse(p.kernel, p.Former)
	}
	p.result.Phase = handling
	written, err := p.handle()
	if err != nil || written == nil || kernel.IsEmpty(cellops.Info{Bytes: kernel.SizeAfter(written)}) || !p.kernel.App.Has(app.OnCheck) {
		return err
	}
	// A write is not to blame for what was wrong before it.
	if err := p.check(); err != nil {
		if fault, _ := p.explain(err); fault == "" {
			return err
		}
		return nil
	}
	p.kernel.Apply(written.Patch)
	return p.check()
}

// overfilled is a migration that works, but takes the cell past its limit.
type overfilled struct{ error }

func (o overfilled) Unwrap() error { return o.error }

func (p *trialRun) migrate() error {
	var session atomic.Pointer[celldb.Session]
	var fits atomic.Int64
	change, err := p.kernel.Transact(p.kernel.HandlerTime(), func(c *kernel.Call) error {
		session.Store(c.DB)
		err := c.RunApp(kernel.Event{Kind: "Migrate"}, func(context.Context) error { return nil })
		if err != nil || p.hasEvent() {
			return err
		}
		if full := c.DB.Overfilled(); full != nil {
			return overfilled{full}
		}
		fits.Store(c.DB.MigrationsFit(p.Image.Info.Bytes))
		return nil
	})
	if err == nil {
		p.result.Fits = fits.Load()
	}
	if s := session.Load(); s != nil && errors.Is(err, kernel.ErrTimeout) {
		return s.Interrupted(kernel.ErrTimeout)
	}
	if change != nil {
		p.kernel.Apply(change.Patch)
	}
	return err
}

func (p *trialRun) check() error {
	if !p.kernel.App.Has(app.OnCheck) {
		return nil
	}
	p.result.Phase = checking
	_, err := p.kernel.Transact(p.kernel.HandlerTime(), func(c *kernel.Call) error {
		return c.RunApp(kernel.Event{Kind: "Check"}, func(ctx context.Context) error { return c.Notify(ctx, app.Event{Kind: app.OnCheck}) })
	})
	return err
}

func (p *trialRun) patience() time.Duration { return min(p.Patience, p.kernel.HandlerTime()) }

// statusError is an answer that is no success.
type statusError struct {
	status int
	// said is as reply.Answer.Said returns it.
	said string
}

func (s statusError) Error() string {
	return fmt.Sprintf("it answers %d %s", s.status, http.StatusText(s.status))
}

// handle runs the trial's event, and returns what that wrote. No answer is replayed or recorded.
func (p *trialRun) handle() (*engine.Change, error) {
	held := p.memory.Reserve()
	defer held.Release()
	var answered atomic.Pointer[reply.Answer]
	var run func(*kernel.Call) (reply.Answer, error)
	switch r := p.Request; {
	case !p.Timer && r.Socket.Op == link.SocketSend && !p.kernel.App.Has(app.OnMessage):
		return nil, kernel.ErrNoCallback
	case !request.IsClients(r):
		if signal, err := p.screen(r); signal || err != nil {
			return nil, err
		}
		var err error
		if run, err = p.features.Replay(r); err != nil {
			return nil, err
		}
	default:
		q := request.NewAttempt(p.kernel.Program, r, held)
		if err := p.admit(q); err != nil {
			return nil, err
		}
		run = q.CallApp
	}
	written, err := p.kernel.Transact(p.patience(), func(c *kernel.Call) error {
		a, err := run(c)
		answered.Store(&a)
		if err == nil && redirectsToItself(p.Request, a) {
			return errRedirectLoop
		}
		return asFailure(a, err)
	})
	if err == nil {
		p.result.Status, p.result.Sum = answered.Load().Status, xxhash.Sum64(answered.Load().Body)
	}
	return written, err
}

func asFailure(a reply.Answer, err error) error {
	if a.Status >= http.StatusBadRequest && (err == nil || errors.Is(err, request.ErrAppFailed)) {
		return statusError{a.Status, a.Said()}
	}
	return err
}

func (p *trialRun) admit(q *request.Attempt) error {
	if !p.kernel.App.Has(app.OnAdmit) {
		return nil
	}
	return p.kernel.Beside(p.patience(), func(c *kernel.Call) error {
		rejection, err := q.AdmitIn(c)
		if err == nil && rejection.Status/100 == 3 {
			return statusError{status: rejection.Status}
		}
		return asFailure(rejection, err)
	})
}

// explain returns no fault for an error that is not the release's.
func (p *trialRun) explain(err error) (control.Fault, string) {
	subject := [...]string{migrating: "migrating", handling: "the handler", checking: "App.Check", replaying: "the replay of a run"}[p.result.Phase]
	fault := [...]control.Fault{migrating: control.FaultMigration, handling: control.FaultError, checking: control.FaultCheck, replaying: control.FaultRun}[p.result.Phase]
	status, answered := errors.AsType[statusError](err)
	migration, inMigration := errors.AsType[*celldb.MigrationError](err)
	if inMigration {
		subject = fmt.Sprint("migration ", migration.Number)
	}
	switch {
	case errors.As(err, new(kernel.VoidError)), errors.Is(err, sched.ErrOverloaded):
		return "", redact.OneLine(err.Error())
	case errors.Is(err, kernel.ErrTimeout):
		limit := p.kernel.HandlerTime()
		if p.result.Phase == handling {
			limit = p.patience()
		}
		return control.FaultHang, fmt.Sprintf("%s is still running after %v", subject, limit.Round(time.Millisecond))
	case errors.As(err, new(overfilled)):
		return control.FaultSize, err.Error()
	case answered && (reply.IsClientError(status.status) || status.status/100 == 3):
		return control.FaultRejection, status.Error()
	case answered && status.said != "":
		return fault, redact.OneLine(status.Error() + ": " + p.withoutSecrets(status.said))
	case answered, inMigration, errors.Is(err, runs.ErrDiverges), errors.Is(err, kernel.ErrNoCallback), errors.Is(err, errRedirectLoop):
		return fault, redact.OneLine(err.Error())
	}
	if said := p.kernel.LastComplaint(); said != nil && errors.Is(err, kernel.ErrPanicked) {
		return fault, redact.OneLine(fmt.Sprintf("%s panics%s: %s", subject, said.Place, p.withoutSecrets(said.Text)))
	}
	return fault, redact.OneLine(subject + " fails: " + p.withoutSecrets(err.Error()))
}

// screen reports whether App.OnSignal takes a message for a signal.
func (p *trialRun) screen(r *link.Request) (bool, error) {
	if r == nil || r.Errand != 0 || !p.kernel.App.Has(app.OnSignal) {
		return false, nil
	}
	var signal bool // An abandoned worker may still set it, so it is read only after success.
	err := p.kernel.Beside(p.patience(), func(c *kernel.Call) (err error) {
		signal, err = sockets.IsSignal(c, r)
		return err
	})
	return err == nil && signal, err
}

func (t trial) withoutSecrets(said string) string {
	return redact.WithoutWordsOf(t.Request, t.Route, said)
}
