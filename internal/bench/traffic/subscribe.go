package traffic

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/bench/check"
)

// catchUp is how long subscribers get for their last messages.
const catchUp = 15 * time.Second

// redial is how long a subscriber waits after a gateway has turned it away.
const redial = 500 * time.Millisecond

type subscriber struct {
	socket *websocket.Conn
	stream check.Stream
	last   atomic.Uint32
	done   chan struct{}
}

// subscribe returns once each of the client's cells whose number is a multiple of every has a subscriber.
func (c *Client) subscribe(ctx context.Context, every int) (unsubscribe func(), err error) {
	if every == 0 {
		return func() {}, nil
	}
	listening, hangUp := context.WithCancel(ctx)
	var mu sync.Mutex
	var all []*subscriber
	err = c.sweep(ctx, 64, func(ctx context.Context, cell uint32) error {
		if int(cell)%every != 0 {
			return nil
		}
		s, err := c.open(ctx, cell)
		if err != nil {
			return fmt.Errorf("subscribing to cell %s: %w", c.Name(cell), err)
		}
		go s.listen(listening)
		mu.Lock()
		defer mu.Unlock()
		all = append(all, s)
		return nil
	})
	unsubscribe = func() {
		until := Now()
		grace, cancel := context.WithTimeout(ctx, catchUp)
		defer cancel()
		for _, s := range all {
			s.await(grace, c.counts[s.stream.Cell].Load())
		}
		hangUp()
		for _, s := range all {
			<-s.done
			s.stream.Until = until
			c.addStream(s.stream)
		}
	}
	if err != nil {
		unsubscribe()
		return nil, err
	}
	return unsubscribe, nil
}

func (c *Client) open(ctx context.Context, cell uint32) (*subscriber, error) {
	ctx, cancel := context.WithTimeout(ctx, c.target.Timeout)
	defer cancel()
	after := c.counts[cell].Load()
	socket, err := c.dialLive(ctx, cell, after)
	// A busy gateway turns away some of a crowd of new connections. Like a page, the subscriber then tries again.
	for errors.Is(err, syscall.ECONNRESET) && sleep(ctx, redial) {
		socket, err = c.dialLive(ctx, cell, after)
	}
	if err != nil {
		return nil, err
	}
	socket.SetReadLimit(2 * bigNote)
	s := &subscriber{socket: socket, stream: check.Stream{Cell: cell, After: after}, done: make(chan struct{})}
	s.last.Store(after)
	return s, nil
}

func (s *subscriber) listen(ctx context.Context) {
	defer close(s.done)
	defer func() { _ = s.socket.CloseNow() }()
	for {
		_, data, err := s.socket.Read(ctx)
		at := Now()
		var n wireNote
		if err == nil {
			err = json.Unmarshal(data, &n)
		}
		if err != nil {
			if ctx.Err() == nil {
				s.stream.Broken, s.stream.BrokenAt = fmt.Sprintf("at %v: %v", at, err), at
			}
			return
		}
		s.stream.Messages = append(s.stream.Messages, check.Message{Note: n.note(), At: at})
		s.last.Store(max(s.last.Load(), n.Seq))
	}
}

// await returns once the subscriber has a note, its socket is closed, or ctx ends.
func (s *subscriber) await(ctx context.Context, seq uint32) {
	for s.last.Load() < seq && sleep(ctx, 5*time.Millisecond) {
		select {
		case <-s.done:
			return
		default:
		}
	}
}

// dialLive opens a socket that gets a cell's notes after the given one.
func (c *Client) dialLive(ctx context.Context, cell, after uint32) (*websocket.Conn, error) {
	gateway := c.gateway()
	client := &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return dial(ctx, gateway.addr, gateway.secure)
		},
	}}
	// The pool has made the connection secure already, if it is to be.
	url := fmt.Sprintf("ws://%s/%s/live?after=%d", c.target.Host, c.Name(cell), after)
	socket, _, err := websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: client})
	return socket, err
}
