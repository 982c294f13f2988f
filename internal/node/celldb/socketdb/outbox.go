package socketdb

import (
	"errors"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
)

// All of a cell's sockets share one outbox, so that a broadcast is one row. A
// message's number is the last one's plus its own weight, so a difference of two
// numbers is a size. The last row loses only its data, which keeps the numbers rising.
const (
	outboxEnd = `(SELECT coalesce(max(seq), 0) FROM _sluice_outbox)`
	// messageOverhead is what a message weighs besides its data.
	messageOverhead = 256
	// Lost is the Close of a row that stands for messages which were trimmed before they were known
	// to be delivered. It has the last one's number, so a socket that still Gets it has missed a message.
	Lost = -1
	// LeastOutboxBytes is how far behind a socket may be, however full its cell is.
	LeastOutboxBytes = 64 << 10
)

// Outbox is the messages that a cell's sockets may not have had, as one session has them.
type Outbox struct{ db *celldb.Session }

// OutboxOf runs no SQL.
func OutboxOf(db *celldb.Session) Outbox { return Outbox{db} }

// Message is a row of the outbox.
type Message struct {
	Seq int64
	// Socket is empty for a broadcast.
	Socket string
	// Close, unless zero, is the code of a close frame, whose reason is Data.
	Close  int64
	Binary bool
	Data   []byte
}

// Weight is what the message adds to the outbox.
func (m *Message) Weight() int64 { return int64(len(m.Data) + messageOverhead) }

// Gets reports whether m is for the socket.
func (s Socket) Gets(m *Message) bool {
	return m.Socket == s.ID || m.Socket == "" && s.Subscribed >= 0 && m.Seq > s.Subscribed
}

// Send appends to the outbox, and ignores m.Seq. It drops a message that nobody
// would get: one for a socket that is not open, or a broadcast with no subscriber.
func (o Outbox) Send(m Message) error {
	var wanted int64
	err := o.db.Read(Tables, func(c celldb.SQL) (err error) {
		if m.Socket == "" {
			wanted, err = c.Number(`SELECT 1 FROM _sluice_sockets WHERE subscribed NOTNULL AND phase = ?`, int64(Open))
		} else {
			wanted, err = c.Number(`SELECT 1 FROM _sluice_sockets WHERE id = ? AND phase = ?`, m.Socket, int64(Open))
		}
		return err
	})
	if wanted == 0 {
		return err
	}
	if m.Close != 0 {
		if err := Of(o.db).update(m.Socket, `phase = ?2`, int64(Closing)); err != nil {
			return err
		}
	}
	return o.db.Write(Tables, func(c celldb.SQL) error {
		weight := m.Weight()
		c.Tally(weight)
		return c.Run(`INSERT INTO _sluice_outbox VALUES (`+outboxEnd+` + ?, ?, ?, ?, ?)`, nil, weight, m.Socket, m.Close, m.Binary, m.Data)
	})
}

// End returns the number of the last message, or zero.
func (o Outbox) End() (end int64, err error) {
	err = o.db.Read(Tables, func(c celldb.SQL) error {
		end, err = c.Number(`SELECT ` + outboxEnd)
		return err
	})
	return end, err
}

// After returns the first messages numbered above after: one at least, if there
// is any, and more while their data is within maxBytes.
func (o Outbox) After(after int64, maxBytes int) (messages []Message, err error) {
	err = o.db.Read(Tables, func(c celldb.SQL) error {
		return c.Run(`SELECT seq, socket, close, binary, data FROM _sluice_outbox WHERE seq > ?`, func(row *sqlite3.Stmt) bool {
			if maxBytes -= len(row.ColumnRawBlob(4)) + messageOverhead; maxBytes < 0 && len(messages) > 0 {
				return false
			}
			messages = append(messages, Message{row.ColumnInt64(0), row.ColumnText(1), row.ColumnInt64(2), row.ColumnBool(3), row.ColumnBlob(4, nil)})
			return true
		}, after)
	})
	return messages, err
}

// Bytes returns the weight of the messages that are kept.
func (o Outbox) Bytes() (n int64, err error) {
	err = o.db.Read(Tables, func(c celldb.SQL) error {
		n, err = outboxBytes(c)
		return err
	})
	return n, err
}

func outboxBytes(c celldb.SQL) (int64, error) {
	return c.Number(`SELECT `+outboxEnd+` - seq + coalesce(length(data), 0) + ? FROM _sluice_outbox WHERE close != ? ORDER BY seq`,
		int64(messageOverhead), int64(Lost))
}

// Positions says how far a cell's sockets are known to have had their messages.
type Positions interface {
	Of(socket string) int64
	// Hindmost lists some sockets, or AnyRow. The one that is furthest behind is among those, or among Table.Changed.
	Hindmost() []string
}

// Trim is TrimBehind, now and then, in a session that has sent.
func (o Outbox) Trim(positions Positions, maxBytes int64) error {
	const every = 8 << 10
	if !o.db.Touched(Tables) {
		return nil
	}
	sent := o.db.Tallied(Tables)
	end, err := o.End()
	if err != nil || end/every == (end-sent)/every {
		return err
	}
	// To tell who is behind takes a read of the whole outbox, so a long one is mostly held only to the cell's room.
	kept, err := o.Bytes()
	if err != nil {
		return err
	}
	if step := max(maxBytes/16, every); kept > maxBytes {
		if end/step != (end-sent)/step {
			return o.TrimBehind(positions.Of, maxBytes)
		}
		maxBytes = o.db.Limit()
	}
	return o.trimFor(append(positions.Hindmost(), Of(o.db).Changed()...), positions.Of, maxBytes)
}

// TrimBehind is TrimNow that counts against each socket only the messages that are for it, as far as the cell has room.
func (o Outbox) TrimBehind(position func(id string) int64, maxBytes int64) error {
	kept, err := o.Bytes()
	var needed int64
	if err == nil && kept > maxBytes {
		needed, err = o.neededBytes(position, maxBytes)
	}
	if err != nil {
		return err
	}
	return o.TrimNow(position, max(maxBytes, needed))
}

// TrimNow deletes what every socket has had, and anything more than maxBytes behind.
// A socket has had all of its messages up to position(id) at least. One that has had more
// loses nothing by that, so a new owner may trim before it has heard from the gateways.
func (o Outbox) TrimNow(position func(id string) int64, maxBytes int64) error {
	return o.trimFor([]string{AnyRow}, position, maxBytes)
}

// trimFor is TrimNow, given sockets among which is the one that is furthest behind.
func (o Outbox) trimFor(sockets []string, position func(id string) int64, maxBytes int64) error {
	all, err := Of(o.db).Among(sockets)
	if err != nil || len(all) == 0 {
		return err
	}
	return o.db.Write(Tables, func(c celldb.SQL) error {
		end, err := c.Number(`SELECT ` + outboxEnd)
		if err != nil {
			return err
		}
		had := end
		for _, socket := range all {
			if socket.Receives() {
				had = min(had, max(position(socket.ID), socket.Opened))
			}
		}
		if err := errors.Join(
			c.Run(`DELETE FROM _sluice_outbox WHERE seq <= ?`, nil, min(had, end-1)),
			c.Run(`UPDATE _sluice_outbox SET data = NULL WHERE seq = ? AND data NOTNULL`, nil, had)); err != nil {
			return err
		}
		if maxBytes, err = o.outboxRoom(c, maxBytes); err != nil || end-maxBytes <= had {
			return err
		}
		return errors.Join(
			c.Run(`DELETE FROM _sluice_outbox WHERE seq <= ?1 AND seq NOT IN (SELECT max(seq) FROM _sluice_outbox
				WHERE seq <= ?1 AND (socket = '' OR socket IN (SELECT id FROM _sluice_sockets)) GROUP BY socket)`, nil, end-maxBytes),
			c.Run(`UPDATE _sluice_outbox SET close = ?2, data = NULL WHERE seq <= ?1 AND close != ?2`, nil, end-maxBytes, int64(Lost)))
	})
}

// outboxRoom lowers most to half of what the app's own data leaves of the cell's limit, so that a stalled client cannot fill the cell.
func (o Outbox) outboxRoom(c celldb.SQL, most int64) (int64, error) {
	limit := o.db.Limit()
	if c.FileBytes()+c.Tallied()+2*most <= limit {
		return most, nil
	}
	used, weighing := c.UsedBytes()
	kept, err := outboxBytes(c)
	return min(most, max((limit-used+kept)/2, LeastOutboxBytes)), errors.Join(weighing, err)
}
