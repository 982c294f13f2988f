package kernel

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/redact"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/link"
)

// Conduct is what the app did in one transaction, as evidence on its release. A handler that has been abandoned may still write to it.
type Conduct struct {
	mu sync.Mutex
	// call lacks its cell and times. Its Ending is a Hang once it has been counted as one.
	call evidence.Call
	// began is the view's own time when the app's code began, after any migrations, or zero.
	began time.Duration
	// excused work is no evidence, and never begins.
	excused bool
	// request or message is what the app was given, which no line may quote.
	request *link.Request
	message []byte
}

func (c *Conduct) note(change func(*evidence.Call)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.call)
}

// Asked notes that the work is a request.
func (c *Conduct) Asked(r *link.Request, path string, words evidence.Vocabulary) {
	if r.Mount != "" { // A slash that has been decoded would shift the segments.
		path, _, _ = strings.Cut(r.URI, "?")
	}
	c.note(func(call *evidence.Call) {
		c.request, call.Method, call.Path, call.Mount, call.Vocabulary = r, r.Method, path, r.Mount, words
	})
}

// Heard notes that the work is a socket's message.
func (c *Conduct) Heard(message []byte) { c.note(func(*evidence.Call) { c.message = message }) }

// SentBy notes that the work is mail from a cell on a later release than the node's.
func (c *Conduct) SentBy(release int, sender string) {
	c.note(func(call *evidence.Call) { call.SentBy, call.Sender = release, sender })
}

// Excuse keeps the work from being evidence on the release. It is for a try that no other release would have had to make.
func (c *Conduct) Excuse() { c.note(func(*evidence.Call) { c.excused = true }) }

func (c *Conduct) isExcused() (excused bool) {
	c.note(func(*evidence.Call) { excused = c.excused })
	return excused
}

// quote returns what the app said, without what it may have taken from its input. The caller has mu.
func (c *Conduct) quote(said string) string {
	const mostSearched = 1 << 20
	input := cmp.Or(c.request, &link.Request{Body: c.message})
	if len(input.Body) > mostSearched {
		return "see the node's log"
	}
	return redact.WithoutWordsOf(input, c.call.Route, said)
}

// begin notes that the app's code is about to run for an event.
func (c *Conduct) begin(e Event, at time.Duration) {
	c.note(func(call *evidence.Call) {
		if !c.excused {
			c.began = max(at, 1)
		}
		switch {
		case call.Method != "":
		case e.Kind == "OnTimer":
			call.Work = evidence.Timers
		case e.Kind == "OnAsk":
			call.Work, call.Route = evidence.Requests, e.Kind
		case e.Kind == "OnMail":
			call.Work = evidence.Mail
		case e.Kind == "Transact", e.Kind == "OnResult", e.Kind == "OnProgress":
			call.Work, call.Route = evidence.Tasks, e.Kind
		default:
			call.Work, call.Route = evidence.Messages, e.Kind
		}
	})
}

// Route names the request's route.
func (c *Conduct) Route() (name string) {
	c.note(func(call *evidence.Call) { name = call.RouteName() })
	return name
}

// Work names what the app did: its route, or else its kind.
func (c *Conduct) Work() (name string) {
	c.note(func(call *evidence.Call) { name = cmp.Or(call.RouteName(), call.Work.String()) })
	return name
}

// Answered notes a request's answer.
func (c *Conduct) Answered(a reply.Answer) {
	if a.Status < http.StatusBadRequest {
		return
	}
	c.note(func(call *evidence.Call) {
		call.Line = "the app answered " + strconv.Itoa(a.Status)
		if reply.IsClientError(a.Status) {
			call.Ending = max(call.Ending, evidence.Rejection)
		} else if said := a.Said(); said != "" {
			call.Line += ": " + c.quote(said)
		}
	})
}

// say notes why the work failed, unless that is known.
func (c *Conduct) say(line string) {
	c.note(func(call *evidence.Call) {
		if call.Line == "" {
			call.Line = c.quote(line)
		}
	})
}

// crashed notes a panic.
func (c *Conduct) crashed(crash *app.Crash) {
	c.note(func(call *evidence.Call) { call.Line = "a handler panicked" + crash.At() + ": " + c.quote(crash.Text) })
}

// record counts a transaction that has ended, if the app ran in it. Its error is as supervise returned it.
// It returns the call if that is evidence, for the caller to tell once it knows whether the commit is refused.
func (k *Live) record(v *View, spentBefore time.Duration, err error) (_ evidence.Call, counts bool) {
	cutShort := isCutShort(err)
	if !v.ranApp.Load() {
		return evidence.Call{}, false
	}
	took, failed := cmp.Or(time.Duration(v.appTime.Load()), v.ownTime()), cutShort || v.failed.Load()
	k.Stats.count(took+spentBefore, failed, k.NoteMigration(v))

	v.Conduct.mu.Lock()
	call, began := v.Conduct.call, v.Conduct.began != 0
	v.Conduct.call.Ending = evidence.Hang // No report is to count it now.
	v.Conduct.mu.Unlock()
	if call.Method != "" || call.Work == evidence.Messages {
		k.Stats.countUser(failed)
	}
	switch {
	case !began, call.Ending == evidence.Hang, err != nil && !failed && !k.refusedOnTrial(err):
		return call, false
	case failed:
		call.Ending = evidence.Failure
	case took > evidence.HungAfter:
		call.Ending, call.Line = evidence.Hang, stuckLine
	}
	if cutShort {
		call.Line = cmp.Or(call.Line, err.Error())
	}
	call.Took = took + spentBefore
	return call, true
}

// tellOutcome adds a call to the evidence, given the error of its transaction. The app may have done well, and Sluice
// have refused its work for a limit that is on trial. A user feels that as any other failure.
func (k *Live) tellOutcome(cell string, call evidence.Call, err error) {
	if k.refusedOnTrial(err) {
		call.Ending, call.Line = evidence.Refusal, err.Error()
	}
	k.Tell(cell, call)
}

// refusedOnTrial reports whether a transaction's error is a refusal for a limit that is on trial.
func (k *Live) refusedOnTrial(err error) bool {
	return errors.Is(err, engine.ErrFull) && k.Evidence.Tries(evidence.Storage) || errors.Is(err, ErrSocketLimit) && k.Evidence.Tries(evidence.Sockets)
}

// NoteLacking counts an event that the app has no function for.
func (c *Call) NoteLacking(work evidence.Work, route, function string) {
	c.kernel.Tell(c.Cell, evidence.Call{Work: work, Route: route, Ending: evidence.Rejection, Line: "the app has no " + function})
}

var stuckLine = "a handler is stuck: " + errStuck.Error()

// Hanging logs and counts the handlers that have newly begun to hang, and returns all that do.
func (k *Live) Hanging() (calls []evidence.Call) {
	for _, v := range k.Running.newlyStuck() {
		v.complain(k, "a handler is stuck", errStuck, v.Event.fields()...)
	}
	for _, v := range k.Running.overdue() {
		c := &v.Conduct
		c.mu.Lock()
		took := v.ownTime() - c.began
		hangs, counted := c.began != 0 && took > evidence.HungAfter, c.call.Ending == evidence.Hang
		if hangs {
			c.call.Ending = evidence.Hang
		}
		call := c.call
		c.mu.Unlock()
		call.Took, call.Line = took, stuckLine
		if hangs && !counted {
			k.Tell(v.Cell, call)
		}
		if hangs {
			calls = append(calls, call)
		}
	}
	return calls
}

// Failure notes why a job failed.
func (v *View) failedWith(err error) {
	if errors.Is(err, ErrSetAside) {
		return
	}
	v.failed.Store(true)
	v.Conduct.say(err.Error())
}

// missing is the failure of work that the app has no function for, as after a rollback.
type missing string

func (m missing) Error() string { return "the app has no " + string(m) }

// Is says that the app has not failed: NoteLacking counts it as what it is.
func (missing) Is(target error) bool { return target == ErrSetAside || target == ErrNoCallback }

// Lacking is NoteLacking that also returns the event's failure.
func (c *Call) Lacking(work evidence.Work, route, function string) error {
	if !c.View.Conduct.isExcused() {
		c.NoteLacking(work, route, function)
	}
	return missing(function)
}

// ErrNoCallback matches the failures that Lacking returns.
var ErrNoCallback = errors.New("the release has no callback for it")
