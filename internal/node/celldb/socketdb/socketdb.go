// Package socketdb has the tables of a cell's sockets and streams: a [Table] of them, and the [Outbox] that they share.
package socketdb

import (
	"errors"
	"slices"
	"time"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
)

// Tables are both.
var Tables = celldb.Tables{Name: "_sluice_sockets", Feature: celldb.Sockets, Create: `
		CREATE TABLE _sluice_sockets(id TEXT PRIMARY KEY, opened INTEGER, subscribed INTEGER, received INTEGER DEFAULT 0,
			phase INTEGER DEFAULT 0, drain INTEGER DEFAULT 0, state BLOB) WITHOUT ROWID;
		CREATE TABLE _sluice_outbox(seq INTEGER PRIMARY KEY, socket TEXT, close INTEGER, binary INTEGER, data BLOB)`}

// Table is a cell's sockets, as one session has them.
type Table struct{ db *celldb.Session }

// Of runs no SQL.
func Of(db *celldb.Session) Table { return Table{db} }

const (
	selectSockets = `SELECT id, opened, coalesce(subscribed, -1), received, phase, drain FROM _sluice_sockets`

	// The column drain has a bit for each call that the app is owed, and above those the seconds of SilentSince, which older programs ignore.
	owesDrain, owesClose int64 = 1, 2
	silenceShift               = 8
)

// Phase is how near a socket is to its end.
type Phase int64

// The phases.
const (
	// Open sockets send and receive.
	Open Phase = iota
	// Closing sockets have a close message in the outbox, and get nothing after it.
	Closing
	// Overrun sockets have lost a message. Only stored cells have them: a Lost row says so now.
	Overrun
	// Ended sockets have no client, and wait for a release that can be told so.
	Ended
)

// Socket is what a cell knows of a WebSocket.
type Socket struct {
	ID string
	// Opened is where the outbox ended when the socket was accepted. Subscribed is
	// the same for when it began to get broadcasts, or negative.
	Opened, Subscribed int64
	// Received is the number of the client's last message that was applied.
	Received int64
	Phase    Phase
	// Drain says that the app wants a call once the socket has had all its messages.
	Drain bool
	// Farewell says that the app that accepted the socket wants a call when it ends.
	Farewell bool
	// SilentSince, unless zero, is the cell's age when the socket's gateway was last heard, which was a while ago.
	SilentSince time.Duration
}

// Receives reports whether the outbox is kept for the socket.
func (s Socket) Receives() bool { return s.Phase == Open || s.Phase == Closing }

func scanSocket(row *sqlite3.Stmt) Socket {
	return Socket{row.ColumnText(0), row.ColumnInt64(1), row.ColumnInt64(2), row.ColumnInt64(3),
		Phase(row.ColumnInt64(4)), row.ColumnInt64(5)&owesDrain != 0, row.ColumnInt64(5)&owesClose != 0,
		time.Duration(row.ColumnInt64(5)>>silenceShift) * time.Second}
}

// MayHaveAny is false if the cell has never had one. It runs no SQL.
func (tb Table) MayHaveAny() bool { return tb.db.MayHave(Tables) }

// HasAny reports whether the cell has a socket, counting those that have Ended or not.
func (tb Table) HasAny(ended bool) (found bool, err error) {
	err = tb.db.Read(Tables, func(c celldb.SQL) error {
		one, err := c.Number(`SELECT 1 FROM _sluice_sockets WHERE ? OR phase != ?`, ended, int64(Ended))
		found = one == 1
		return err
	})
	return found, err
}

// Touched reports whether the session may have changed a socket or the outbox.
func (tb Table) Touched() bool { return tb.db.Touched(Tables) }

// All lists the cell's sockets.
func (tb Table) All() (all []Socket, err error) {
	err = tb.db.Read(Tables, func(c celldb.SQL) error {
		return c.Run(selectSockets, func(row *sqlite3.Stmt) bool {
			all = append(all, scanSocket(row))
			return true
		})
	})
	return all, err
}

// AnyRow stands for all sockets in a list of their IDs.
const AnyRow = ""

// Changed lists the sockets that the session may have added, removed or changed in anything but Received and their state.
// It has AnyRow if the outbox's numbers may have begun again.
func (tb Table) Changed() []string { return tb.db.Noted(Tables) }

// Among lists those of the sockets that the cell has.
func (tb Table) Among(ids []string) (found []Socket, err error) {
	if slices.Contains(ids, AnyRow) {
		return tb.All()
	}
	err = tb.db.Read(Tables, func(c celldb.SQL) error {
		for _, id := range ids {
			err := c.Run(selectSockets+` WHERE id = ?`, func(row *sqlite3.Stmt) bool {
				found = append(found, scanSocket(row))
				return false
			}, id)
			if err != nil {
				return err
			}
		}
		return nil
	})
	return found, err
}

// Find returns one socket and the app's state for it, or app.ErrNoSocket.
func (tb Table) Find(id string) (socket Socket, state []byte, err error) {
	err = tb.db.Read(Tables, func(c celldb.SQL) error {
		return c.Run(`SELECT id, opened, coalesce(subscribed, -1), received, phase, drain, state FROM _sluice_sockets WHERE id = ?`,
			func(row *sqlite3.Stmt) bool {
				socket, state = scanSocket(row), row.ColumnBlob(6, nil)
				return false
			}, id)
	})
	if err == nil && socket.ID == "" {
		err = app.ErrNoSocket
	}
	return socket, state, err
}

// Add records a new socket.
func (tb Table) Add(id string) error {
	return tb.db.Write(Tables, func(c celldb.SQL) error {
		c.Note(id)
		return c.Run(`INSERT INTO _sluice_sockets(id, opened) VALUES (?, `+outboxEnd+`)`, nil, id)
	})
}

// Remove forgets a socket, and with the last one the outbox.
func (tb Table) Remove(id string) error {
	return tb.db.Write(Tables, func(c celldb.SQL) error {
		c.Note(id)
		return errors.Join(c.Run(`DELETE FROM _sluice_sockets WHERE id = ?`, nil, id), dropUnreadOutbox(c))
	})
}

// End is Remove that keeps the socket's state.
func (tb Table) End(id string) error {
	return errors.Join(tb.update(id, `phase = ?2`, int64(Ended)), tb.db.Write(Tables, dropUnreadOutbox))
}

func dropUnreadOutbox(c celldb.SQL) error {
	// As a condition of the DELETE, this would be tested for each of the outbox's rows.
	reader, err := c.Number(`SELECT 1 FROM _sluice_sockets WHERE phase != ?`, int64(Ended))
	if reader == 1 || err != nil {
		return err
	}
	err = c.Run(`DELETE FROM _sluice_outbox`, nil)
	if c.Changes() > 0 {
		c.Note(AnyRow)
	}
	return err
}

// SetSilentSince sets that field of a socket, in whole seconds.
func (tb Table) SetSilentSince(id string, age time.Duration) error {
	return tb.update(id, `drain = drain & ?2 | ?3`, int64(1<<silenceShift-1), int64(age/time.Second)<<silenceShift)
}

// update is assign, for a change that Changed lists.
func (tb Table) update(id, assignments string, value ...any) error {
	return tb.db.Write(Tables, func(c celldb.SQL) error {
		err := assign(c, id, assignments, value...)
		if err == nil {
			c.Note(id)
		}
		return err
	})
}

// assign runs assignments, in which ?2 is the value, on one socket.
func assign(c celldb.SQL, id, assignments string, value ...any) error {
	err := c.Run(`UPDATE _sluice_sockets SET `+assignments+` WHERE id = ?1`, nil, append([]any{id}, value...)...)
	if err == nil && c.Changes() == 0 {
		return app.ErrNoSocket
	}
	return err
}

// SetState replaces the app's state for a socket.
func (tb Table) SetState(id string, state []byte) error {
	return tb.db.Write(Tables, func(c celldb.SQL) error { return assign(c, id, `state = ?2`, state) })
}

// SetReceived records the number of the client's last message.
func (tb Table) SetReceived(id string, n int64) error {
	return tb.db.Write(Tables, func(c celldb.SQL) error { return assign(c, id, `received = ?2`, n) })
}

// SetDrain sets Socket.Drain.
func (tb Table) SetDrain(id string, on bool) error {
	return tb.update(id, `drain = iif(?2, drain | ?3, drain & ~?3)`, on, owesDrain)
}

// SetFarewell sets Socket.Farewell.
func (tb Table) SetFarewell(id string) error {
	return tb.update(id, `drain = drain | ?2`, owesClose)
}

// Subscribe makes a socket get every later broadcast.
func (tb Table) Subscribe(id string) error {
	return tb.update(id, `subscribed = coalesce(subscribed, `+outboxEnd+`)`)
}

// Has reports whether the cell has a socket. If that cannot be told, the session fails.
func (tb Table) Has(id string) bool {
	_, _, err := tb.Find(id)
	if err != nil && !errors.Is(err, app.ErrNoSocket) {
		tb.db.Fail(err)
	}
	return err == nil
}

// EndAll is for a file that a cell once had. Its sockets' clients have seen what came later. Those that are owed App.OnClose stay until they have had it.
func (tb Table) EndAll() error { return tb.db.Read(Tables, endSockets) }

func endSockets(c celldb.SQL) error {
	return errors.Join(
		c.Run(`DELETE FROM _sluice_sockets WHERE NOT drain & ?`, nil, owesClose),
		c.Run(`UPDATE _sluice_sockets SET phase = ?, drain = ?`, nil, int64(Ended), owesClose),
		dropUnreadOutbox(c))
}

// Count includes the sockets that have Ended.
func (tb Table) Count() (count int64, err error) {
	err = tb.db.Read(Tables, func(c celldb.SQL) error {
		count, err = c.Number(`SELECT count(*) FROM _sluice_sockets`)
		return err
	})
	return count, err
}
