package celldb

import (
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// counters has the highest id that each table with AUTOINCREMENT has used, by the table's name in lower case.
type counters map[string]int64

func (c *conn) counters() (counters, error) {
	found := counters{}
	return found, c.ifTable("sqlite_sequence", func() error {
		return c.run(`SELECT name, seq FROM sqlite_sequence`, func(row *sqlite3.Stmt) bool {
			found[strings.ToLower(row.ColumnText(0))] = row.ColumnInt64(1)
			return true
		})
	})
}

// fellSince reports whether ids that had been used can be used again. A rise shows nothing, since an insert that is ignored causes one too.
func (now counters) fellSince(earlier counters) bool {
	for table, highest := range earlier {
		if now[table] < highest {
			return true
		}
	}
	return false
}

// mostIdleInserts is more ids than the ignored inserts of any cell use up.
const mostIdleInserts = 1 << 32

// leaptSince reports whether a counter has been set far ahead. Its table may then have no ids left, or none that the app's numbers can hold.
func (now counters) leaptSince(earlier counters) bool {
	for table, highest := range now {
		if highest > mostIdleInserts && highest-mostIdleInserts > earlier[table] {
			return true
		}
	}
	return false
}
