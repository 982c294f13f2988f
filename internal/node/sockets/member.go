package sockets

import (
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/protocol/link"
)

// member is one socket, or the poll of a crowd, which is shared.
type member struct {
	hub    *hub
	shared bool
	// position is how far the client has had all of its messages.
	position int64
	// resume is where its next poll should begin.
	resume int64
	// The last delivery ended with the message sent, and there was no other up to through.
	sent, through int64
	// poll is the gateway's request that waits, if any. lastPoll is when the last one ended.
	poll     chan *link.Response
	lastPoll time.Time
	// midway says that the poll is for the rest of a message, and signalled that the last one got only signals.
	midway, signalled bool
	// starved says that the poll waits for saved messages. Its client took so long over signals that it would miss every pass.
	starved bool
	// unread has the rows of the outbox above unreadFrom, from a pass that was proved between two of its polls.
	unread     []socketdb.Message
	unreadFrom int64
	// signals wait for its next poll.
	signals signalQueue
	// socket is as the last pass found it, and farewell why it is no member any more. seen, if set, is closed at either.
	socket   socketdb.Socket
	farewell *link.Response
	seen     chan struct{}
	// lastLook is the number of the last pass that took note of where the member is.
	lastLook int
	// lastEvent is when the cell last handled something of the socket's.
	lastEvent time.Time
	// plain says that the last pass found the socket with nothing to be done but deliver.
	plain bool
	// drainAt, unless zero, is where the outbox ended when a pass found that the app had asked for OnDrain.
	drainAt int64
	// busy says that a job for the socket is on its way.
	busy bool
	// willing says that its poll would take a seat. seat is the last one offered, until its next own poll. in is the crowd where it has taken that.
	willing bool
	seat    link.Seat
	in      *crowd
}

// take has a socket's or a crowd's own poll replace the last. It answers that at once if it can.
func (m *member) take(from link.Socket, poll chan *link.Response) {
	m.rise()
	m.seat, m.willing = link.Seat{}, false
	m.answer(polled(nil))
	m.poll, m.position, m.willing = poll, int64(from.Seq), from.Crowding.Willing
	if m.position >= m.sent {
		m.position = max(m.position, m.through)
	}
	m.starved = m.signalled && m.position < m.hub.end && time.Since(m.lastPoll) >= pollGap
	m.resume, m.midway, m.signalled = m.position, from.Skip > 0, false
	m.offer()
	m.offerSignals()
	m.offerSeat()
}

func (m *member) see() {
	if m.seen != nil {
		close(m.seen)
		m.seen = nil
	}
}

func (m *member) answer(response *link.Response) {
	if m.poll != nil {
		if response.Status == http.StatusOK && m.earnsSeat() {
			response.Seat = m.newSeat()
		}
		m.poll <- response
		m.poll, m.lastPoll = nil, time.Now()
	}
}

func polled(messages []link.Message) *link.Response {
	return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Messages: messages}
}

// offer answers the member's poll with the first of its unread messages, and reports whether there were any.
func (m *member) offer() bool {
	rows, from := m.unread, max(m.position, m.socket.Opened)
	m.unread = nil
	if len(rows) == 0 || from < m.unreadFrom || from >= rows[len(rows)-1].Seq {
		return false
	}
	var messages []link.Message
	through, room := from, int64(link.BatchBytes)
	for i := range rows {
		row := &rows[i]
		gets := row.Seq > from && m.gets(row)
		if gets && messages != nil && row.Weight() > room {
			m.unread = rows
			break
		}
		through = row.Seq
		if gets {
			room -= row.Weight()
			message, whole := m.message(row)
			if !whole { // No message comes before such a row.
				m.answer(socketGone)
				return true
			}
			messages = append(messages, message)
			if message.Close != 0 {
				break
			}
		}
	}
	m.resume = through
	if messages == nil {
		// Nothing lies between, so a poll from the same place may skip it too.
		m.position, m.through, m.sent = through, through, min(max(m.sent, 0), from)
		return false
	}
	m.sent, m.through = int64(messages[len(messages)-1].Seq), through
	m.answer(polled(slices.Clip(messages)))
	return true
}

// hasHadAll reports whether the member's last poll showed that it lacks no message of an outbox that ends there.
func (m *member) hasHadAll(end int64) bool {
	rows, from := m.unread, max(m.position, m.socket.Opened)
	lacks := func(row socketdb.Message) bool { return row.Seq > from && m.socket.Gets(&row) }
	return from >= end || len(rows) > 0 && from >= m.unreadFrom && rows[len(rows)-1].Seq >= end && !slices.ContainsFunc(rows, lacks)
}

// drained reports whether OnDrain is due, however many messages have come since the app asked for it. It is called once for each pass.
func (m *member) drained(at place, end int64) bool {
	due := m.drainAt != 0 && m.position >= m.drainAt
	switch {
	case !m.socket.Drain || at.busy: // OnDrain may have run since the pass looked, and have sent more.
		m.drainAt, due = 0, false
	case due:
		m.drainAt = 0
	case m.drainAt == 0 || at.changed: // The app may have sent more, and asked again.
		m.drainAt = end
	}
	return due
}

// had is reached for a socket that may not have polled yet.
func (m *member) had() int64 { return max(m.reached(), m.socket.Opened) }

// gets reports whether a row is for the member. A crowd gets the rows of every socket of its gateway, since any may be about to join it.
func (m *member) gets(row *socketdb.Message) bool {
	return m.socket.Gets(row) || m.shared && link.SameSender(row.Socket, m.socket.ID)
}

// message returns a row that the member gets, in the form that its poll's answer has. It returns false if the member has lost a message.
func (m *member) message(row *socketdb.Message) (link.Message, bool) {
	message := link.Message{Seq: uint64(row.Seq), Binary: row.Binary, Close: int(row.Close), Data: row.Data}
	if m.shared && row.Socket != "" {
		if message.To = row.Socket; row.Close != 0 || len(row.Data) > longestShared {
			return link.Summons(row.Socket, message.Seq), true
		}
	}
	return message, row.Close != socketdb.Lost
}
