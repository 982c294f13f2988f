package link

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/rpc"
)

// A detached request must run at most once, and an attempt on a link may be repeated. So its attempt only gets a ticket. The gateway then
// claims that ticket once, in a call of its own to the same node, and the app runs within that call. The call's connection carries
// the backpressure and the client's leaving, and it outlasts the link of a node that has retired.

const (
	// TicketHeader is in the answer to an attempt of a detached request. That answer is a 503, for a gateway that knows no tickets.
	TicketHeader = "Sluice-Ticket"
	// ClaimPath takes a ticket, and answers with pieces.
	ClaimPath = "/detached"
	// ClaimPing is how often a node sends a sign of life in that answer.
	ClaimPing = 2 * time.Second
	// PartBytes is the most that one piece has of a body.
	PartBytes = 32 << 10

	claimSilence     = silentTicks * tick
	pieceHeaderBytes = 5
)

// Piece is a kind (1 byte), a payload's length (4) and the payload.
type Piece []byte

// The answer to a claim is a response that is not Answered, or else begun and a response. If that has a StreamHeader, parts and an end follow.
const (
	piecePing byte = iota + 1
	pieceBegun
	pieceResponse
	piecePart
	pieceEnd
)

func pieceOf(kind byte, payload []byte) Piece {
	piece := append(make([]byte, 0, pieceHeaderBytes+len(payload)), kind)
	return append(binary.BigEndian.AppendUint32(piece, uint32(len(payload))), payload...)
}

// PingPiece is a sign of life.
func PingPiece() Piece { return pieceOf(piecePing, nil) }

// BegunPiece says that the request has its answer on this node.
func BegunPiece() Piece { return pieceOf(pieceBegun, nil) }

// PartPiece has up to PartBytes of a body.
func PartPiece(part []byte) Piece { return pieceOf(piecePart, part) }

// EndPiece says that the body is whole.
func EndPiece() Piece { return pieceOf(pieceEnd, nil) }

// ResponsePiece is for a response with up to PartBytes of body.
func ResponsePiece(r *Response) Piece {
	var head encoder
	body, _ := r.bounded().encode(&head)
	return pieceOf(pieceResponse, append(codec.AppendBytes(nil, []byte(head)), body...))
}

// Unlinked returns the request for use after its attempt has been answered.
func (r *Request) Unlinked() *Request {
	kept := *r
	kept.room = nil
	return &kept
}

// Claimed is the gateway's end of a detached request that has begun. It trusts nothing that the node sends to be well formed.
type Claimed struct {
	ctx     context.Context
	hangUp  context.CancelCauseFunc
	silence *time.Timer
	body    io.Closer
	in      *bufio.Reader
	payload []byte
}

// Claim has a node begin the request of a ticket, which ends with ctx. If it has not begun, or may not have, the result is only a response that says so.
func Claim(ctx context.Context, client *rpc.Client, addr, ticket string) (*Claimed, *Response) {
	c := new(Claimed)
	c.ctx, c.hangUp = context.WithCancelCause(ctx)
	c.silence = time.AfterFunc(claimSilence, func() { c.hangUp(errSilent) })
	body, err := rpc.Open(c.ctx, client, addr, ClaimPath, ticket)
	if err != nil {
		c.Close()
		if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
			return nil, &Response{Outcome: Unreached, Reason: err.Error()}
		}
		return nil, lost(err)
	}
	c.body, c.in = body, bufio.NewReader(body)
	kind, payload, err := c.next()
	if err == nil && kind == pieceBegun {
		return c, nil
	}
	defer c.Close()
	if refusal := responseIn(kind, payload, err); refusal.Outcome != Answered {
		return nil, refusal
	}
	return nil, lost(codec.ErrMalformed)
}

func lost(err error) *Response {
	return &Response{Outcome: Unknown, Reason: "the detached request was lost with its node, and is not run again: " + err.Error()}
}

func responseIn(kind byte, payload []byte, err error) *Response {
	if err != nil {
		return lost(err)
	}
	r := codec.NewReader(payload)
	r.Require(kind == pieceResponse)
	head := r.Bytes()
	response, err := decodeResponse(head, payload[len(payload)-r.Left():])
	if err != nil {
		return lost(err)
	}
	return response
}

// Response waits for the answer, which is Answered or Unknown. If it has a StreamHeader, Part has its body.
func (c *Claimed) Response() *Response {
	response := responseIn(c.next())
	if c.payload = nil; response.Outcome != Answered {
		return &Response{Outcome: Unknown, Reason: response.Reason}
	}
	return response
}

// Part returns more of the body, which is valid until the next call. Only after a whole body is the error io.EOF.
func (c *Claimed) Part() ([]byte, error) {
	switch kind, payload, err := c.next(); {
	case err != nil:
		return nil, err
	case kind == pieceEnd:
		return nil, io.EOF
	case kind == piecePart:
		return payload, nil
	}
	return nil, codec.ErrMalformed
}

// next returns a piece that is no ping. Silence counts only while it waits, since a slow client keeps the gateway from reading.
func (c *Claimed) next() (kind byte, payload []byte, err error) {
	defer c.silence.Stop()
	for kind = piecePing; kind == piecePing && err == nil; {
		c.silence.Reset(claimSilence)
		kind, payload, err = c.read()
	}
	if err != nil && c.ctx.Err() != nil {
		err = context.Cause(c.ctx)
	} else if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return kind, payload, err
}

func (c *Claimed) read() (kind byte, payload []byte, _ error) {
	var header [pieceHeaderBytes]byte
	if _, err := io.ReadFull(c.in, header[:]); err != nil {
		return 0, nil, err
	}
	kind, length := header[0], binary.BigEndian.Uint32(header[1:])
	if length > maxFrameBytes || length > PartBytes && kind != pieceResponse {
		return 0, nil, fmt.Errorf("%w: a piece of %d bytes", codec.ErrMalformed, length)
	}
	if int(length) > cap(c.payload) {
		c.payload = make([]byte, length)
	}
	_, err := io.ReadFull(c.in, c.payload[:length])
	return kind, c.payload[:length], err
}

// Finish is Close after a whole answer. It lets the connection serve another claim.
func (c *Claimed) Finish() {
	_, _, _ = c.next() // The node ends the call after its last piece.
	c.Close()
}

// Close ends the request, if it is still running.
func (c *Claimed) Close() {
	c.silence.Stop()
	c.hangUp(http.ErrAbortHandler)
	if c.body != nil {
		_ = c.body.Close() // Nothing is left to learn.
	}
}
