package link

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/codec"
)

const (
	// backlogBytes is how much may wait to be written before messages are held back.
	backlogBytes = 1 << 20
	// batchBytes is worth a write of its own.
	batchBytes = 16 << 10
	// A batch that has begun to grow waits for up to gatherTime, or until barrenRounds of the scheduler add nothing.
	gatherTime   = 2 * time.Millisecond
	barrenRounds = 3
	// mostSpare is how many channels a wire keeps for later calls.
	mostSpare = 512
)

// message encodes its head, and returns its body. That is left in pieces, because
// many answers share one broadcast's bytes.
type message interface {
	encode(*encoder) (body []byte, more []Message)
}

// call is one attempt, at either end.
type call struct {
	id uint64
	// events has a pull, a message or a last chunk. A correct peer sends none before the one before is taken.
	events chan frame
	cancel context.CancelFunc
	// pulled is where chunks go. Once it is set, only the reader touches the slice.
	pulled atomic.Pointer[[]byte]
	// room is used only at the node's end.
	room room
}

// wire multiplexes calls over a connection. Frames that are sent while a write
// is in progress share the next one.
type wire struct {
	// lastHeard is when a node last had a frame from its gateway, to within a tick.
	lastHeard atomic.Pointer[time.Time]

	conn   net.Conn
	peer   string
	sender epoch // Only a node's end has it.
	clock  wireClock
	in     *bufio.Reader
	queued clock.Bell
	closed chan struct{}
	reason error // Set before closed is.

	messages, chunks lane

	mu    sync.Mutex
	out   encoder
	taken chan struct{} // Closed when the writer next takes out. Nil while nobody waits.
	calls map[uint64]*call
	spare []chan frame // The events of forgotten calls, all empty.
}

func newWire(conn net.Conn, in io.Reader, now func() time.Duration) *wire {
	w := &wire{
		conn: conn, peer: conn.RemoteAddr().String(), in: bufio.NewReaderSize(in, chunkBytes/2), clock: wireClock{own: now},
		queued: clock.NewBell(), closed: make(chan struct{}), calls: map[uint64]*call{},
		messages: lane{limit: backlogBytes, first: make(chan struct{}, 1)},
		chunks:   lane{limit: 2 * chunkBytes, first: make(chan struct{}, 1)},
	}
	LimitUnsent(conn) // Or short messages would wait behind megabytes of chunks.
	go w.write()
	return w
}

// LimitUnsent keeps the kernel from queueing much more than a chunk for a TCP connection. It leaves any other kind as it is.
func LimitUnsent(conn net.Conn) {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if tcp, ok := conn.(syscall.Conn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, chunkBytes)
			})
		}
	}
}

func (w *wire) close(reason error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.reason == nil {
		w.reason = reason
		close(w.closed)
		go w.conn.Close() // Closing TLS may wait for a peer that does not read.
	}
}

func (w *wire) write() {
	var batch []byte
	for {
		select {
		case <-w.queued:
		case <-w.closed:
			return
		}
		w.mu.Lock()
		w.gather()
		batch, w.out = w.out, batch[:0]
		if w.taken != nil {
			close(w.taken)
			w.taken = nil
		}
		w.mu.Unlock()
		if _, err := w.conn.Write(batch); err != nil {
			w.close(err)
			return
		}
		if cap(batch) > 4*chunkBytes {
			batch = nil
		}
	}
}

// gather lets the goroutines that are ready to run add to a batch, for as long as they do. Behind a backlog
// each end then works through many requests at a time, with its code and data in the processor's cache. It needs mu.
func (w *wire) gather() {
	began := time.Now()
	for patience := 1; patience > 0 && len(w.out) < batchBytes && time.Since(began) < gatherTime; patience-- {
		before := len(w.out)
		w.mu.Unlock()
		runtime.Gosched()
		if w.mu.Lock(); len(w.out) > before {
			patience = 1 + barrenRounds
		}
	}
}

// begin and end enclose a frame's payload. The caller of begin holds mu, and end releases it.
func (w *wire) begin(k kind, id uint64, stamp time.Duration) (start int) {
	start = len(w.out)
	w.out = append(w.out, 0, 0, 0, 0, byte(k))
	w.out = binary.BigEndian.AppendUint64(w.out, id)
	w.out = binary.BigEndian.AppendUint64(w.out, uint64(stamp))
	return start
}

func (w *wire) end(start int) {
	binary.BigEndian.PutUint32(w.out[start:], uint32(len(w.out)-start-frameHeaderBytes))
	w.mu.Unlock()
	if start == 0 {
		w.queued.Ring()
	}
}

// signal sends a frame that has no payload. It never waits.
func (w *wire) signal(k kind, id uint64) { w.signalAt(k, id, w.clock.now()) }

func (w *wire) signalAt(k kind, id uint64, stamp time.Duration) {
	w.mu.Lock()
	w.end(w.begin(k, id, stamp))
}

// lane lets senders wait for room in order. Only the first is woken by a write.
type lane struct {
	limit   int
	waiting atomic.Int32
	first   chan struct{}
}

// lockBelow takes mu once the wire is open and less than the lane's limit waits to be written.
func (w *wire) lockBelow(ctx context.Context, l *lane) error {
	if l.waiting.Load() == 0 {
		w.mu.Lock()
		if w.reason == nil && len(w.out) < l.limit {
			return nil
		}
		w.mu.Unlock()
	}
	l.waiting.Add(1)
	defer l.waiting.Add(-1)
	select {
	case l.first <- struct{}{}:
		defer func() { <-l.first }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for {
		w.mu.Lock()
		if w.reason != nil {
			defer w.mu.Unlock()
			return w.reason
		}
		if len(w.out) < l.limit {
			return nil
		}
		if w.taken == nil {
			w.taken = make(chan struct{})
		}
		taken := w.taken
		w.mu.Unlock()
		select {
		case <-taken:
		case <-w.closed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// send sends m, and returns its body's pieces if that has to be pulled. After an error it has sent nothing.
func (w *wire) send(ctx context.Context, c *call, stamp time.Duration, m message) (pieces [][]byte, _ error) {
	if err := w.lockBelow(ctx, &w.messages); err != nil {
		return nil, err
	}
	start := w.begin(kindMessage, c.id, stamp)
	defer w.end(start)
	w.out = binary.BigEndian.AppendUint64(w.out, 0)
	body, more := m.encode(&w.out)
	size := sizeOf(body, more)
	binary.BigEndian.PutUint64(w.out[start+frameHeaderBytes:], uint64(size))
	add := func(piece []byte) {
		if size <= chunkBytes {
			w.out = append(w.out, piece...)
		} else if len(piece) > 0 {
			pieces = append(pieces, piece)
		}
	}
	add(body)
	for _, m := range more {
		add(m.Data)
	}
	return pieces, nil
}

// pour sends a body that was pulled.
func (w *wire) pour(ctx context.Context, c *call, pieces [][]byte) error {
	for len(pieces) > 0 {
		if err := w.lockBelow(ctx, &w.chunks); err != nil {
			return err
		}
		start := w.begin(kindChunk, c.id, 0)
		for left := chunkBytes; left > 0 && len(pieces) > 0; {
			n := min(len(pieces[0]), left)
			w.out, left = append(w.out, pieces[0][:n]...), left-n
			if pieces[0] = pieces[0][n:]; len(pieces[0]) == 0 {
				pieces = pieces[1:]
			}
		}
		w.end(start)
	}
	return context.Cause(ctx)
}

// pull fetches the body that a message announced.
func (w *wire) pull(ctx context.Context, c *call, size int64) ([]byte, error) {
	body := make([]byte, 0, size)
	c.pulled.Store(&body)
	w.signal(kindPull, c.id)
	last, err := w.await(ctx, c)
	if err == nil && last.kind != kindChunk {
		return nil, codec.ErrMalformed
	}
	return last.body, err
}

// await returns the call's next event, even if the wire has closed since.
func (w *wire) await(ctx context.Context, c *call) (frame, error) {
	select {
	case f := <-c.events:
		return f, nil
	case <-ctx.Done():
		return frame{}, context.Cause(ctx)
	case <-w.closed:
	}
	select {
	case f := <-c.events:
		return f, nil
	default:
		return frame{}, w.reason
	}
}

func (w *wire) open(id uint64, cancel context.CancelFunc) *call {
	c := &call{id: id, cancel: cancel}
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.spare) - 1; last >= 0 {
		c.events, w.spare = w.spare[last], w.spare[:last]
	} else {
		c.events = make(chan frame, 1)
	}
	w.calls[id] = c
	return c
}

func (w *wire) find(id uint64) *call {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.calls[id]
}

// forget ends a call, which nobody may await afterwards.
func (w *wire) forget(c *call) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.calls, c.id)
	if len(c.events) == 0 && len(w.spare) < mostSpare {
		w.spare = append(w.spare, c.events)
	}
	c.events = nil
}

// cancelAll ends the context of each call at the node's end.
func (w *wire) cancelAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range w.calls {
		c.cancel()
	}
}

func (w *wire) busy() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.calls) > 0
}

// deliver passes a frame to its call, if that is still there. It never waits.
func (w *wire) deliver(f frame) error {
	w.mu.Lock() // Or the call could be forgotten meanwhile, and another get its event.
	defer w.mu.Unlock()
	c := w.calls[f.call]
	if c == nil {
		return nil
	}
	if f.kind == kindChunk {
		body := c.pulled.Load()
		if body == nil || len(f.body) > cap(*body)-len(*body) {
			return codec.ErrMalformed
		}
		if *body = append(*body, f.body...); len(*body) < cap(*body) {
			return nil
		}
		f.body = *body
	}
	select {
	case c.events <- f:
		return nil
	default:
		return codec.ErrMalformed
	}
}
