package link

import (
	"slices"
	"time"
)

// SocketOp is a step in the life of a WebSocket. The gateway holds the client's
// connection and the cell holds the socket's state, so each step is a request to
// the cell, routed and retried like any other.
type SocketOp uint8

// The steps. Apart from an open, the answer is 200 for done, 410 if the cell has no such socket,
// or 409 if it lacks the message Inbound.After. Any other status closes the connection.
//
// A stream is a socket that a plain request has opened, and that only receives.
const (
	// SocketOpen is the client's upgrade request, whole. Status 101 accepts it, and
	// any other answer goes to the client as it is. It is recorded under
	// Request.ID like a plain request, and has no Idempotency-Key.
	SocketOpen SocketOp = iota + 1
	// SocketSend carries the client's message number Seq in Body, and the next ones in Inbound. Numbers
	// run from 1, and the cell skips one that it has applied. The answer says in Taken how far the cell got.
	// It does not wait for the store, so the gateway keeps the messages and shows the client nothing.
	SocketSend
	// SocketConfirm is answered once the messages up to Inbound.After are saved, or known to be lost. It gets 410 if the cell
	// has closed the socket without applying them all.
	SocketConfirm
	// SocketReceive waits, for as long as it takes, until the cell has saved
	// messages numbered above Seq, and answers with the first few, or none. It also tells
	// the cell that those up to Seq are delivered. Unless Skip is set, it may bring signals instead.
	// It ends with Moved as soon as
	// the node stops serving the cell. It writes nothing, and ignores Retried and Expires.
	SocketReceive
	// SocketClose says that the connection has ended, with Code, and the reason in
	// Body. The cell forgets the socket.
	SocketClose
)

// Socket says which step of which WebSocket a request is.
type Socket struct {
	Op SocketOp
	// ID is unique among all sockets.
	ID     string
	Seq    uint64
	Binary bool
	Code   int
	// A SocketReceive leaves out the first Skip bytes of the first message. It then gets at most BatchBytes. If Short,
	// it gets at most ShortBytes. The link sees to both, and a backend ignores them.
	Skip  int
	Short bool
	// Crowding is only for a SocketReceive.
	Crowding Crowding
}

// Inbound goes with a client's messages.
type Inbound struct {
	// After is the last Taken.Recorded. A cell that lacks that message has lost it with a node, and takes no later one.
	After uint64
	// Caller is the CallerHeader of the answer that opened the socket.
	Caller string
	// Following has at most MaxFollowing messages and ShortBytes of data. They need no Seq.
	Following []Message
}

// Taken is how far a cell has got with a SocketSend: at least through its first message.
type Taken struct {
	Through uint64
	// Recorded is the last message that was a transaction, and not a signal. It may be one of an earlier SocketSend.
	Recorded uint64
}

// These fields of an answer are for the gateway alone.
const (
	// CallerHeader has the name that the app gave the sender of a handshake.
	CallerHeader = "Sluice-Caller"
	// LocationHeader has what takes the place of Location, if that leads to another domain of the same fleet.
	LocationHeader = "Sluice-Location"
	// StreamHeader says that the body goes on in a socket, whose ID is the request's.
	StreamHeader = "Sluice-Stream"
)

const (
	// MaxFollowing bounds Inbound.Following.
	MaxFollowing = 255
	// BatchBytes is what the messages of an answer add up to, at the most, unless it has only one.
	BatchBytes = 1 << 20
	// BatchMessages is the most messages that an answer carries.
	BatchMessages = maxItems
	// RoomWait is how long a socket's own poll waits for memory, at either end. Then it takes a short answer, which needs none.
	// Its cell hears nothing of it meanwhile, so this is far below OrphanAfter.
	RoomWait = 5 * time.Second
	// OrphanAfter is how long a cell keeps a socket of which no gateway has told it anything.
	OrphanAfter = 2 * time.Minute
)

// Message is an entry of a socket's outbox.
type Message struct {
	// Seq is above zero and rises, with gaps. A signal, which is in no outbox, has none.
	Seq    uint64
	Binary bool
	// Close, unless zero, makes this the last message: a close frame with this code, and Data as its reason.
	Close int
	// More says that Data is not the message's end.
	More bool
	// To, in a crowd's answer, names the socket that a message is for, unless it is for all.
	To   string
	Data []byte
}

// part returns what a SocketReceive has asked for of the response.
func (r *Response) part(asked Socket) *Response {
	if len(r.Messages) == 0 || asked.Skip == 0 && !asked.Short {
		return r
	}
	most := BatchBytes // A socket that is in mid-message has had to give the rest back once, and may have to again.
	if asked.Short {
		most = ShortBytes
	}
	part := *r
	part.Messages = slices.Clone(r.Messages)
	first := &part.Messages[0]
	first.Data = first.Data[min(asked.Skip, len(first.Data)):]
	if part.size() <= most {
		return &part
	}
	// Safeguard: an answer that is cut short has no seat.
	part.Seat = Seat{}
	if len(first.Data) > most {
		first.Data, first.More = first.Data[:most], true
	}
	size := 0
	for i, m := range part.Messages {
		if size += len(m.Data); size > most || i > 0 && first.More {
			part.Messages = part.Messages[:i]
			break
		}
	}
	return &part
}
