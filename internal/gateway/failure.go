package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

const lingerTime = 5 * time.Second

// reject is fail for a request whose body has not been read. It keeps the
// connection if it can, so that overload does not become a storm of new ones.
func (m *fleetMetrics) reject(w http.ResponseWriter, r *http.Request, status int, reason string) {
	short := r.ContentLength > 0 && r.ContentLength <= shortBodyBytes && r.Header["Expect"] == nil
	if r.ContentLength == 0 || short && discard(w, r) == nil {
		m.fail(w, r, status, reason)
	} else {
		m.hangUp(w, r, status, reason)
	}
}

// hangUp is fail that ends the connection. It answers at once and then discards the
// body for a while, because a client that is cut off while it sends reports a reset
// instead of the answer.
func (m *fleetMetrics) hangUp(w http.ResponseWriter, r *http.Request, status int, reason string) {
	if r.ProtoMajor != 1 { // HTTP/2 ends only the stream, and delivers the answer.
		m.fail(w, r, status, reason)
		return
	}
	w.Header().Set("Connection", "close")
	m.fail(w, r, status, reason)
	if controller := http.NewResponseController(w); controller.EnableFullDuplex() == nil && controller.Flush() == nil {
		_ = discard(w, r) // The connection is closed either way.
	}
}

func discard(w http.ResponseWriter, r *http.Request) error {
	err := http.NewResponseController(w).SetReadDeadline(time.Now().Add(lingerTime))
	if err == nil {
		_, err = io.Copy(io.Discard, r.Body)
	}
	return err
}

// fail sends an error of Sluice's own.
func (m *fleetMetrics) fail(w http.ResponseWriter, r *http.Request, status int, reason string) {
	m.failure(status).Inc()
	writeFailure(w, r, status, reason)
}

func writeFailure(w http.ResponseWriter, r *http.Request, status int, reason string) {
	const longestReason = 500
	reason = strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return '?'
		}
		return r
	}, reason[:min(len(reason), longestReason)])
	if reason == "" {
		reason = http.StatusText(status)
	}
	header := w.Header()
	header.Set(headerError, reason)
	header.Set("X-Content-Type-Options", "nosniff")
	if status == http.StatusServiceUnavailable {
		header.Set("Retry-After", "1")
	}
	shareAcrossOrigins(header, r)
	writeText(w, status, reason)
}

func writeText(w http.ResponseWriter, status int, line string) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Content-Length", strconv.Itoa(len(line)+1))
	w.WriteHeader(status)
	writeBody(w, []byte(line+"\n"))
}

func bodyFailure(err error, limit int64) (status int, reason string) {
	switch {
	case errors.Is(err, errTooLarge):
		return http.StatusRequestEntityTooLarge, fmt.Sprintf("the request's body is over the fleet's limit of %d bytes", limit)
	case errors.Is(err, errNoMemory), errors.Is(err, errKeyUnseen):
		return http.StatusServiceUnavailable, err.Error()
	case errors.Is(err, os.ErrDeadlineExceeded):
		return http.StatusRequestTimeout, "the request's body stopped arriving"
	}
	return http.StatusBadRequest, "the request's body is cut short or malformed"
}
