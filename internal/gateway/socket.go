package gateway

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/binary"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/routes"
)

// Each step of a socket is numbered or safe to repeat, so none has a retry window. None counts lost nodes
// either, since a socket must outlast them: the third node fails a message that has killed two.
var (
	sendPatience    = courier.Patience{Hold: 2 * time.Minute, Total: courier.Forever, Losses: math.MaxInt, Insist: true}
	receivePatience = courier.Patience{Hold: courier.Forever, Total: courier.Forever, Losses: math.MaxInt, Insist: true}
	closePatience   = courier.Patience{Hold: link.OrphanAfter, Total: link.OrphanAfter + link.RetryWindow, Losses: math.MaxInt, Insist: true}
	vouchPatience   = courier.Patience{Hold: courier.HoldTime, Total: link.RetryWindow, Losses: math.MaxInt, Insist: true}
)

const (
	// socketBufferBytes is the size of the buffer that a socket always reads into. Longer messages pass it by.
	socketBufferBytes = 1 << 10
	// closeFrameBytes has room for any close frame, and longestReason is what fits in one.
	closeFrameBytes, longestReason = 128, 123
)

// line joins a WebSocket or a stream to its cell, on whichever node that is.
type line struct {
	gateway *Gateway
	tenant  *tenant
	who     quota.Claimant
	id      string
}

// socket is a client's WebSocket.
type socket struct {
	line
	uri, caller string
	// conn reads from client.
	conn   *websocket.Conn
	client clientConn
	inbox  inbox
	pulse  pulse

	// noted is closed once code and reason say why the connection ends.
	ending sync.Once
	noted  chan struct{}
	code   websocket.StatusCode
	reason string
}

// serveSocket returns once the handshake is over. An open socket takes the slot with it.
func (g *Gateway) serveSocket(w http.ResponseWriter, r *http.Request, t *tenant, request *link.Request, who quota.Claimant, slot *quota.Share) {
	if !isHandshake(r) {
		w.Header().Set("Sec-WebSocket-Version", "13")
		t.metrics.reject(w, r, http.StatusBadRequest, "this is not a WebSocket handshake of version 13 over HTTP/1.1")
		return
	}
	g.sockets.begin()
	defer g.sockets.end()
	request.Socket = link.Socket{Op: link.SocketOpen, ID: request.ID}
	request.Header = r.Header.Clone()
	cleanRequest(request.Header)
	request.Header.Del("Idempotency-Key")
	request.Header["Connection"], request.Header["Upgrade"] = []string{"Upgrade"}, []string{"websocket"}
	answer := g.answerBytes.Share(who)
	defer answer.Release()
	response := t.courier.Ask(r.Context(), request, t.reserver(&answer))
	if response.Outcome != link.Answered || response.Status != http.StatusSwitchingProtocols {
		if response.Outcome == link.Unknown { // The cell may have accepted the socket.
			l, held := line{g, t, who, request.ID}, slot.Move()
			g.sockets.run(func() {
				defer held.Release()
				l.hangUp(websocket.StatusAbnormalClosure, "")
			})
		}
		t.respond(w, r, response, &answer)
		return
	}
	answer.Release()
	t.metrics.answered(response.Status)
	copyAnswer(w.Header(), response.Header, who.Preview)
	w.Header().Del("Sec-WebSocket-Extensions")
	s := &socket{
		line: line{g, t, who, request.ID}, uri: strings.Clone(request.URI), caller: strings.Clone(response.Header.Get(link.CallerHeader)),
		code: websocket.StatusAbnormalClosure, noted: make(chan struct{}),
	}
	if err := s.accept(w, r); err != nil {
		s.hangUp(s.code, s.reason)
		return
	}
	held := slot.Move()
	// This goroutine's stack has grown deep, and holds the request, its answer and net/http's buffers. Each collection would scan them.
	g.sockets.run(func() {
		defer held.Release()
		defer logPanic(g.log, s.who)
		s.run(g.open)
	})
}

// accept answers the handshake. The app has seen the Origin, and has chosen any subprotocol.
func (s *socket) accept(w http.ResponseWriter, r *http.Request) (err error) {
	options := &websocket.AcceptOptions{InsecureSkipVerify: true, OnPingReceived: s.pinged, OnPongReceived: s.ponged}
	s.conn, err = websocket.Accept(upgrader{w, &s.client}, r, options)
	return err
}

// logPanic is deferred. It keeps a fault in reading one client from ending the gateway, as net/http does for a request.
func logPanic(log *slog.Logger, who quota.Claimant) {
	if p := recover(); p != nil {
		log.Error("panic serving a socket", "fleet", who.Group, "panic", p, "stack", string(debug.Stack()))
	}
}

// upgrader gives the WebSocket library a connection on which half a message cannot pass for a whole one,
// and on which the gateway learns of a close frame before the library does.
type upgrader struct {
	http.ResponseWriter
	client *clientConn
}

func (u upgrader) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(u.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	early := make([]byte, buffers.Reader.Buffered()) // A client may send frames without waiting for the handshake's answer.
	_, err = io.ReadFull(buffers.Reader, early)
	c := u.client
	c.closeSpotter, c.raw, c.out.conn = closeSpotter{Conn: link.NoEOF(conn), unread: early}, conn, conn
	return c, bufio.NewReadWriter(bufio.NewReaderSize(c, socketBufferBytes), bufio.NewWriterSize(c, closeFrameBytes)), err
}

// isHandshake spares the app an open that the WebSocket library would then refuse.
func isHandshake(r *http.Request) bool {
	keys := r.Header.Values("Sec-WebSocket-Key")
	if len(keys) != 1 {
		return false
	}
	key, err := base64.StdEncoding.DecodeString(keys[0])
	return err == nil && len(key) == 16 && r.Method == http.MethodGet && r.ProtoMajor == 1 && r.ProtoMinor >= 1 &&
		r.ContentLength == 0 && hasToken(r.Header, "Connection", "upgrade") && r.Header.Get("Sec-WebSocket-Version") == "13"
}

// run returns once the connection has ended, which it brings about by the time that open ends, and the cell has been told.
func (s *socket) run(open context.Context) {
	defer s.client.cut()
	var group sync.WaitGroup
	defer group.Wait()
	s.converse(&group)
	group.Go(func() { s.client.linger(open) })
	s.hangUp(s.code, s.reason)
}

// converse carries messages until the client's have ended, and its cell has saved them. A write may then still be going on in group.
func (s *socket) converse(group *sync.WaitGroup) {
	s.tenant.metrics.sockets.Inc()
	defer s.tenant.metrics.sockets.Dec()
	defer s.stopReading()
	s.conn.SetReadLimit(-1) // The bodyReader has the limit.
	defer s.gateway.beforeStop(func() { s.close(websocket.StatusServiceRestart, "the gateway is stopping") })()
	defer s.tenant.view.WatchPath(s.uri, s.who.Cell, func() { s.close(websocket.StatusServiceRestart, routes.ErrPathMoved.Error()) })()
	defer s.watchPulse(rand.N(s.gateway.pingTime))()
	receiving, stop := context.WithCancel(s.gateway.life)
	defer stop()
	group.Go(func() { s.toClient(receiving, frameWriter{s, receiving}) })
	s.toCell(s.gateway.life)
}

func (s *socket) stopReading() { _ = s.conn.CloseNow() } // It may have stopped already.

// note keeps the first cause of the connection's end, which the app is told.
func (s *socket) note(code websocket.StatusCode, reason string) {
	s.ending.Do(func() {
		s.code, s.reason = code, reason
		close(s.noted)
	})
}

// close sends the first cause too, so that it does not matter which of two calls reaches the connection first.
func (s *socket) close(code websocket.StatusCode, reason string) {
	s.note(code, strings.ToValidUTF8(reason[:min(len(reason), longestReason)], ""))
	s.client.out.post(opcodeClose, closePayload(s.code, s.reason))
	time.AfterFunc(closeWait, s.stopReading)
}

// closePayload puts 1011 in place of a code that no frame may carry, as a preview's node could send.
func closePayload(code websocket.StatusCode, reason string) []byte {
	if sendable := code >= 1000 && code <= 1003 || code >= 1007 && code <= 1014 || code >= 3000 && code <= 4999; !sendable {
		code, reason = websocket.StatusInternalError, ""
	}
	return append(binary.BigEndian.AppendUint16(nil, uint16(code)), reason...)
}

// step takes a request about the socket to its cell.
func (l *line) step(ctx context.Context, request *link.Request, p courier.Patience, answer *quota.Share) *link.Response {
	return l.deliver(ctx, request, p, l.tenant.reserver(answer))
}

func (l *line) deliver(ctx context.Context, request *link.Request, p courier.Patience, reserve link.Reserve) *link.Response {
	request.Cell, request.ID, request.Socket.ID = l.who.Cell, l.gateway.ids.Next(), l.id
	return l.tenant.courier.Deliver(ctx, request, p, reserve)
}

// tell is step for one whose answer has no body.
func (l *line) tell(ctx context.Context, request *link.Request, p courier.Patience) *link.Response {
	answer := l.gateway.answerBytes.Share(l.who)
	defer answer.Release()
	return l.step(ctx, request, p, &answer)
}

// vouch tells the cell that the socket has a gateway, while a long write keeps that from polling.
func (l *line) vouch(ctx context.Context) {
	l.tell(ctx, &link.Request{Socket: link.Socket{Op: link.SocketConfirm}}, vouchPatience)
}

// hangUp tells the cell that the connection has ended.
func (l *line) hangUp(code websocket.StatusCode, reason string) {
	l.tell(l.gateway.life, &link.Request{Socket: link.Socket{Op: link.SocketClose, Code: int(code)}, Body: []byte(reason)}, closePatience)
}

// closeCode returns what a step's failure closes the connection with, or zero if it went through.
func closeCode(response *link.Response) (_ websocket.StatusCode, reason string) {
	switch {
	case response.Outcome != link.Answered:
		return websocket.StatusTryAgainLater, response.Reason
	case response.Status == http.StatusGone, response.Status == http.StatusConflict:
		return websocket.StatusTryAgainLater, "the cell has dropped this socket"
	case response.Status == http.StatusRequestEntityTooLarge:
		return websocket.StatusMessageTooBig, tooLongReason
	case response.Status != http.StatusOK:
		return websocket.StatusInternalError, "the app failed"
	}
	return 0, ""
}
