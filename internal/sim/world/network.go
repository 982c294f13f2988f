package world

import (
	"context"
	"errors"
	"syscall"
	"time"
)

// The network's errors.
var (
	ErrRefused = error(syscall.ECONNREFUSED)
	ErrReset   = errors.New("connection reset")
)

// Message is a call from one process to another.
type Message struct {
	From, To *Process
	Verb     string
	// Subject is the key, for a call to the store.
	Subject string
}

// Fate is what happens to a call.
type Fate struct {
	There, Back time.Duration
	// Lost drops the call. LostReply drops only its reply.
	Lost, LostReply bool
	// Reset, unless zero, is when the caller is told of a broken connection, whatever becomes of the call.
	Reset time.Duration
	// Again, unless zero, is when the call is served once more, as an attempt that its sender had given up.
	Again time.Duration
}

// Cut drops for d all that is sent from one host to another.
func (w *World) Cut(from, to string, d time.Duration) {
	change := func(by int) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.cuts[[2]string{from, to}] += by
	}
	change(+1)
	w.After(d, "heal "+from+" to "+to, func() { change(-1) })
}

func (w *World) connected(from, to *Process) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.cuts[[2]string{from.Host, to.Host}] == 0
}

// tcpTimeout is when a connection that has lost a message breaks.
const tcpTimeout = 20 * time.Second

// Call runs serve in m.To, as the network allows. Its context ends some time after the caller gives up.
func Call[T any](ctx context.Context, m Message, serve func(context.Context) (T, error)) (T, error) {
	type reply struct {
		value T
		err   error
	}
	var none T
	if m.From.Dead() {
		return none, ErrKilled
	}
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	w := m.From.world
	what := m.From.Name + " " + m.Verb + " " + m.Subject + " at " + m.To.Name
	random := w.Rand(what)
	salt, fate := random.Uint64(), w.Fate(m, random)
	replies := make(chan reply, 2)
	answer := func(after time.Duration, how string, r reply) {
		w.schedule(m.From, after, what+how, salt, func() { replies <- r })
	}
	if fate.Reset > 0 {
		answer(fate.Reset, ": reset", reply{err: ErrReset})
	}
	if fate.Again > 0 {
		w.schedule(m.To, fate.Again, what+": again", salt, func() { go func() { _, _ = serve(m.To.ctx) }() }) // Nobody waits for the reply.
	}
	serving, abandon := context.WithCancel(m.To.ctx)
	answered := false
	defer func() {
		if answered {
			abandon()
		} else {
			w.schedule(m.To, fate.There, what+": abandoned", salt, abandon)
		}
	}()
	switch {
	case fate.Lost || !w.connected(m.From, m.To):
		answer(tcpTimeout, ": lost", reply{err: ErrReset})
	case m.To.Dead():
		answer(fate.There+fate.Back, ": refused", reply{err: ErrRefused})
	default:
		unwatch := context.AfterFunc(m.To.ctx, func() { answer(fate.Back, ": died", reply{err: ErrReset}) })
		w.schedule(m.To, fate.There, what, salt, func() {
			go func() {
				value, err := serve(serving)
				switch {
				case m.To.Dead() || !unwatch():
				case fate.LostReply || !w.connected(m.To, m.From):
					answer(tcpTimeout, ": reply lost", reply{err: ErrReset})
				default:
					answer(fate.Back, ": reply", reply{value, err})
				}
			}()
		})
	}
	select {
	case r := <-replies:
		answered = fate.Reset == 0
		return r.value, r.err
	case <-ctx.Done():
	case <-m.From.ctx.Done():
	}
	if m.From.Dead() {
		return none, ErrKilled
	}
	return none, context.Cause(ctx)
}

// Command is a Call with no answer.
func Command(ctx context.Context, m Message, serve func(context.Context) error) error {
	_, err := Call(ctx, m, func(ctx context.Context) (struct{}, error) { return struct{}{}, serve(ctx) })
	return err
}
