package gateway

import (
	"encoding/binary"
	"errors"
	"math"
	"net"
	"os"
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/link"
)

// These are from RFC 6455, section 5.2.
const (
	finalBit, opcodeBits             = 0x80, 0x0f
	twoBytesFollow, eightBytesFollow = 126, 127
	longestHeader                    = 14

	opcodeContinuation, opcodeText, opcodeBinary = 0, 1, 2
	opcodeClose, opcodePing, opcodePong          = 8, 9, 10
)

const (
	// mostPostedBytes bounds the pings and pongs that wait for a client which does not read.
	mostPostedBytes = 4 << 10
	// pingEveryBytes puts pings among the messages. Buffers on the way may take a backlog at once, and
	// only the pongs then show that the client is working through it.
	pingEveryBytes = 32 << 10
	// longestCopied is the longest piece that shares a write with its header. A write that stalls holds on to the copy, which its slot pays for.
	longestCopied = 8 << 10
)

var (
	errCloseSent = errors.New("the close frame has been sent")
	frameBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// outlet writes a WebSocket's frames. The library does only the reading, because it ends both directions when a write
// fails, or when a ping, a pong or a close waits 5 s behind a client that is merely slow.
type outlet struct {
	conn net.Conn

	// pen is held during a write, and guards the next three.
	pen        sync.Mutex
	midMessage bool
	unpinged   int
	err        error

	mu sync.Mutex
	// posted has the control frames that wait for the pen. closing says that one was a close frame, which nothing may follow.
	posted  []byte
	closing bool
	posting sync.WaitGroup
}

func appendFrame(frames []byte, first byte, payload []byte) []byte {
	return append(appendHeader(frames, first, len(payload)), payload...)
}

func appendHeader(frames []byte, first byte, length int) []byte {
	switch {
	case length < twoBytesFollow:
		return append(frames, first, byte(length))
	case length <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(frames, first, twoBytesFollow), uint16(length))
	}
	return binary.BigEndian.AppendUint64(append(frames, first, eightBytesFollow), uint64(length))
}

// send writes a message or a piece of one, and may follow that with a ping.
func (o *outlet) send(piece link.Message, mayPing bool) error {
	o.pen.Lock()
	defer o.pen.Unlock()
	if o.isClosing() {
		return errCloseSent
	}
	var first byte = opcodeText
	if o.midMessage {
		first = opcodeContinuation
	} else if piece.Binary {
		first = opcodeBinary
	}
	if o.midMessage = piece.More; !piece.More {
		first |= finalBit
	}
	frames := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(frames)
	*frames = appendHeader((*frames)[:0], first, len(piece.Data))
	o.unpinged += len(*frames) + len(piece.Data)
	if len(piece.Data) <= longestCopied {
		*frames = append(*frames, piece.Data...)
	} else {
		_, _ = o.write(*frames), o.write(piece.Data) // The last write gets the error too.
		*frames = (*frames)[:0]
	}
	if o.unpinged >= pingEveryBytes && mayPing {
		*frames, o.unpinged = appendFrame(*frames, finalBit|opcodePing, nil), 0
	}
	return o.write(*frames)
}

// post has a control frame written after the piece that is in progress. It never waits.
func (o *outlet) post(opcode byte, payload []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	closes := opcode == opcodeClose
	if o.closing || !closes && len(o.posted) > mostPostedBytes {
		return
	}
	if len(o.posted) == 0 {
		o.posting.Go(o.writePosted)
	}
	o.posted, o.closing = appendFrame(o.posted, finalBit|opcode, payload), closes
}

func (o *outlet) writePosted() {
	o.pen.Lock()
	defer o.pen.Unlock()
	o.mu.Lock()
	frames := o.posted
	o.posted = nil
	o.mu.Unlock()
	_ = o.write(frames) // The next send gets the error.
}

func (o *outlet) isClosing() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.closing
}

// allow gives the write that is in progress, or the next, all of its time. A full window opens
// only in large steps, so a pong may show that a client reads long before a write does.
func (o *outlet) allow() {
	_ = o.conn.SetWriteDeadline(time.Now().Add(deadTime)) // If this fails, so does the write.
}

// write drops a client that takes nothing. After any other failure the connection stays open, because
// what the client sent before it left can still be read.
func (o *outlet) write(frames []byte) error {
	if o.err != nil || len(frames) == 0 {
		return o.err
	}
	o.allow()
	if _, o.err = o.conn.Write(frames); errors.Is(o.err, os.ErrDeadlineExceeded) {
		_ = o.conn.Close() // It may be closed already.
	}
	return o.err
}
