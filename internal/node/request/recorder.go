package request

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

// recorder holds the app's answer until it is safe to send.
type recorder struct {
	header http.Header
	status int
	// sent is the header as it was when the status was set. Most fit in few.
	sent  []field
	few   [4]field
	body  []byte
	limit int64
	held  *sched.Reservation
	err   error
	// flushed says that the app believes a part to have left, and streams that the body goes on in a socket.
	flushed, streams bool
	// namesPages is as in app.Manifest.
	namesPages bool
}

type field struct {
	name   string
	values []string
}

func (w *recorder) Header() http.Header { return w.header }

// FlushError is what http.ResponseController calls. It only fixes the header.
func (w *recorder) FlushError() error {
	w.WriteHeader(http.StatusOK)
	return errCannotFlush
}

// Flush has no way to fail, so the log says it. Without it, handlers that assume an http.Flusher would panic.
func (w *recorder) Flush() { w.flushed = w.FlushError() != nil }

func (w *recorder) WriteHeader(status int) {
	if status < 100 || status > 999 {
		panic(fmt.Sprintf("invalid WriteHeader code %d", status))
	}
	if w.status != 0 || status < http.StatusOK && status != http.StatusSwitchingProtocols {
		return
	}
	w.status, w.sent = status, w.few[:0]
	for name, values := range w.header {
		own := len(name) >= len(reply.OwnHeaders) && strings.EqualFold(name[:len(reply.OwnHeaders)], reply.OwnHeaders)
		if (!own || name == link.LocationHeader) && !strings.HasPrefix(name, http.TrailerPrefix) {
			w.sent = append(w.sent, field{name, values})
		}
	}
}

func (w *recorder) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if len(p) > 0 && !reply.AllowsBody(w.status) {
		return 0, http.ErrBodyNotAllowed
	}
	if w.err == nil && int64(len(w.body)+len(p)) > w.limit {
		w.err = reply.OverLimit("answer", w.limit)
	}
	if w.err == nil {
		w.err = w.held.Grow(int64(len(p)))
	}
	if w.err != nil {
		return 0, w.err
	}
	w.body = append(w.body, p...)
	return len(p), nil
}

// answer uses up the recorder. It fails if the answer cannot be sent as the app meant it.
func (w *recorder) answer(from reply.Stamp, to *link.Request) (reply.Answer, error) {
	w.WriteHeader(http.StatusOK)
	if w.err != nil {
		return reply.Answer{}, w.err
	}
	fields, h := append(w.sent, w.trailers()...), w.header
	clear(h)
	for _, f := range fields {
		h[f.name] = f.values
	}
	if _, set := h["Content-Type"]; !set && len(w.body) > 0 && (!w.streams || w.status != http.StatusOK) && h["Content-Encoding"] == nil {
		h.Set("Content-Type", w.guessType())
	}
	if !to.Routed {
		rootInCell(h, to.URI)
		spellCellAsAsked(h, to)
	}
	if declared := h["Content-Length"]; len(declared) > 0 && to.Method != http.MethodHead && reply.AllowsBody(w.status) {
		if length, err := strconv.Atoi(declared[0]); err != nil || length != len(w.body) {
			return reply.Answer{}, fmt.Errorf("the answer has %d bytes, and its Content-Length says %.20q", len(w.body), declared[0])
		}
	}
	if !link.HeaderFits(h) {
		return reply.Answer{}, errors.New("the answer's header is too large")
	}
	return reply.Answer{Stamp: from, Status: w.status, Header: h, Body: w.body}, nil
}

func (w *recorder) guessType() string {
	guess := http.DetectContentType(w.body)
	if w.namesPages && (strings.HasPrefix(guess, "text/html") || strings.HasPrefix(guess, "text/xml")) { // A browser runs the scripts of both.
		return "text/plain; charset=utf-8"
	}
	return guess
}

// trailers returns those that the app declared in time or marked as such, named as a link carries them.
func (w *recorder) trailers() (found []field) {
	for name, values := range w.header {
		if name, marked := strings.CutPrefix(name, http.TrailerPrefix); marked {
			found = append(found, field{http.TrailerPrefix + http.CanonicalHeaderKey(name), values})
		}
	}
	for _, f := range w.sent {
		if f.name != "Trailer" {
			continue
		}
		for name := range strings.SplitSeq(strings.Join(f.values, ","), ",") {
			name = http.CanonicalHeaderKey(strings.TrimSpace(name))
			if w.header[name] != nil {
				found = append(found, field{http.TrailerPrefix + name, w.header[name]})
			}
		}
	}
	return found
}

var errCannotFlush = fmt.Errorf("%w: nothing leaves a handler before it has returned and is saved; to stream, name the request in App.Detached, or use sluice.Stream", http.ErrNotSupported)
