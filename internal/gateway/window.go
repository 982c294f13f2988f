package gateway

import (
	"context"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/protocol/link"
)

// inbox holds a client's messages until their cell has saved them. Two workers run while there is
// something for them to do: one has the cell apply messages, and the other waits until those are saved.
// So the store's latency delays each message once, and limits no rate.
type inbox struct {
	room    *semaphore.Weighted
	workers sync.WaitGroup

	mu                  sync.Mutex
	window              window
	sending, confirming bool
	// changed, unless nil, is closed at the window's next change.
	changed chan struct{}
}

// window is the messages that may have to be sent again. It does no I/O.
type window struct {
	// queue has those after saved.Through.
	queue []*incoming
	// taken is how far the cell has applied them, and saved how far that is known to last.
	taken, saved link.Taken
	// round counts the times that taken has gone back. An answer from an earlier round says nothing of this one.
	round int
	// closed says that a message could not be delivered, so that no later one may be.
	closed bool
	// passedOver says that the cell has taken a message without applying it, because it had closed or dropped the socket.
	passedOver bool
	// finished has those that have left the queue, and whose memory is to be given back.
	finished []*incoming
}

func (w *window) add(m *incoming) {
	if w.closed {
		w.finished = append(w.finished, m)
	} else {
		w.queue = append(w.queue, m)
	}
}

func (w *window) unsent() []*incoming { return w.queue[w.taken.Through-w.saved.Through:] }

// send returns the next SocketSend. A long message travels alone.
func (w *window) send() *link.Request {
	unsent := w.unsent()
	r := &link.Request{
		Socket: link.Socket{Op: link.SocketSend, Seq: w.taken.Through + 1, Binary: unsent[0].binary},
		Body:   unsent[0].data, Inbound: link.Inbound{After: w.taken.Recorded},
	}
	size := len(r.Body)
	for _, m := range unsent[1:min(len(unsent), 1+link.MaxFollowing)] {
		if size += len(m.data); size > link.ShortBytes {
			break
		}
		r.Inbound.Following = append(r.Inbound.Following, link.Message{Binary: m.binary, Data: m.data})
	}
	return r
}

// took notes the answer to a SocketSend, which may come from a preview's node.
func (w *window) took(r *link.Request, taken link.Taken) {
	taken.Through = min(max(taken.Through, r.Socket.Seq), r.Socket.Seq+uint64(len(r.Inbound.Following)))
	taken.Recorded = max(taken.Recorded, w.taken.Recorded)
	if w.taken = taken; taken.Recorded == w.saved.Recorded { // They were all signals.
		w.confirmed(taken)
	}
}

func (w *window) confirmed(saved link.Taken) {
	if saved.Recorded == w.taken.Recorded { // Only signals have followed.
		saved = w.taken
	}
	count := saved.Through - w.saved.Through
	w.finished = append(w.finished, w.queue[:count]...)
	clear(w.queue[:count])
	if w.queue, w.saved = w.queue[count:], saved; len(w.queue) == 0 {
		w.queue = nil
	}
}

// lost goes back to the first message that is not known to be saved.
func (w *window) lost() { w.taken, w.round = w.saved, w.round+1 }

// close gives up on the messages that the cell has not taken.
func (w *window) close() {
	w.finished = append(w.finished, w.unsent()...)
	w.queue, w.closed = w.queue[:len(w.queue)-len(w.unsent())], true
}

func (in *inbox) empty() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(in.window.queue) == 0
}

// awaitSaved reports whether the cell has applied and saved all the messages that have been read so far, once that is known.
func (in *inbox) awaitSaved(ctx context.Context) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	w := &in.window
	last := w.saved.Through + uint64(len(w.queue))
	for !w.closed && !w.passedOver && ctx.Err() == nil {
		if w.saved.Through >= last {
			return true
		}
		if in.changed == nil {
			in.changed = make(chan struct{})
		}
		changed := in.changed
		in.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		in.mu.Lock()
	}
	return false
}

// advance changes the window, and starts the workers that it then needs.
func (s *socket) advance(ctx context.Context, change func(*window)) {
	in, w := &s.inbox, &s.inbox.window
	in.mu.Lock()
	defer in.mu.Unlock()
	change(w)
	if in.changed != nil {
		close(in.changed)
		in.changed = nil
	}
	for _, m := range w.finished {
		m.memory.Release()
		in.room.Release(m.room())
	}
	w.finished = nil
	round := w.round
	if !in.sending && len(w.unsent()) > 0 {
		in.sending = true
		r := w.send()
		r.Inbound.Caller = s.caller
		in.workers.Go(func() {
			s.forward(ctx, r, round, &in.sending, func(taken link.Taken) { w.took(r, taken) })
		})
	}
	if taken := w.taken; !in.confirming && taken != w.saved {
		in.confirming = true
		r := &link.Request{Socket: link.Socket{Op: link.SocketConfirm}, Inbound: link.Inbound{After: taken.Recorded}}
		in.workers.Go(func() {
			s.forward(ctx, r, round, &in.confirming, func(link.Taken) { w.confirmed(taken) })
		})
	}
}

// forward is a worker's one step. It calls done, within advance, if the step went through in its round.
func (s *socket) forward(ctx context.Context, r *link.Request, round int, busy *bool, done func(link.Taken)) {
	patience := sendPatience
	if r.Socket.Op == link.SocketSend {
		patience.SocketURI = s.uri
	}
	response := s.tell(ctx, r, patience)
	code, reason := closeCode(response)
	status := 0
	if response.Outcome == link.Answered {
		status = response.Status
	}
	s.advance(ctx, func(w *window) {
		*busy = false
		switch current := w.round == round; {
		// A cell that has closed the socket may still have messages and a close code for the client.
		case status == http.StatusOK, status == http.StatusGone:
			if code = 0; current {
				w.passedOver = w.passedOver || status == http.StatusGone
				done(response.Taken)
			}
		// If it lacks what it has confirmed, sending again cannot help.
		case status == http.StatusConflict && (!current || r.Inbound.After != w.saved.Recorded):
			if code = 0; current {
				w.lost()
			}
		case status == 0 || r.Socket.Op == link.SocketConfirm:
			w.lost()
			w.close()
		default:
			w.close()
		}
	})
	if code != 0 {
		s.close(code, reason)
	}
}
