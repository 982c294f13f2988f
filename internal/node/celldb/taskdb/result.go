package taskdb

import (
	"errors"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/node/app"
)

// Result is what has become of a task.
type Result struct {
	State State
	// Data is a result, or the text of an error.
	Data []byte
}

// State says whether a task has ended, and how. Its numbers are stored.
type State uint8

const (
	UnderWay State = iota
	Succeeded
	Failed
	Lost
)

// AppendTo encodes a result for ReadResult.
func (t Result) AppendTo(b []byte) []byte {
	return codec.AppendBytes(codec.AppendInt(b, int(t.State)), t.Data)
}

// ReadResult decodes one.
func ReadResult(r *codec.Reader) Result {
	state := r.Int()
	r.Require(state <= int64(Lost))
	return Result{State(state), r.Bytes()}
}

// cancelledText is stored. To a node of 0.5.0, it is that of an ordinary failure.
const cancelledText = "sluice: the task was cancelled"

// Cancelled is the result of a task that the app has cancelled.
func Cancelled() Result { return Result{Failed, []byte(cancelledText)} }

// IsCancelled reports whether the result is from Cancelled.
func (t Result) IsCancelled() bool { return t.State == Failed && string(t.Data) == cancelledText }

// ForApp returns the last two arguments of App.OnResult.
func (t Result) ForApp() ([]byte, error) {
	switch t.State {
	case Succeeded:
		return t.Data, nil
	case Failed:
		if t.IsCancelled() {
			return nil, app.ErrTaskCancelled
		}
		return nil, errors.New(string(t.Data))
	}
	return nil, app.ErrTaskLost
}
