package answerdb

import (
	"errors"
	"time"

	"sluice.dev/sluice/internal/node/celldb"
)

// Rebase is for a file that comes from another fleet, whose ages and commit numbers mean nothing here. Each answer gets
// the time that it had left at the age was, from now on, and the slot of a commit before now.
func (tb Table) Rebase(was time.Duration, now Moment) error {
	return tb.db.Read(Tables, func(c celldb.SQL) error {
		// The rows go to negative slots first, so that none meets another's old one.
		return errors.Join(
			c.Run(`DELETE FROM _sluice_requests WHERE slot < ? OR slot = ?`, nil, slotAt(was), restoreSlot),
			c.Run(`UPDATE _sluice_requests SET slot = -1 - next FROM (
					SELECT slot AS old, ((slot & ~?1) + ?2) | ((?3 - row_number() OVER (ORDER BY slot DESC)) & ?1) AS next FROM _sluice_requests
				) WHERE slot = old`, nil, int64(1<<commitBits-1), slotAt(now.Age+time.Second)-slotAt(was), int64(now.Commit)),
			c.Run(`UPDATE _sluice_requests SET slot = -1 - slot`, nil))
	})
}

// Clear is for a file that leaves its fleet without its answers.
func (tb Table) Clear() error {
	return tb.db.Read(Tables, func(c celldb.SQL) error { return c.Run(`DELETE FROM _sluice_requests`, nil) })
}
