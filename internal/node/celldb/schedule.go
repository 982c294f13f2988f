package celldb

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// schedule is the work that the app has asked of a cell and that still waits, and the mail that the cell has had.
type schedule struct {
	// timers has digests in place of payloads.
	timers  map[string]Timer
	letters map[Postmark]bool
	// senders has the last letter that was had from each.
	senders map[lastLetter]bool
}

type lastLetter struct {
	sender string
	Postmark
}

func (s *Session) schedule() (schedule, error) {
	found := schedule{map[string]Timer{}, map[Postmark]bool{}, map[lastLetter]bool{}}
	each := func(tables feature, query string, visit func(*sqlite3.Stmt)) error {
		return s.read(tables, func(c *conn) error {
			return c.run(query, func(row *sqlite3.Stmt) bool {
				visit(row)
				return true
			})
		})
	}
	return found, cmp.Or(
		each(timers, `SELECT name, due, failures, payload FROM _sluice_timers`, func(row *sqlite3.Stmt) {
			sum := sha256.Sum256(row.ColumnRawBlob(3))
			found.timers[row.ColumnText(0)] = Timer{Due: row.ColumnInt64(1), Failures: row.ColumnInt64(2), Payload: sum[:]}
		}),
		each(mail, `SELECT origin, seq FROM _sluice_mail`, func(row *sqlite3.Stmt) {
			found.letters[Postmark{row.ColumnInt64(0), row.ColumnInt64(1)}] = true
		}),
		each(senders, `SELECT name, origin, seq FROM _sluice_senders`, func(row *sqlite3.Stmt) {
			found.senders[lastLetter{row.ColumnText(0), Postmark{row.ColumnInt64(1), row.ColumnInt64(2)}}] = true
		}))
}

// follows reports whether s can have come of an earlier schedule, by some time, without the app's code. By
// itself, Sluice delivers letters, watches over tasks, removes timers that fire, and postpones those that fail.
func (s schedule) follows(earlier schedule, until time.Time) bool {
	for letter := range s.letters {
		if !earlier.letters[letter] {
			return false
		}
	}
	for name, is := range s.timers {
		was, existed := earlier.timers[name]
		kept := existed && bytes.Equal(was.Payload, is.Payload) && (was.Due == is.Due || was.Failures < is.Failures)
		if strings.HasPrefix(name, TaskTimers) && !existed || !strings.HasPrefix(name, OwnTimers) && !kept {
			return false
		}
	}
	for name, was := range earlier.timers {
		if _, kept := s.timers[name]; !kept && !strings.HasPrefix(name, OwnTimers) && was.Due > until.UnixMilli() {
			return false
		}
	}
	return true
}

// showsCallbackSince reports whether, since an earlier schedule and by some time, a letter may have arrived, a timer fired or a task ended.
func (s schedule) showsCallbackSince(earlier schedule, until time.Time) bool {
	for letter := range s.senders {
		if !earlier.senders[letter] {
			return true
		}
	}
	for name, was := range earlier.timers {
		isDue := !strings.HasPrefix(name, OwnTimers) && was.Due <= until.UnixMilli()
		if isDue || strings.HasPrefix(name, TaskTimers) {
			return true
		}
	}
	return false
}
