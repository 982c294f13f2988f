package link

// A crowd is those of one gateway's sockets on one cell that share a poll, so that a broadcast crosses the link once for them all.
// It takes three kinds of SocketReceive:
//
//   - A socket's own poll may be Willing. An answer that brings the socket up to date then has a Seat.
//   - A seat's poll quotes that Seat, and names the Crowd. It gets no message. It ends when the socket must poll for itself again.
//   - The crowd's poll has the Crowd as its Socket.ID, and the seats' Life. It gets broadcasts, and the messages for any one
//     socket of its gateway. It gets 410 once that life is over.

// Crowding is what a SocketReceive says of crowds.
type Crowding struct {
	Willing bool
	// Crowd is an ID of the gateway's.
	Crowd string
	Seat  Seat
	// Floor, in a crowd's poll, is a number up to which each of the crowd's sockets has had its messages. So has any that joins later.
	Floor uint64
}

// Seat lets a socket join a crowd.
type Seat struct {
	// Life is never zero. It changes whenever the outbox's numbers may have begun again, or a seat's socket has been taken from it.
	Life uint64
	// Ticket is void after the socket's next own poll.
	Ticket uint64
	// Seq is how far the socket has had its messages, once it has those of the answer.
	Seq uint64
}

// SenderBytes is the length of the start of an ID, which names the process that made it.
const SenderBytes = 12

// SameSender reports whether one process made both IDs.
func SameSender(a, b string) bool {
	return len(a) >= SenderBytes && len(b) >= SenderBytes && a[:SenderBytes] == b[:SenderBytes]
}

// Summons stands in a crowd's answer for a message that its socket must poll for by itself.
func Summons(socket string, seq uint64) Message { return Message{Seq: seq, To: socket, More: true} }

// IsSummons reports whether Summons made m.
func (m *Message) IsSummons() bool { return m.More && len(m.Data) == 0 }

func (e *encoder) seat(s Seat) {
	e.uint(s.Life)
	e.uint(s.Ticket)
	e.uint(s.Seq)
}

func (d decoder) seat() Seat { return Seat{Life: d.Uint(), Ticket: d.Uint(), Seq: d.Uint()} }

func (e *encoder) crowding(c Crowding) {
	e.bool(c.Willing)
	e.strings(c.Crowd)
	e.seat(c.Seat)
	e.uint(c.Floor)
}

func (d decoder) crowding() Crowding {
	return Crowding{Willing: d.bool(), Crowd: d.kept(), Seat: d.seat(), Floor: d.Uint()}
}
