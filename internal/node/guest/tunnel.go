package guest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"sluice.dev/sluice/internal/node/guest/wire"
)

const (
	// mostConnections bounds a guest's. Each has at most a read, a write and a close under way, and further ones wait to be refused.
	mostConnections = 256
	mostSteps       = 4 * mostConnections
	// pieceBytes is the most that one step reads or writes.
	pieceBytes = 32 << 10
)

var (
	errNoDial             = errors.New("this node makes no connections for its guests")
	errTooManyConnections = fmt.Errorf("a preview's process may have %d connections", mostConnections)
)

// tunnel has the connections of a guest that is confined, and so can make none itself.
type tunnel struct {
	// ctx ends with the guest, and so does each connection.
	ctx      context.Context
	closeAll context.CancelFunc
	dial     func(ctx context.Context, network, address string) (net.Conn, error)
	// steps has a place for each that is under way.
	steps chan struct{}

	mu sync.Mutex
	// connections has them by the guest's numbers. One that is being dialled has no Conn.
	connections map[uint32]connection
}

type connection struct {
	net.Conn
	close context.CancelFunc
}

func newTunnel(ctx context.Context, config Config) *tunnel {
	ctx, closeAll := context.WithCancel(ctx)
	return &tunnel{ctx: ctx, closeAll: closeAll, dial: config.Dial, steps: make(chan struct{}, mostSteps), connections: map[uint32]connection{}}
}

// take begins the step that a frame asks for, and tells the guest when that has ended.
func (t *tunnel) take(g *guest, f *wire.Frame) {
	call, step, number, data := f.Uint(), f.Text(), f.Uint(), f.Bytes()
	if f.Finish() != nil || len(data) > pieceBytes {
		step = ""
	}
	tell := func(read []byte, err error) {
		g.post(putStatus(wire.New(wire.Stepped, nobody).Uint(call), err).Bytes(read).Frame())
	}
	select {
	case t.steps <- struct{}{}:
		go func() {
			read, err := t.do(step, number, data)
			<-t.steps
			tell(read, err)
		}()
	default:
		tell(nil, errTooManyConnections)
	}
}

func (t *tunnel) do(step string, number uint32, data []byte) (read []byte, err error) {
	if step == "connect" {
		return nil, t.connect(number, string(data))
	}
	t.mu.Lock()
	c := t.connections[number]
	t.mu.Unlock()
	halves, hasHalves := c.Conn.(interface{ CloseWrite() error })
	switch {
	case c.Conn == nil:
		return nil, net.ErrClosed
	case step == "read":
		read = make([]byte, pieceBytes)
		size, err := c.Read(read)
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return read[:size], err
	case step == "write":
		_, err = c.Write(data)
		return nil, err
	case step == "end" && hasHalves:
		return nil, halves.CloseWrite()
	case step == "close":
		t.close(number)
		return nil, nil
	}
	return nil, wire.ErrMalformed
}

func (t *tunnel) connect(number uint32, address string) error {
	ctx, err := t.reserve(number)
	if err != nil {
		return err
	}
	conn, err := t.dial(ctx, "tcp", address)
	if err != nil {
		t.close(number)
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() }) // Nobody waits for it any more.
	t.mu.Lock()
	defer t.mu.Unlock()
	t.connections[number] = connection{conn, t.connections[number].close}
	return nil
}

// reserve returns the context of a new connection.
func (t *tunnel) reserve(number uint32) (context.Context, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch _, taken := t.connections[number]; {
	case t.dial == nil:
		return nil, errNoDial
	case taken:
		return nil, wire.ErrMalformed
	case len(t.connections) >= mostConnections:
		return nil, errTooManyConnections
	}
	ctx, cancel := context.WithCancel(t.ctx)
	t.connections[number] = connection{close: cancel}
	return ctx, nil
}

func (t *tunnel) close(number uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c, open := t.connections[number]; open {
		c.close()
		delete(t.connections, number)
	}
}
