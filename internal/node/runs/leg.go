package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/tasks"
)

// maxReasonBytes bounds the text of an error that is kept.
const maxReasonBytes = 4 << 10

var (
	errNoRun   = errors.New("only a run's own function may call this, outside any transaction")
	errOverlap = errors.New("a run makes one call at a time, so a step cannot contain a step, a transaction or a wait")
)

// stuckError says why a run cannot go on with this release. It quotes only names that the app's code has chosen.
type stuckError string

func (e stuckError) Error() string { return string(e) }

// leg is one call of a run's function.
type leg struct {
	// name is set before the leg's task begins.
	name    string
	run     rundb.Run
	input   []byte
	entries []rundb.Item
	// line is nil in a rehearsal, whose leg ends with the journal.
	line *tasks.Line
	stop context.CancelCauseFunc

	mu sync.Mutex
	// calls counts those that have been answered, and loose the chunks outside steps since then.
	calls, loose int64
	// busy says that a call is under way. step is its name, if it is a step.
	busy bool
	step string
	// over says that no call will be done any more. ending is then the leg's last report, or nil if it is lost.
	over   bool
	ending *report
	// crashed says that the leg is lost because its process is, or because of an error that nothing caught.
	crashed bool
	// isRetry says that the run was stuck, and that the leg has yet to get it further.
	isRetry bool
	// mistake is the entry of a step that has failed with an app.Mistake. It is saved only once the function is seen to go on.
	mistake *rundb.Item
}

func newLeg(c *kernel.Call, r rundb.Run) (*leg, error) {
	journal, err := rundb.Of(c.DB).From(r, rundb.Journal, 0)
	if err != nil {
		return nil, err
	}
	l := &leg{run: r, isRetry: r.State == rundb.Stuck}
	if len(journal) > 0 {
		l.input, l.entries = journal[0].Data, journal[1:]
	}
	return l, nil
}

// current is the state of a leg's call.
type current struct{ *leg }

// perform calls the run's function, and returns the leg's last report, or nil.
func (l *leg) perform(ctx context.Context, c *kernel.Call) *report {
	if !slices.Contains(c.App.Runs, l.run.Function) {
		return stuck("the release has no run named %q", l.run.Function)
	} else if int64(len(l.entries)) != l.run.Entries {
		return stuck("the run's journal is incomplete")
	}
	kernel.State[current](c).leg = l
	running, stop := context.WithCancelCause(ctx)
	l.stop = stop
	defer stop(app.ErrRunPaused)
	err := c.Notify(running, app.Event{Kind: app.OnRun, Name: l.run.ID, Data: l.input, Closure: app.RunFunction(l.run.Function)})
	if err == nil {
		l.saveMistake()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.over || ctx.Err() != nil:
	case errors.Is(err, app.ErrProcessLost):
		l.crashed = true
	default:
		l.ending = l.outcome(err)
	}
	l.over = true
	return l.ending
}

// outcome is the report of a function that has ended by itself. It needs mu.
func (l *leg) outcome(err error) *report {
	expected, has := l.expected()
	switch {
	case errors.Is(err, kernel.ErrPanicked):
		return stuck("run %q panics", l.run.Function)
	case l.mistake != nil:
		return stuck("step %q of run %q throws a TypeError or a ReferenceError, and the run does not go on", l.mistake.Name, l.run.Function)
	case has && err != nil:
		return stuck("run %q diverges at call %d: its journal has %s %q, and the code fails", l.run.Function, l.calls+1, expected.Kind, expected.Name)
	case has:
		return stuck("run %q diverges at call %d: its journal has %s %q, and the code returns", l.run.Function, l.calls+1, expected.Kind, expected.Name)
	case err != nil:
		return &report{news: returned, failed: true, data: reasonOf(err.Error())}
	case l.busy:
		return &report{news: returned, failed: true, data: []byte("the run's function returned while one of its calls was under way")}
	}
	return &report{news: returned}
}

func stuck(format string, args ...any) *report {
	return &report{news: diverged, data: fmt.Appendf(nil, format, args...)}
}

func reasonOf(text string) []byte {
	return []byte(strings.ToValidUTF8(text[:min(len(text), maxReasonBytes)], ""))
}

// endWith ends the leg, unless it has ended. It returns what the function is told, and needs mu.
func (l *leg) endWith(ending *report) error {
	if !l.over {
		l.over, l.ending = true, ending
		l.stop(app.ErrRunPaused)
	}
	return app.ErrRunPaused
}

func (l *leg) end(ending *report) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.endWith(ending)
}

// expected returns the next call, if the journal knows it. It needs mu.
func (l *leg) expected() (_ rundb.Item, has bool) {
	if l.calls < int64(len(l.entries)) {
		return l.entries[l.calls], true
	}
	return rundb.Item{Kind: l.run.Wait.Kind, Name: l.run.Wait.Name}, l.run.Wait != rundb.Wait{}
}

// enter returns the journal's entry for the function's next call. If it returns neither that nor an error, the caller does the call and then leaves.
func (l *leg) enter(kind rundb.Kind, name string) (*rundb.Item, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	expected, has := l.expected()
	switch err := checkName("the name of a run's call", name); {
	case l.over:
		return nil, app.ErrRunPaused
	case l.busy || err != nil:
		return nil, cmp.Or(err, errOverlap)
	// Safeguard: a call gets only its own entry.
	case has && (expected.Kind != kind || expected.Name != name):
		return nil, l.endWith(stuck("run %q diverges at call %d: its journal has %s %q, and the code calls %s %q",
			l.run.Function, l.calls+1, expected.Kind, expected.Name, kind, name))
	case l.calls < int64(len(l.entries)):
		l.calls++
		return &expected, nil
	case l.line == nil:
		return nil, l.endWith(&report{news: yields})
	case l.calls >= MaxEntries:
		return nil, l.endWith(&report{news: returned, failed: true, data: fmt.Appendf(nil, "the run's journal is at the limit of %d entries", MaxEntries)})
	}
	l.busy = true
	return nil, nil
}

// leave ends a call whose entry is saved.
func (l *leg) leave(entry rundb.Item) (app.Reply, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls, l.busy = l.calls+1, false
	l.isRetry = l.isRetry && l.mistake != nil
	return answerOf(&entry, nil)
}

// answerOf is the same for a call that was just done and one that is replayed.
func answerOf(entry *rundb.Item, err error) (app.Reply, error) {
	switch {
	case err != nil:
		return app.Reply{}, err
	case entry.Failed && entry.Kind == rundb.WaitFor:
		return app.Reply{}, app.ErrWaitTimedOut
	case entry.Failed:
		return app.Reply{}, app.StepError(entry.Data)
	case len(entry.Data) == 0: // The journal does not tell an empty result from nil.
		return app.Reply{}, nil
	}
	return app.Reply{Answer: slices.Clone(entry.Data)}, nil
}

// entryOf is that of a step or a transaction which has ended so.
func entryOf(kind rundb.Kind, name string, result []byte, failure error) rundb.Item {
	if failure = cmp.Or(failure, delivery.CheckPayload("a result", result)); failure != nil {
		return rundb.Item{Kind: kind, Name: name, Failed: true, Data: reasonOf(failure.Error())}
	}
	return rundb.Item{Kind: kind, Name: name, Data: result}
}

// Do carries out a call of a run's function. It takes no context: a call that the app gave up would leave a hole in the journal.
func Do(c *kernel.Call, e app.Effect) (app.Reply, error) {
	l := kernel.StateIfAny[current](c)
	if l == nil {
		return app.Reply{}, errNoRun
	}
	l.saveMistake()
	switch e.Op {
	case app.BeginStep:
		return l.beginStep(c.Cell, e.Name)
	case app.EndStep:
		return l.endStep(c, e.Data, e.Failure)
	case app.RunTransact:
		return l.transact(c, e.Name, e.Closure)
	case app.RunSleep:
		return l.wait(rundb.Sleep, report{news: sleeps, name: e.Name, millis: e.Number})
	case app.RunWait:
		return l.wait(rundb.WaitFor, report{news: waits, name: e.Name, millis: e.Number})
	}
	return app.Reply{}, l.write(e.Data)
}

// mayGoOn ends the leg unless its cell is still on this node, has all that the leg has reported, and still wants it.
func (l *leg) mayGoOn() error {
	if l.line.Flush() != nil {
		return l.end(nil)
	}
	// Safeguard: old code begins no step for a cell that has moved.
	if l.line.Departed() {
		return l.end(&report{news: yields})
	}
	return nil
}

func (l *leg) wait(kind rundb.Kind, ending report) (app.Reply, error) {
	if entry, err := l.enter(kind, ending.name); entry != nil || err != nil {
		return answerOf(entry, err)
	}
	ending.millis = min(max(ending.millis, 0), rundb.Never)
	return app.Reply{}, l.end(&ending)
}

func (l *leg) write(chunk []byte) error {
	if err := delivery.CheckPayload("a chunk", chunk); err != nil {
		return err
	} else if !utf8.Valid(chunk) {
		return errors.New("a chunk must be UTF-8")
	}
	l.mu.Lock()
	told, over, had := report{news: stepWrote, data: chunk}, l.over, l.line == nil
	if l.step == "" {
		told.news = looseWrote
		if l.calls == int64(len(l.entries)) {
			l.loose++
		}
		// Safeguard: a replay writes no chunk again.
		had = had || l.calls < int64(len(l.entries)) || l.calls == int64(len(l.entries)) && l.loose <= l.run.Loose
	}
	l.mu.Unlock()
	switch {
	case over:
		return app.ErrRunPaused
	case !had && l.line.Send(told.encode()) != nil:
		return l.end(nil)
	}
	return nil
}
