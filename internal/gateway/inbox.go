package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/coder/websocket"
	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	// inboxBytes is how far a client may get ahead of its cell. Beyond that the gateway stops reading, pings too.
	inboxBytes = 2 * link.BatchBytes
	// incomingOverhead is what a message in the inbox costs besides its data.
	incomingOverhead = 128
	tooLongReason    = "the message is over the fleet's limits.message or limits.body"
)

// incoming is a message that has been read from the client.
type incoming struct {
	data   []byte
	binary bool
	memory quota.Share
}

func (m *incoming) weight() int64 { return int64(cap(m.data) + incomingOverhead) }

// room is what the message takes of its inbox. One that is longer than that has it to itself.
func (m *incoming) room() int64 { return min(m.weight(), inboxBytes) }

// toCell reads the client's messages until the connection ends, and returns once the cell has saved them all.
func (s *socket) toCell(ctx context.Context) {
	s.inbox.room = semaphore.NewWeighted(inboxBytes)
	defer s.inbox.workers.Wait()
	for {
		m := &incoming{memory: s.gateway.requestBytes.Share(s.who)}
		err := s.read(ctx, m)
		if err == nil {
			err = s.enqueue(ctx, m)
		}
		if err != nil {
			m.memory.Release()
			s.end(ctx, err)
			return
		}
	}
}

var (
	errNotText     = errors.New("a text message must be UTF-8")
	errBadFrame    = errors.New("a frame is not valid")
	errClosesEarly = errors.New("the client's close frame is in the middle of a message")
)

// blame turns an error of the library's into errBadFrame, unless the connection or the gateway has ended the read.
func (s *socket) blame(ctx context.Context, err error) error {
	if err == nil || s.client.lost || ctx.Err() != nil || errors.Is(err, net.ErrClosed) || errors.Is(err, errClientCloses) || errors.Is(err, errTooLarge) {
		return err
	}
	return fmt.Errorf("%w: %w", errBadFrame, err)
}

// refuseFrame does not wait for the client's close frame, since nothing says any more where frames begin.
func (s *socket) refuseFrame() {
	s.inbox.workers.Wait()
	s.client.spotted = true
	s.close(websocket.StatusProtocolError, errBadFrame.Error())
}

// end acts on why reading has ended.
func (s *socket) end(ctx context.Context, err error) {
	switch {
	case errors.Is(err, errClientCloses), errors.Is(err, errClosesEarly):
		s.answerClose(ctx, errors.Is(err, errClosesEarly))
	case errors.Is(err, errBadFrame):
		s.refuseFrame()
	case errors.Is(err, errTooLarge):
		s.inbox.workers.Wait()
		s.close(websocket.StatusMessageTooBig, tooLongReason)
	case errors.Is(err, errNotText):
		s.inbox.workers.Wait()
		s.close(websocket.StatusInvalidFramePayloadData, err.Error())
	default:
		s.note(websocket.StatusAbnormalClosure, "")
		s.stopReading()
	}
}

func (s *socket) read(ctx context.Context, m *incoming) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	kind, reader, err := s.conn.Reader(ctx)
	if err != nil {
		return s.blame(ctx, err)
	}
	stall := time.AfterFunc(stallTime, cancel)
	defer stall.Stop()
	var crowded *stallWatch
	limit := s.tenant.view.Fleet().Limits.IncomingBytes()
	m.data, err = bodyReader{
		limit: limit,
		progress: func() {
			s.pulse.heard.Store(true)
			stall.Reset(stallTime)
			crowded.progress()
		},
		reserve: func(int64) error {
			if crowded != nil {
				return nil
			}
			stall.Stop() // This wait is not the client's fault.
			defer stall.Reset(stallTime)
			// All at once, or readers that each wait for more could block one another.
			err := s.whileDeaf(func() error { return m.memory.Await(ctx, limit) })
			crowded = watchStall(crowdedStallTime, m.memory.Wanted, cancel)
			return err
		},
	}.read(reader, -1)
	crowded.stop()
	if len(m.data) > shortBodyBytes && cap(m.data) > len(m.data)*5/4 { // Its spare room would count against the inbox.
		m.data = slices.Clone(m.data)
	}
	m.memory.Shrink(m.weight())
	if m.binary = kind == websocket.MessageBinary; err == nil && !m.binary && !utf8.Valid(m.data) {
		return errNotText
	}
	if errors.Is(err, errClientCloses) {
		return errClosesEarly
	}
	return s.blame(ctx, err)
}

func (s *socket) whileDeaf(wait func() error) error {
	s.pulse.deaf.Store(true)
	defer s.pulse.deaf.Store(false)
	return wait()
}

func (s *socket) enqueue(ctx context.Context, m *incoming) error {
	in := &s.inbox
	err := s.whileDeaf(func() error {
		// The socket's slot pays for the first short message.
		if !in.empty() && m.memory.Held() == 0 && !m.memory.Grow(m.weight()) {
			in.workers.Wait()
		}
		return in.room.Acquire(ctx, m.room())
	})
	if err == nil {
		s.advance(ctx, func(w *window) { w.add(m) })
	}
	return err
}
