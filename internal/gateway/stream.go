package gateway

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/sse"
)

// stream is an answer whose body goes on with the messages of a socket. It is their sink.
type stream struct {
	line
	w http.ResponseWriter
	r *http.Request
	// out is nil unless other answers may share the connection.
	out *turns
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
	reader slowestReader
	// writing says that a write is in progress.
	writing atomic.Bool
}

func isStream(r *link.Response) bool {
	return r.Outcome == link.Answered && r.Status == http.StatusOK && r.Header[link.StreamHeader] != nil
}

// beginStream sends the header, and what the handler wrote.
func beginStream(w http.ResponseWriter, r *http.Request, l line, response *link.Response, memory *quota.Share) *stream {
	s := &stream{line: l, w: w, r: r, code: websocket.StatusAbnormalClosure}
	if r.ProtoMajor == 2 {
		s.out = &connOf(r).out
	}
	if isOfEvents(response.Header) {
		s.events = sse.NewWriter(w, len(response.Body) > 0 && !bytes.HasSuffix(response.Body, []byte("\n")))
		if hasToken(r.Header, "Accept", sse.ContentType) {
			w.Header().Set(headerMarkedEnd, "true")
		}
	}
	w.Header().Del("Connection") // After "close", Node.js would take a broken stream for a whole one.
	s.resetOnClose(true)
	s.reader.take(len(response.Body), time.Now())
	s.writing.Store(true)
	defer s.writing.Store(false)
	defer s.attend()()
	if l.tenant.respond(w, r, response, memory); r.Method != http.MethodHead {
		s.begun = http.NewResponseController(w).Flush() == nil
	}
	return s
}

// attend looks at the stream now and then. While a write keeps it from polling, it vouches for it, unless the client's machine is gone.
func (s *stream) attend() (stop func()) {
	ctx, cancel := context.WithCancel(s.gateway.life)
	conn := connOf(s.r)
	var (
		mu    sync.Mutex
		timer *time.Timer
	)
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(s.gateway.pingTime, func() {
		if writing := s.writing.Load(); writing && isUnreachable(conn.Conn) {
			_ = conn.Close() // It may be closed already.
		} else if writing {
			s.vouch(ctx)
		}
		mu.Lock()
		defer mu.Unlock()
		if ctx.Err() == nil {
			timer.Reset(s.gateway.pingTime)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		cancel()
		timer.Stop()
	}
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
	g.sockets.begin()
	defer func() { // The client does not wait for this.
		go func() {
			defer g.sockets.end()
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
		s.abort()
	}
	s.endWhole()
	if s.events != nil && s.w.Header()[headerMarkedEnd] != nil {
		_ = s.events.End() // A client that lacks it connects again.
	}
}

// abort ends an answer so that it does not look whole.
func (s *stream) abort() {
	if !s.r.ProtoAtLeast(1, 1) {
		_ = connOf(s.r).Close() // This comes before TLS can say that all is well. It may be closed already.
	}
	panic(http.ErrAbortHandler)
}

// endWhole prepares for an answer's proper end.
func (s *stream) endWhole() {
	s.resetOnClose(false)
	s.deadline(s.reader.take(0, time.Now()))
}

func (s *stream) follow() {
	s.tenant.metrics.sockets.Inc()
	defer s.tenant.metrics.sockets.Dec()
	ctx, cancel := context.WithCancel(s.r.Context())
	defer cancel()
	defer s.gateway.beforeStop(cancel)()
	defer s.tenant.view.WatchPath(withoutHost(s.r.RequestURI), s.who.Cell, cancel)()
	defer s.attend()()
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
		if s.ping.Reset(s.gateway.pingTime); s.within(0, s.events.Ping) != nil || s.within(0, http.NewResponseController(s.w).Flush) != nil {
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
	size := len(piece.Data)
	if s.events != nil && !piece.Binary {
		size += len("data: ") * bytes.Count(piece.Data, []byte("\n"))
	}
	return s.within(size, func() error {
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
	return s.within(0, http.NewResponseController(s.w).Flush)
}

func (s *stream) close(code websocket.StatusCode, reason string) { s.code, s.reason = code, reason }

// within gives up on a write that stalls. It leaves no deadline behind, which HTTP/2 would hold against a quiet stream.
func (s *stream) within(size int, write func() error) error {
	const framingBytes = 32 // This is about what an event, a chunk or a record of TLS adds.
	s.writing.Store(true)
	defer s.writing.Store(false)
	s.deadline(s.reader.take(size+framingBytes, time.Now()))
	defer s.deadline(0)
	if s.out != nil {
		defer s.out.contend()()
	}
	return write()
}

func (s *stream) deadline(after time.Duration) {
	var at time.Time
	if after > 0 {
		at = time.Now().Add(after)
	}
	_ = http.NewResponseController(s.w).SetWriteDeadline(at) // If this fails, so does the write.
}
