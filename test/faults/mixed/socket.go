package mixed

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/test/faults/mixed/op"
)

// socket is a subscriber: a stream, or a WebSocket, which can send operations and signals too.
type socket struct {
	*client
	conn *websocket.Conn
	// next reads an announcement, of which a stream has only the digest.
	next   func() (Digest, []byte, error)
	hangUp func()
	// echoed is the number of the last signal that came back.
	echoed atomic.Int64
	// heard is how long its messages show the journal to be, and announced has the IDs that they named.
	heard     atomic.Int64
	announced sync.Map
	// ended is closed once nothing more will be read.
	ended   chan struct{}
	closing atomic.Bool
	stream  Stream
}

// subscribe returns a socket, or nil if it could get none before busy ended. One that stalls reads only now and then until busy ends.
func (c *client) subscribe(busy context.Context, stalls bool, random *rand.Rand) *socket {
	return c.attach(busy, (*socket).open, stalls, random)
}

func (c *client) attach(busy context.Context, open func(*socket) error, stalls bool, random *rand.Rand) *socket {
	for ; busy.Err() == nil; pause(busy, retryPause) {
		s := &socket{client: c, ended: make(chan struct{}), stream: Stream{Asked: traffic.Now()}}
		if open(s) == nil {
			go s.listen(stalls, func() {
				if stalls && random.IntN(20) == 0 && pause(busy, upTo(random, longestStall)) {
					c.count("stalls of subscribers")
				}
			})
			return s
		}
	}
	return nil
}

func (s *socket) open() (err error) {
	ctx, cancel := context.WithTimeout(s.ctx, answerPatience)
	defer cancel()
	options := &websocket.DialOptions{Host: s.Fleet + ".localhost", HTTPClient: &http.Client{Transport: s.sluggish}}
	if s.conn, _, err = websocket.Dial(ctx, s.url("/live"), options); err != nil {
		return err
	}
	s.conn.SetReadLimit(-1)
	s.next, s.hangUp = s.readAnnouncement, func() { _ = s.conn.CloseNow() } // It may have broken.
	_, hello, err := s.conn.Read(ctx)
	s.begin(string(hello))
	return err
}

func (s *socket) begin(hello string) {
	s.stream.From, _ = strconv.ParseInt(hello, 10, 64) // After any other, the checker finds the messages wrong.
	s.heard.Store(s.stream.From)
}

func (s *socket) listen(stalls bool, between func()) {
	defer close(s.ended)
	for ; ; between() {
		sum, message, err := s.next()
		if err != nil {
			if !s.closing.Load() {
				s.stream.Broken, s.stream.BrokenAt = err.Error(), traffic.Now()
				// One that stalls first works through what its kernel has kept.
				if s.stream.BrokenAfter = s.stream.BrokenAt; stalls {
					s.stream.BrokenAfter = s.stream.Asked
				}
			}
			return
		}
		s.stream.Messages = append(s.stream.Messages, Message{sum, traffic.Now(), wallNow()})
		var e op.Entry
		_, _ = fmt.Fscan(bytes.NewReader(message), &e.At, &e.ID) // The checker compares the whole.
		s.announced.Store(e.ID, true)
		s.heard.Add(1)
	}
}

// send does not wait for the operation to take effect. It reports whether the socket is still open.
func (s *socket) send(o op.Op) bool {
	s.record(Attempt{Op: o, Sent: traffic.Now(), WallSent: wallNow(), Outcome: check.Unknown, OnSocket: true})
	s.stream.Sent = append(s.stream.Sent, o.ID)
	return s.conn.Write(s.ctx, websocket.MessageBinary, encode(o)) == nil
}

// await returns once a condition holds, the socket has ended, or the load's patience has run out.
func (s *socket) await(holds func() bool) {
	for !holds() && pause(s.ctx, 10*time.Millisecond) {
		select {
		case <-s.ended:
			return
		default:
		}
	}
}

// awaitOwn waits for the announcement of the last operation that the socket carried.
func (s *socket) awaitOwn() {
	if sent := s.stream.Sent; len(sent) > 0 {
		s.await(func() bool {
			_, ok := s.announced.Load(sent[len(sent)-1])
			return ok
		})
	}
}

// close waits for the journal's first entries, and adds the socket's record to the life's.
func (s *socket) close(entries int64) {
	s.await(func() bool { return s.heard.Load() >= entries })
	s.closing.Store(true)
	s.hangUp()
	<-s.ended
	s.stream.Until = entries
	s.life.Streams = append(s.life.Streams, s.stream)
}
