// Package link carries requests and socket messages between gateways and nodes.
package link

import (
	"context"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// RetryWindow is how long after a request's arrival an attempt of it may begin to run.
	RetryWindow = 30 * time.Second
	// IDLifetime is how long a cell must remember a Request.ID.
	IDLifetime = RetryWindow + RetryWindow/2
	// Extension is how much longer the ID of an Extended request is remembered, and so how much later it may be retried.
	Extension = 90 * time.Second
	// A gateway's client must move PieceBytes, in either direction, every PieceTime.
	PieceBytes, PieceTime = 128 << 10, 30 * time.Second
	// ShortBytes is the size of the longest body for which no memory is reserved.
	ShortBytes = chunkBytes
)

// Request is a client's request on its way to a cell. Nothing outside Header,
// Body and the request line comes from the client.
//
// A rehearsal sends it to a node of another build in gob, which goes by the names of fields. So those must not change.
type Request struct {
	// Node names the node that the gateway means. Any other answers Moved.
	Node string
	Cell string
	// ID is the gateway's own name for the request, the same in each attempt.
	ID string
	// Retried says that an earlier attempt may have run, or may yet. The answer
	// is then recorded even if the request wrote nothing.
	Retried bool
	// Held says that the request has waited a second or more for its cell to have a node. Many others will have too.
	Held bool
	// Extended says that the store is so slow that a failover could outlast the RetryWindow. It must be set before the first attempt.
	Extended bool
	// NoStream says that the gateway has no room for another stream of this cell. A plain request that opens one is to be Refused.
	NoStream bool
	// Window, unless nil, is the request's RetryWindow. Only a gateway has it.
	Window Window
	// Expires, unless zero, is when Window ends, on the node's clock. An attempt that has
	// not looked up ID by then must be Refused, because the cell may have forgotten the ID.
	Expires Deadline
	// SenderWall, unless zero, is when the attempt came, by the gateway's wall clock. Only a node has it.
	SenderWall time.Time
	// SenderHeard, unless nil, returns when the gateway last said anything. A link outlasts that by a while. Only a node's SocketReceive has it.
	SenderHeard func() time.Time
	// Socket is zero for a plain request.
	Socket  Socket
	Inbound Inbound
	// Errand is zero for a client's request.
	Errand Delivery

	Method string
	// URI is the path and query as the client sent them, the cell's segment included.
	URI string
	// Routed says that a route has chosen the cell. URI then has no cell's segment, and the app sees it whole.
	Routed bool
	// Mount is that route's path without its last * or slash, such as /rooms/{id}.
	Mount      string
	Host       string
	RemoteAddr string
	// TLS says that the client's connection to the gateway is HTTPS.
	TLS bool
	// Header has trailers too, under names that begin with http.TrailerPrefix.
	Header http.Header
	Body   []byte

	room *room // Nil unless the request came over a link.
	term term
	// keyRecords are for CarryKeyRecords.
	keyRecords []byte
	// firstSent is when the first attempt that may have run was sent, by its node's wall clock.
	firstSent time.Time
	// expected, unless zero, is the least that the node's clock can have read when the attempt was sent.
	expected time.Duration
	// doubt, unless zero, is the latest moment on the gateway's clock before which the machine's clocks may have stood still.
	doubt time.Duration
}

// Window is a time within which something must begin.
type Window interface {
	// Left must count the time for which the machine was suspended.
	Left() time.Duration
}

// Deadline is a moment on this process's clock, or zero for never.
type Deadline time.Duration

// Passed is true even if the moment came while the machine was suspended.
func (d Deadline) Passed() bool { return d != 0 && uptime.Now() >= time.Duration(d) }

// Outcome says what became of one attempt.
type Outcome uint8

// The outcomes.
const (
	// Answered means that Status, Header and Body are the answer, and safe to send.
	Answered Outcome = iota + 1
	// Moved means that the attempt had no effect and the cell is elsewhere, perhaps where Routes says.
	Moved
	// Refused means that the attempt had no effect and never will, for Reason.
	Refused
	// Unknown means that the attempt may or may not take effect, for Reason.
	Unknown
	// Unreached means that the attempt had no effect because it got to no node. No node says this.
	Unreached
)

func (o Outcome) String() string {
	return [...]string{"none", "answered", "moved", "refused", "unknown", "unreached"}[o]
}

// Response is a node's reply to one attempt.
type Response struct {
	Outcome Outcome
	Status  int
	// Header includes Sluice-Node, and Sluice-Release or Sluice-Replayed.
	Header http.Header
	Body   []byte
	Routes []lease.Route
	Reason string
	// Messages answers a SocketReceive, and Taken a SocketSend.
	Messages []Message
	Taken    Taken
	// Seat may go with Messages, if the poll was willing.
	Seat Seat

	// age is for TellAge.
	age time.Duration
}

// size is that of all the data in the response.
func (r *Response) size() int { return sizeOf(r.Body, r.Messages) }

func sizeOf(body []byte, messages []Message) int {
	size := len(body)
	for _, m := range messages {
		size += len(m.Data)
	}
	return size
}

// Backend is a node as a gateway sees it.
type Backend interface {
	// Do runs one attempt. Its context ends when the gateway stops waiting. The
	// response is only read, so it may share memory with others.
	Do(ctx context.Context, request *Request) *Response
}
