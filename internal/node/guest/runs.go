package guest

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest/wire"
)

// The answer to the await "step" begins with one of these.
const stepIsDue, stepIsSaved = "k", "v"

// readRunCall reads a call of a run's function. call is the number of its await.
func (e *event) readRunCall(f *wire.Frame, call uint32) (app.Effect, error) {
	switch name := f.Text(); name {
	case "step":
		return app.Effect{Op: app.BeginStep, Name: f.Text()}, nil
	case "step-done":
		return app.Effect{Op: app.EndStep, Data: f.Bytes()}, nil
	case "step-failed":
		return app.Effect{Op: app.EndStep, Failure: failureOfStep(f.Text())}, nil
	case "transact":
		return app.Effect{Op: app.RunTransact, Name: f.Text(), Closure: &transaction{guest: e.guest, call: call, ofRun: true}}, nil
	case "sleep":
		return app.Effect{Op: app.RunSleep, Name: f.Text(), Number: f.Int()}, nil
	case "wait-for":
		return app.Effect{Op: app.RunWait, Name: f.Text(), Number: f.Int()}, nil
	case "write":
		return app.Effect{Op: app.RunWrite, Data: f.Bytes()}, nil
	default:
		return app.Effect{}, fmt.Errorf("this version of Sluice has no call %.40q of a run", name)
	}
}

// doRunCall puts all that the guest learns into the reply's Answer.
func (e *event) doRunCall(ctx context.Context, effect app.Effect) (app.Reply, error) {
	learnt, err := e.host.Do(ctx, effect)
	switch {
	case errors.Is(err, app.ErrRunPaused):
		err = errEnded
	case learnt.Key != "":
		learnt.Answer = []byte(stepIsDue + learnt.Key)
	case effect.Op == app.BeginStep:
		learnt.Answer = append([]byte(stepIsSaved), learnt.Answer...)
	}
	return learnt, err
}

// isOfRun reports whether the event is a run's function, or one of its transactions.
func (e *event) isOfRun() bool {
	t, isTransaction := e.Closure.(*transaction)
	return e.Kind == app.OnRun || isTransaction && t.ofRun
}

// mistakeText matches how a guest describes JavaScript's two errors for a mistake in the code. Those of Node.js itself have a code in brackets.
var mistakeText = regexp.MustCompile(`^(TypeError|ReferenceError)( \[\w+\])?(: |$)`)

// failureInRun takes a mistake as Go's panics are taken. So a bad release leaves a run stuck, and does not end it.
func failureInRun(crash *app.Crash) error {
	if mistakeText.MatchString(crash.Text) {
		return crash
	}
	return thrownError(crash.Text)
}

// failureOfStep does not take a failure of the network for a mistake, though fetch throws a TypeError for that.
func failureOfStep(text string) error {
	if mistakeText.MatchString(text) && text != "TypeError: fetch failed" && text != "TypeError: terminated" {
		return app.Mistake(text)
	}
	return errors.New(text)
}
