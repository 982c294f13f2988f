package node

import (
	"fmt"
	"net/http"
	"strings"
)

// recorder holds the app's answer until it is safe to send.
type recorder struct {
	header http.Header
	status int
	body   []byte
	limit  int64
	held   *reservation
	err    error
}

func (w *recorder) Header() http.Header { return w.header }

// Flush does nothing, and lets handlers that flush work unchanged.
func (*recorder) Flush() {}

func (w *recorder) WriteHeader(status int) {
	if status < 100 || status > 999 {
		panic(fmt.Sprintf("invalid WriteHeader code %d", status))
	}
	if w.status == 0 && (status >= http.StatusOK || status == http.StatusSwitchingProtocols) {
		w.status = status
	}
}

func (w *recorder) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if w.err == nil && int64(len(w.body)+len(p)) > w.limit {
		w.err = overLimit("answer", w.limit)
	}
	if w.err == nil {
		w.err = w.held.grow(int64(len(p)))
	}
	if w.err != nil {
		return 0, w.err
	}
	w.body = append(w.body, p...)
	return len(p), nil
}

func (w *recorder) answer(from origin, prefix string) answer {
	w.WriteHeader(http.StatusOK)
	for name := range w.header {
		if len(name) >= len(ownHeaders) && strings.EqualFold(name[:len(ownHeaders)], ownHeaders) {
			delete(w.header, name)
		}
	}
	if _, set := w.header["Content-Type"]; !set && len(w.body) > 0 && w.header["Content-Encoding"] == nil {
		w.header.Set("Content-Type", http.DetectContentType(w.body))
	}
	// The app's root is its cell. Left alone, a router's own redirect would lead to another cell.
	if to := w.header.Get("Location"); strings.HasPrefix(to, "/") && !strings.HasPrefix(to, "//") {
		w.header.Set("Location", prefix+to)
	}
	return answer{origin: from, status: w.status, header: w.header, body: w.body}
}
