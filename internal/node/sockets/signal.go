package sockets

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

// A signal is a message that no transaction has touched. App.OnSignal cannot read its cell, and signals
// go only between sockets that a proved pass has seen. So they can leave at once, and show nothing unsaved.
// signalPatience is how long a socket may go without a poll and still get signals.
const signalPatience = 5 * time.Second

var errNoSignal = errors.New("signals are sent only from App.OnSignal, which can know nothing unsaved: use Send or Broadcast")

// signal is for one socket, or for all that are subscribed.
type signal struct {
	socket string
	link.Message
}

// outgoing is the state of a call of App.OnSignal.
type outgoing struct {
	mu      sync.Mutex
	signals []signal
}

// Signal implements sluice.Signal and sluice.SignalTo.
func Signal(c *kernel.Call, socket string, data []byte, binary bool) error {
	out := kernel.StateIfAny[outgoing](c)
	if out == nil {
		return errNoSignal
	}
	out.mu.Lock()
	defer out.mu.Unlock()
	out.signals = append(out.signals, signal{socket, link.Message{Binary: binary, Data: bytes.Clone(data)}})
	return nil
}

// screening is what App.OnSignal made of a message.
type screening struct {
	signal  bool
	sent    []signal
	failure error
}

// screen shows a client's message to App.OnSignal, beside whatever runs in the cell.
func (s *Server) screen(ctx context.Context, r *link.Request, arrived time.Time) (screening, error) {
	if !s.kernel.App.Has(app.OnSignal) {
		return screening{}, nil
	}
	if open, err := s.awaitOpen(ctx, r.Cell, r.Socket.ID); !open {
		return screening{}, err
	}
	ran, err := kernel.Beside(ctx, s.kernel, r.Cell, int64(len(r.Body)), arrived, func(c *kernel.Call) (screening, error) { return callOnSignal(c, r) })
	switch {
	case err != nil:
		return screening{}, err
	case ran.Failure != nil:
		return screening{failure: ran.Failure}, nil
	case ran.Result.signal: // Any other counts as OnMessage's work.
		s.kernel.Count(ran.View)
	}
	s.hubs.signal(r.Cell, r.Socket.ID, ran.Result.sent)
	return ran.Result, nil
}

// IsSignal asks App.OnSignal about a message, and drops the signals that it sends.
func IsSignal(c *kernel.Call, r *link.Request) (bool, error) {
	s, err := callOnSignal(c, r)
	return s.signal, err
}

func callOnSignal(c *kernel.Call, r *link.Request) (s screening, _ error) {
	e := kernel.NewEvent("OnSignal", r.Socket.ID, r.Socket.Seq)
	if err := c.CheckSurvivable(e); err != nil {
		return s, err
	}
	c.Caller = r.Inbound.Caller
	c.View.CausedBy(causeOf(r.Socket.ID))
	c.View.Conduct.Heard(r.Body)
	out := kernel.State[outgoing](c)
	err := c.RunBeside(e, func(ctx context.Context) error {
		verdict, err := c.Deliver(ctx, messageOf(app.OnSignal, r))
		s.signal = verdict.OK
		return err
	})
	out.mu.Lock()
	defer out.mu.Unlock()
	s.sent = out.signals
	return s, err
}

// awaitOpen reports whether a socket was open at the last proved pass. It waits only if none has seen it.
func (s *Server) awaitOpen(ctx context.Context, cell, id string) (bool, error) {
	hs := s.hubs
	hs.mu.Lock()
	defer hs.mu.Unlock()
	m := hs.caller(cell, id)
	if m.socket.ID == "" {
		if m.seen == nil {
			m.seen = make(chan struct{})
		}
		seen := m.seen
		s.notifyHub(m.hub)
		hs.mu.Unlock()
		select {
		case <-seen:
		case <-ctx.Done():
		}
		hs.mu.Lock()
	}
	switch {
	case m.farewell == socketGone:
		return false, nil
	case m.farewell != nil:
		return false, &engine.MovedError{Routes: m.farewell.Routes}
	case m.socket.ID == "":
		return false, sched.ErrExpired
	}
	return m.socket.Phase == socketdb.Open, nil
}

// signal passes on what App.OnSignal sent for a socket's message.
func (hs *Hubs) signal(cell, from string, sent []signal) {
	hs.hear(cell, from)
	if len(sent) == 0 {
		return
	}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := hs.cells[cell]
	if h == nil {
		return
	}
	now := time.Now()
	for _, s := range sent {
		if s.socket != "" {
			h.members[s.socket].signal(s.Message, now)
			continue
		}
		for _, c := range h.crowds {
			c.signal(s.Message, now)
		}
		for _, m := range h.loners {
			if m.socket.Subscribed >= 0 {
				m.signal(s.Message, now)
			}
		}
	}
}

// signal drops the oldest of a socket that is behind. It may be called on nil.
func (m *member) signal(message link.Message, now time.Time) {
	if m == nil || m.socket.ID == "" || m.socket.Phase != socketdb.Open {
		return
	} else if m.in != nil {
		message.To = m.socket.ID
		m.in.signal(message, now)
		return
	} else if m.poll == nil && now.Sub(m.lastPoll) > signalPatience {
		m.signals = signalQueue{}
		return
	}
	m.signals.add(message)
	m.offerSignals()
}

// offerSignals answers the member's poll with its signals, unless the client is in the middle of a message or is starved.
func (m *member) offerSignals() {
	if m.poll != nil && len(m.signals.waiting) > 0 && !m.midway && !m.starved {
		m.answer(polled(m.signals.take()))
		m.signalled = true
	}
}
