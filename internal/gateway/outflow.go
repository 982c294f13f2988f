package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	// yieldTime is how long a client may keep a batch waiting while others wait for its memory.
	// It loses nothing by that, so this can be short.
	yieldTime = 50 * time.Millisecond
	// A socket that has had to give a batch back fetches about a batch's worth in short answers.
	shortPolls = link.BatchBytes / link.ShortBytes
)

var pieces = sync.Pool{New: func() any { return new([link.ShortBytes]byte) }}

// batch is a long answer to a poll. The cell's outbox has the same, so the gateway may drop
// it at any moment. Pieces are copied out, or a write that is stalled would hold on to it all.
type batch struct {
	mu       sync.Mutex
	messages []link.Message
	memory   *quota.Share
}

// next copies the next piece into buffer.
func (b *batch) next(buffer []byte) (piece link.Message, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.messages) == 0 {
		return piece, false
	}
	first := &b.messages[0]
	piece = *first
	piece.Data = buffer[:copy(buffer, first.Data)]
	if first.Data = first.Data[len(piece.Data):]; len(first.Data) > 0 {
		piece.More = true
	} else {
		b.messages = b.messages[1:]
	}
	return piece, true
}

func (b *batch) drop() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.messages = nil
	b.memory.Release()
}

// sink is the client's end of an outflow.
type sink interface {
	// write sends a message or a piece of one, and flush all that was written. After an error nothing more can be sent.
	write(piece link.Message) error
	flush() error
	close(code websocket.StatusCode, reason string)
}

// outflow writes a cell's messages to a client.
type outflow struct {
	*line
	client sink
	// next is the poll for what follows the last byte written.
	next link.Socket
	// short counts the polls that are still to ask for short answers.
	short    int
	audience *audience
	// seat, unless nil, is the last that the socket had in a crowd.
	seat *seat
}

// toClient asks for the next messages only once the client has taken the last, so
// a slow reader's backlog stays in its cell's outbox, which bounds it.
func (l *line) toClient(ctx context.Context, client sink) {
	audience, leave := l.tenant.audiences.enter(l.who.Cell)
	defer leave()
	o := outflow{line: l, client: client, audience: audience, next: link.Socket{Op: link.SocketReceive}}
	defer o.leaveSeat()
	for {
		offered, open := o.fetch(ctx)
		if open && offered.Life != 0 {
			open = o.followCrowd(ctx, offered)
		}
		if !open || client.flush() != nil {
			return
		}
	}
}

// fetch makes one poll, and writes what it brings. It returns the seat that the socket may then take, and whether the connection is still open.
func (o *outflow) fetch(ctx context.Context) (offered link.Seat, open bool) {
	memory := o.gateway.answerBytes.Share(o.who)
	defer memory.Release()
	o.next.Short, o.short = o.short > 0, max(o.short-1, 0)
	o.next.Crowding.Willing = !o.next.Short && o.audience.size.Load() >= crowdFrom
	response := o.poll(ctx, &memory)
	o.leaveSeat()
	if ctx.Err() != nil {
		return offered, false
	}
	if response == nil {
		o.short = shortPolls
		return offered, true
	}
	if code, reason := closeCode(response); code != 0 {
		o.client.close(code, reason)
		return offered, false
	}
	if offered = response.Seat; memory.Held() > 0 {
		b := &batch{messages: response.Messages, memory: &memory}
		*response = link.Response{}
		// A socket that has given part of the batch back is not where its seat says.
		if open = o.writeBatch(b); o.short > 0 {
			offered = link.Seat{}
		}
		return offered, open
	}
	for _, message := range response.Messages {
		if !o.write(message) {
			return offered, false
		}
	}
	return offered, true
}

// poll returns nil if no memory has come for a long answer in time.
func (o *outflow) poll(ctx context.Context, memory *quota.Share) *link.Response {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	reserve := o.tenant.reserver(memory)
	response := o.deliver(ctx, &link.Request{Socket: o.next}, receivePatience, func(ctx context.Context, bytes int64) error {
		defer time.AfterFunc(link.RoomWait, func() { giveUp(errNoMemory) }).Stop()
		return reserve(ctx, bytes)
	})
	if errors.Is(context.Cause(ctx), errNoMemory) {
		return nil
	}
	return response
}

// followCrowd writes what the socket's crowd gets, for as long as it has a seat there. It reports whether the connection is still open.
func (o *outflow) followCrowd(ctx context.Context, offered link.Seat) bool {
	s := o.audience.sit(o.line, offered)
	if s == nil {
		return true
	}
	o.seat, o.next.Seq = s, max(o.next.Seq, offered.Seq)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer s.rise()
	poll := link.Socket{Op: link.SocketReceive, Crowding: link.Crowding{Crowd: s.crowd.id, Seat: offered}}
	go func(l *line) {
		l.tell(ctx, &link.Request{Socket: poll}, receivePatience)
		s.rise()
	}(o.line)
	for {
		switch piece, state := s.next(o.next.Seq); {
		case state == risen:
			return true
		case state == reading && !o.write(piece), state == waiting && o.client.flush() != nil:
			return false
		case state == waiting:
			<-s.bell
		}
	}
}

// leaveSeat is called once the cell knows that the socket is in no crowd, or the connection has ended.
func (o *outflow) leaveSeat() {
	o.seat.leave()
	o.seat = nil
}

func (o *outflow) writeBatch(b *batch) bool {
	buffer := pieces.Get().(*[link.ShortBytes]byte)
	defer pieces.Put(buffer)
	giveBack := func() {
		b.drop()
		o.short = shortPolls
	}
	stall, began := watchStall(yieldTime, b.memory.Wanted, giveBack), time.Now()
	defer stall.stop()
	for piece, ok := b.next(buffer[:]); ok; piece, ok = b.next(buffer[:]) {
		if !o.write(piece) {
			return false
		}
		if stall.progress(); time.Since(began) > stallTime { // A cell closes a socket that goes for long without a poll.
			stall.stop()
			giveBack()
		}
	}
	return true
}

// write reports whether the connection is still open.
func (o *outflow) write(piece link.Message) bool {
	if piece.Close != 0 {
		o.client.close(websocket.StatusCode(piece.Close), string(piece.Data))
		return false
	}
	if o.client.write(piece) != nil {
		return false
	}
	if o.next.Skip += len(piece.Data); !piece.More {
		o.next.Seq, o.next.Skip = max(o.next.Seq, piece.Seq), 0 // A signal has no number.
	}
	return true
}

// frameWriter is a WebSocket's sink.
type frameWriter struct {
	*socket
	// writing ends with the outflow.
	writing context.Context
}

func (f frameWriter) write(piece link.Message) error {
	began := time.Now()
	f.pulse.writeTicks.Store(1)
	err := f.client.out.send(piece, !f.pulse.deaf.Load())
	f.pulse.writeTicks.Store(0)
	if err == nil && time.Since(began) > yieldTime {
		// A write that had to wait ended because the client read. Its pongs may be far behind.
		f.pulse.heard.Store(true)
	}
	return err
}

func (f frameWriter) flush() error { return nil }
