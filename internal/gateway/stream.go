package gateway

import (
	"bytes"
	"context"
	"mime"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/sse"
)

// stream is an answer whose body goes on with the messages of a socket. It is their sink.
type stream struct {
	line
	w http.ResponseWriter
	r *http.Request
	// begun says that the header and the handler's part have been sent.
	begun bool
	// code and reason are why it ended.
	code   websocket.StatusCode
	reason string

	// mu keeps a ping from overlapping a write, or the handler's end.
	mu sync.Mutex
	// events is nil unless the answer is of server-sent events.
	events *sse.Writer
	ping   *time.Timer
}

func isStream(r *link.Response) bool {
	return r.Outcome == link.Answered && r.Status == http.StatusOK && r.Header[link.StreamHeader] != nil
}

// beginStream sends the header, and what the handler wrote.
func beginStream(w http.ResponseWriter, r *http.Request, l line, response *link.Response, memory *quota.Share) *stream {
	s := &stream{line: l, w: w, r: r, code: websocket.StatusAbnormalClosure}
	if kind, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type")); kind == sse.ContentType {
		s.events = sse.NewWriter(w, len(response.Body) > 0 && !bytes.HasSuffix(response.Body, []byte("\n")))
	}
	w.Header().Del("Connection") // After "close", Node.js would take a broken stream for a whole one.
	s.resetOnClose(true)
	defer s.attend()()
	if l.tenant.respond(w, r, response, memory); r.Method != http.MethodHead {
		s.begun = http.NewResponseController(w).Flush() == nil
	}
	return s
}

// attend vouches for the stream now and then.
func (s *stream) attend() (stop func()) {
	ctx, stop := context.WithCancel(s.gateway.life)
	first := time.AfterFunc(s.gateway.pingTime, func() {
		for {
			s.vouch(ctx)
			if clock.Sleep(ctx, clock.System(), s.gateway.pingTime) != nil {
				return
			}
		}
	})
	context.AfterFunc(ctx, func() { first.Stop() })
	return stop
}

// resetOnClose says how the connection is to end, even if the process dies, where its end is the body's. In HTTP/1.0 only a reset looks broken.
func (s *stream) resetOnClose(reset bool) {
	if !s.r.ProtoAtLeast(1, 1) {
		connOf(s.r).resetOnClose(reset)
	}
}

// run returns once the app has ended the stream. After any other end it aborts the answer, which must not look whole.
func (s *stream) run(slot *quota.Share) {
	g := s.gateway
	g.sockets.Add(1)
	defer func() { // The client does not wait for this.
		go func() {
			defer g.sockets.Done()
			s.hangUp(s.code, s.reason)
		}()
	}()
	if s.r.Method == http.MethodHead {
		s.resetOnClose(false)
		return
	}
	if s.begun {
		slot.Reassign(s.who) // It stays, so it must not use up its cell's share of requests.
		s.deadline(0)
		s.follow()
	}
	// What the app sent before it failed is still the client's.
	if s.flush() != nil || s.code != websocket.StatusNormalClosure {
		if !s.r.ProtoAtLeast(1, 1) {
			_ = connOf(s.r).Close() // This comes before TLS can say that all is well. It may be closed already.
		}
		panic(http.ErrAbortHandler)
	}
	s.resetOnClose(false)
	s.deadline(stallTime)
	if s.events != nil && s.w.Header()[headerMarkedEnd] != nil {
		_ = s.events.End() // A client that lacks it connects again.
	}
}

func (s *stream) follow() {
	s.tenant.metrics.sockets.Inc()
	defer s.tenant.metrics.sockets.Dec()
	ctx, cancel := context.WithCancel(s.r.Context())
	defer cancel()
	defer s.gateway.beforeStop(cancel)()
	if s.events != nil {
		defer s.keepAlive(cancel)()
	}
	s.toClient(ctx, s)
}

// keepAlive sends comments, so that proxies leave a quiet stream open and a dead client is found.
func (s *stream) keepAlive(failed func()) (stop func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ping = time.AfterFunc(s.gateway.pingTime, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.ping == nil {
			return
		}
		if s.ping.Reset(s.gateway.pingTime); s.within(s.events.Ping) != nil || s.within(http.NewResponseController(s.w).Flush) != nil {
			failed()
		}
	})
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.ping.Stop()
		s.ping = nil
	}
}

func (s *stream) write(piece link.Message) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.within(func() error {
		if s.events != nil && !piece.Binary {
			return s.events.Data(piece.Data, piece.More)
		} else if s.events != nil {
			return s.events.Raw(piece.Data)
		}
		_, err := s.w.Write(piece.Data)
		return err
	})
}

func (s *stream) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.within(http.NewResponseController(s.w).Flush)
}

func (s *stream) close(code websocket.StatusCode, reason string) { s.code, s.reason = code, reason }

// within gives up on a write that stalls. It leaves no deadline behind, which HTTP/2 would hold against a quiet stream.
func (s *stream) within(write func() error) error {
	s.deadline(deadTime)
	defer s.deadline(0)
	return write()
}

func (s *stream) deadline(after time.Duration) {
	var at time.Time
	if after > 0 {
		at = time.Now().Add(after)
	}
	_ = http.NewResponseController(s.w).SetWriteDeadline(at) // If this fails, so does the write.
}
