package celldb

import (
	"time"

	"github.com/ncruces/go-sqlite3"
)

// A row's slot is the second of the cell's age at which it expires, then the low
// bits of its commit number. So the table is in order of expiry, and needs no index for that.
const (
	createRequests = `CREATE TABLE _sluice_requests(slot INTEGER PRIMARY KEY, id BLOB UNIQUE, answer BLOB)`
	commitBits     = 28
)

// Moment is a point in a cell's life. No two commits have the same.
type Moment struct {
	Age    time.Duration
	Commit uint64
}

func slotAt(age time.Duration) int64 { return int64(age/time.Second) << commitBits }

// Recall returns the answer that is recorded under id and has not expired at the given age, or nil.
func (s *Session) Recall(id []byte, age time.Duration) (answer []byte, err error) {
	err = s.read(requests, func(c *conn) error {
		return c.run(`SELECT answer FROM _sluice_requests WHERE id = ? AND slot >= ?`, func(row *sqlite3.Stmt) bool {
			answer = row.ColumnBlob(0, nil)
			return false
		}, id, slotAt(age))
	})
	return answer, err
}

// Remember records an answer under id, for at least lifetime, at most once for each
// Moment. It forgets a few expired ones: more than it adds, but never a long backlog at once.
func (s *Session) Remember(id, answer []byte, now Moment, lifetime time.Duration) error {
	const batch = 16
	return s.write(requests, func(c *conn) error {
		oldest, err := c.number(`SELECT min(slot) FROM _sluice_requests`)
		if err == nil && oldest != 0 && oldest < slotAt(now.Age) {
			err = c.run(`DELETE FROM _sluice_requests WHERE slot < ?1
				AND slot < coalesce((SELECT slot FROM _sluice_requests ORDER BY slot LIMIT 1 OFFSET ?2), ?1)`,
				nil, slotAt(now.Age), int64(batch))
		}
		if err != nil {
			return err
		}
		slot := slotAt(now.Age+lifetime+time.Second) | int64(now.Commit%(1<<commitBits))
		return c.run(`INSERT INTO _sluice_requests VALUES (?, ?, ?)
			ON CONFLICT (id) DO UPDATE SET slot = max(slot, excluded.slot), answer = excluded.answer`, nil, slot, id, answer)
	})
}
