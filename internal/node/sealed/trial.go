package sealed

import (
	"context"
	"errors"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/features"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/link"
)

// maxWrittenBytes leaves an answer room for the rest of its outcome.
const maxWrittenBytes = host.MaxSealedAnswerBytes / 4 * 3

// run is one run of a trial. It is the kernel.Hooks of its own kernel, and so sees each effect that the app asks for.
type run struct {
	Trial
	*features.Set
	kernel *kernel.Copy
	cell   *cell
	held   *sched.Reservation

	// pace is nil unless the run has another beside it.
	pace *pace

	asked effects
	// tasks are those that the event has started.
	tasks []app.Closure
}

func (s *server) perform(ctx context.Context, t Trial) (result Result) {
	s.program.Pool.SetLag(t.Lag)
	if s.last = nil; t.Neighbour != nil {
		return s.performTogether(ctx, t)
	}
	result, r := s.performAt(ctx, t, nil)
	if len(r.tasks) > 0 {
		s.last = r
	}
	return result
}

func (s *server) performAt(ctx context.Context, t Trial, pace *pace) (result Result, r *run) {
	t.Patience = min(t.Patience, s.program.HandlerTime())
	r = &run{Trial: t, pace: pace, cell: &cell{ctx: ctx, name: t.Cell, age: t.Age, file: t.File}, held: s.memory.Reserve()}
	defer r.held.Release()
	open := new(openQuestions)
	answers := question.NewTranscript(t.Answers, s.desks.sourceFor(ctx, t, open))
	r.Set = features.NewForCopy(r.cell, answers)
	r.kernel = s.copies.Open(ctx, s.program, r, r.cell)
	defer r.kernel.Close()
	for _, p := range t.After {
		r.cell.Apply(p)
	}
	perform := r.onCell
	if t.Task == Admit {
		perform = r.admit
	}
	err := perform(&result)
	switch void, isVoid := errors.AsType[kernel.VoidError](err); {
	case errors.Is(void.Cause, question.ErrTranscriptFull):
		result.Outcome = compare.Outcome{Skip: compare.AsksTooMuch}
	case errors.Is(void.Cause, request.ErrDetached):
		result.Outcome = compare.Outcome{Skip: compare.Detached}
	case err != nil && errors.Is(context.Cause(ctx), errUnanswered):
		result.Outcome = compare.Outcome{Ending: compare.Fails, ReachedOut: true}
	case isVoid, errors.Is(err, sched.ErrOverloaded):
		result.Outcome = compare.Outcome{Skip: compare.CellUnread}
	case err != nil:
		result.Outcome = compare.Outcome{Ending: compare.Fails}
	}
	result.Migrations, result.Answered, result.Questions = len(s.program.App.Migrations), answers.Used(), open.list()
	return result, r
}

func (r *run) admit(result *Result) error {
	result.Ending = compare.Admitted
	if !r.kernel.App.Has(app.OnAdmit) {
		return nil
	}
	q := request.NewAttempt(r.kernel.Program, r.Request, r.held)
	var rejection reply.Answer // An abandoned worker may still set it, so it is read only after success.
	err := r.kernel.Beside(r.Patience, func(c *kernel.Call) (err error) {
		rejection, err = q.AdmitIn(c)
		return err
	})
	if err != nil {
		return err
	}
	result.Caller.Name, result.Caller.Header = q.Admitted()
	result.noteAnswer(rejection)
	return nil
}

// noteAnswer does nothing if the answer has no status.
func (result *Result) noteAnswer(a reply.Answer) {
	if a.Status != 0 {
		result.Ending, result.Header, result.Body = compare.EndingOf(a.Status), a.Header, a.Body[:min(len(a.Body), compare.MaxBodyBytes+1)]
	}
}

func (r *run) onCell(result *Result) (err error) {
	before := r.cell.file
	result.Migrated, err = r.transact(r.kernel.HandlerTime(), (*kernel.Call).MigrateOnly)
	if err != nil {
		return err
	}
	if err := r.survey(result); err != nil {
		return err
	}
	result.Ending = compare.Succeeds
	wrote := result.Migrated
	if r.Task != Migrate {
		before = r.cell.file
		if err := r.handle(result); err != nil {
			return err
		}
		wrote = result.Wrote
	}
	// The first run's migrations are applied to the sample, and so must travel.
	if r.MayOmit && r.Columns != nil && result.Migrated.Bytes()+result.Wrote.Bytes() > maxWrittenBytes && result.Wrote.Bytes() <= maxWrittenBytes {
		result.Migrated, result.Omitted = nil, true
	}
	if r.Condense && result.Migrated.Bytes()+result.Wrote.Bytes() > maxWrittenBytes {
		result.Outcome, result.Migrated, result.Wrote, r.tasks = compare.Outcome{Skip: compare.CellTooLarge}, nil, nil, nil
		return nil
	}
	if wrote == nil {
		return nil
	}
	return r.noteWrites(result, before)
}

// transact runs f on the copy, and applies what f wrote.
func (r *run) transact(limit time.Duration, f func(*kernel.Call) error) (engine.Tail, error) {
	change, err := r.kernel.Transact(limit, f)
	if change == nil {
		return nil, err
	}
	r.cell.Apply(change.Patch)
	return engine.Tail{change.Patch}, nil
}

func (r *run) handle(result *Result) error {
	event, err := r.event()
	if err != nil {
		return err
	}
	var answer reply.Answer // As in admit.
	var work compare.Work
	var standing []app.Effect
	result.Wrote, err = r.transact(r.Patience, func(c *kernel.Call) (err error) {
		var failure, unread error
		r.pace.begin()
		work.Statements, work.Steps, err = c.DB.Measure(func() { answer, failure = event(c) }, r.pace.step)
		standing, unread = r.asked.take(c) // Also after a failure, since a handler may have to run twice.
		return errors.Join(failure, err, unread)
	})
	if err != nil {
		return err
	}
	r.tasks = result.noteEffects(standing)
	result.Ending, result.Work = compare.Succeeds, work
	if request.IsClients(r.Request) {
		result.noteAnswer(answer)
	} else if r.Request != nil && r.Request.Errand == link.Question {
		result.noteAnswerToCell(answer)
	}
	return nil
}

// event returns the function that gives the app the trial's event.
func (r *run) event() (func(*kernel.Call) (reply.Answer, error), error) {
	switch {
	case r.Task == Deliver:
		return func(c *kernel.Call) (reply.Answer, error) {
			if !c.App.Has(app.OnMail) {
				return reply.Answer{}, kernel.ErrNoCallback
			}
			return reply.Answer{}, c.RunApp(kernel.Event{Kind: "OnMail"}, func(ctx context.Context) error {
				return c.Notify(ctx, app.Event{Kind: app.OnMail, Name: r.Cell, Data: r.Letter})
			})
		}, nil
	case r.Task == FireEarly:
		return func(c *kernel.Call) (reply.Answer, error) {
			if err := timerdb.Of(c.DB).Hasten(r.Timer, 1); err != nil {
				return reply.Answer{}, err
			}
			_, err := r.Timers.Fire(c)
			return reply.Answer{}, err
		}, nil
	case request.IsClients(r.Request):
		q := request.NewAttempt(r.kernel.Program, r.Request, r.held)
		q.AdmitAs(r.Caller.Name, r.Caller.Header)
		return q.CallApp, nil
	}
	return r.Replay(r.Request)
}
