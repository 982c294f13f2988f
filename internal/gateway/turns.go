package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

// turns is one direction of a connection. Over HTTP/2 its bodies move in turns, so the pace that a client must keep is the connection's.
type turns struct{ moved, bodies atomic.Int64 }

// turn is one body's wait for its next piece.
type turn struct {
	of *turns

	mu    sync.Mutex
	since time.Time
	// from is what the connection had moved when the wait began, and rivals the most bodies that it has had since.
	from, rivals int64
}

// join returns a turn that the caller leaves.
func (ts *turns) join() *turn {
	ts.bodies.Add(1)
	t := &turn{of: ts}
	t.progress()
	return t
}

func (t *turn) leave() { t.of.bodies.Add(-1) }

// contend counts a write that takes its turns among the bodies, and whose pace is judged elsewhere.
func (ts *turns) contend() (done func()) {
	ts.bodies.Add(1)
	return func() { ts.bodies.Add(-1) }
}

func (t *turn) progress() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.since, t.from, t.rivals = time.Now(), t.of.moved.Load(), t.of.bodies.Load()
}

// isStalled is false while the connection moves a piece in each pace, until all its bodies could have had two. One that
// has had none by then is held back by its own client, whose connection may be a busy proxy's.
func (t *turn) isStalled(pace time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rivals = max(t.rivals, t.of.bodies.Load())
	pieces := (t.of.moved.Load() - t.from) / pieceBytes
	return pieces < int64(time.Since(t.since)/pace) || pieces >= 2*t.rivals
}
