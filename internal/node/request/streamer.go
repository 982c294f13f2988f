package request

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/link"
)

var errAnswered = errors.New("the detached request's handler has returned")

// Streamer is the http.ResponseWriter of a detached request. As net/http's does, it sends what it has once that is flushed, or fills its buffer.
type Streamer struct {
	attempt  *Attempt
	sendHead func(reply.Answer) error
	sendPart func([]byte) error
	header   http.Header

	mu sync.Mutex
	// head has the header as it was when the status was set.
	head   recorder
	buffer []byte
	// begun says that the head has been sent. After err nothing is.
	begun bool
	err   error
	// replayed, if it has a status, is sent in place of head.
	replayed reply.Answer
}

// NewStreamer returns one that sends through functions which wait for the client. A head has link.StreamHeader and no body.
func (q *Attempt) NewStreamer(sendHead func(reply.Answer) error, sendPart func([]byte) error) *Streamer {
	w := &Streamer{attempt: q, sendHead: sendHead, sendPart: sendPart, head: *q.recorder(q.header)}
	w.header = w.head.header
	return w
}

// Header implements http.ResponseWriter.
func (w *Streamer) Header() http.Header { return w.header }

// WriteHeader implements http.ResponseWriter.
func (w *Streamer) WriteHeader(status int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.setStatus(status)
}

// setStatus needs mu. The app keeps its own header, and changes to it no longer count.
func (w *Streamer) setStatus(status int) {
	if w.head.status != 0 {
		return
	}
	if w.head.WriteHeader(status); w.head.status != 0 {
		w.head.header = http.Header{}
	}
	if status == http.StatusSwitchingProtocols {
		w.err = errors.New("a detached request cannot switch protocols")
	}
}

// Status is zero until it is set.
func (w *Streamer) Status() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.head.status
}

// Write implements http.ResponseWriter.
func (w *Streamer) Write(p []byte) (written int, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.setStatus(http.StatusOK); len(p) > 0 && !reply.AllowsBody(w.head.status) {
		return 0, http.ErrBodyNotAllowed
	}
	for written < len(p) && w.err == nil {
		if len(w.buffer) == link.PartBytes {
			w.flush()
		}
		n := min(len(p)-written, link.PartBytes-len(w.buffer))
		w.buffer, written = append(w.buffer, p[written:written+n]...), written+n
	}
	return written, w.err
}

// FlushError is what http.ResponseController calls.
func (w *Streamer) FlushError() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.setStatus(http.StatusOK)
	w.flush()
	return w.err
}

// Flush implements http.Flusher. The next Write has its error.
func (w *Streamer) Flush() { _ = w.FlushError() }

// flush needs mu.
func (w *Streamer) flush() {
	if w.err == nil && !w.begun {
		var a reply.Answer
		if a, w.err = w.answer(false); w.err == nil {
			a.Body, a.Header[link.StreamHeader] = nil, []string{"true"}
			w.begun, w.err = true, w.sendHead(a)
		}
	}
	if w.err == nil && len(w.buffer) > 0 {
		w.err = w.sendPart(w.buffer)
	}
	w.buffer = w.buffer[:0]
}

// answer is called once. The gateway holds an answer that is not yet whole to its Content-Length. It needs mu.
func (w *Streamer) answer(whole bool) (reply.Answer, error) {
	if w.replayed.Status != 0 {
		return w.replayed, nil
	}
	var length []string
	w.head.sent = slices.DeleteFunc(w.head.sent, func(f field) bool {
		if f.name == "Content-Length" && !whole {
			length = f.values
			return true
		}
		return f.name == "Trailer"
	})
	w.head.body = w.buffer
	a, err := w.head.answer(w.attempt.stamp, w.attempt.Request)
	if err == nil && len(length) > 0 {
		_, err = strconv.ParseUint(length[0], 10, 63)
		a.Header["Content-Length"] = length[:1]
	}
	return a, err
}

// Replay writes a recorded answer, which may be long.
func (w *Streamer) Replay(a reply.Answer) {
	if a.Header[link.StreamHeader] != nil { // Its socket's gateway would never follow it.
		a = reply.Own(a.Stamp, http.StatusGatewayTimeout, "the request took effect on another release, and its stream cannot be resumed")
	}
	if a.Header == nil {
		a.Header = http.Header{}
	}
	w.replayed, w.head.status = a, a.Status
	_, _ = w.Write(a.Body) // Close has the error.
}

// Close takes the app's failure. If nothing has been sent, it returns the whole answer. Otherwise an error says that the body is broken off.
// Sluice's own 500 says that nothing took effect, so a failure is 504 if the app may have saved something.
func (w *Streamer) Close(failure error, mayHaveSaved bool) (whole reply.Answer, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer func() { w.err = errAnswered }()
	if errors.Is(failure, ErrAppFailed) {
		failure = nil
	}
	if w.begun {
		w.flush()
		return whole, errors.Join(failure, w.err)
	}
	w.setStatus(http.StatusOK)
	if failure = errors.Join(failure, w.err); failure == nil {
		whole, failure = w.answer(true)
	}
	switch {
	case errors.Is(failure, app.ErrProcessLost), failure != nil && mayHaveSaved:
		return reply.Own(w.attempt.stamp, http.StatusGatewayTimeout, failure.Error()), nil
	case failure != nil:
		return reply.Own(w.attempt.stamp, http.StatusInternalServerError, failure.Error()), nil
	}
	return whole, nil
}
