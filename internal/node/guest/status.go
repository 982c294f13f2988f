package guest

import (
	"errors"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest/wire"
)

var errEnded = errors.New("the node has ended this run of the handler, and undone its work")

// thrownError has the text of what the app threw.
type thrownError string

func (e thrownError) Error() string { return string(e) }

// codes name the errors that an app may want to tell apart.
var codes = []struct {
	err  error
	code string
}{
	{errEnded, "ended"},
	{app.ErrSeveralStatements, "several-statements"},
	{app.ErrReadOnly, "read-only"},
	{app.ErrNoSocket, "no-socket"},
	{app.ErrNotWebSocket, "not-websocket"},
	{app.ErrMailWaiting, "mail-waiting"},
	{app.ErrNoCell, "no-cell"},
	{app.ErrNoOnAsk, "no-on-ask"},
	{app.ErrFeedFull, "feed-full"},
	{app.ErrTaskLost, "task-lost"},
	{app.ErrMoved, "moved"},
	{app.ErrTaskCancelled, "task-cancelled"},
	{app.ErrNoRun, "no-run"},
	{app.ErrRunExists, "run-exists"},
	{app.ErrWaitTimedOut, "timed-out"},
	{sqlite3.CONSTRAINT, "constraint"},
}

// putStatus adds an empty code for no error, and otherwise the error's code and text.
func putStatus(w *wire.Writer, err error) *wire.Writer {
	if err == nil {
		return w.Text("")
	}
	return w.Text(codeOf(err)).Text(err.Error())
}

func codeOf(err error) string {
	for _, known := range codes {
		if errors.Is(err, known.err) {
			return known.code
		}
	}
	if errors.As(err, new(app.StepError)) {
		return "step-failed"
	}
	if errors.As(err, new(thrownError)) {
		return "thrown"
	}
	return "failed"
}

// refusal is the reply to a call that has failed.
func refusal(event uint32, err error) []byte {
	w := putStatus(wire.New(wire.Reply, event), err)
	if app.IsHarmless(err) {
		w.Flag(true)
	}
	return w.Frame()
}

// settlement says how an effect has ended that the guest's thread did not wait for.
func settlement(event, call uint32, data []byte, err error) []byte {
	return putStatus(wire.New(wire.Settle, event).Uint(call), err).Bytes(data).Frame()
}
