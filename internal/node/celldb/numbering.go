package celldb

import (
	"regexp"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// This file judges the numbers that SQLite gives out by itself: hidden rowids, and the counters of AUTOINCREMENT. A rebuild of a table,
// a REPLACE and an upsert change those under the same rows. An app can read them, but few do.

// hasHiddenRowID is a condition on a row t of pragma_table_list. A primary key that is the rowid has no index.
const hasHiddenRowID = `NOT t.wr AND t.type = 'table' AND (EXISTS (SELECT 1 FROM pragma_index_list(t.name, 'main') WHERE origin = 'pk')
	OR NOT EXISTS (SELECT 1 FROM pragma_table_xinfo(t.name, 'main') WHERE pk))`

// These find the options of a full-text index with external content: https://sqlite.org/fts5.html#external_content_tables
var (
	contentOption      = regexp.MustCompile("(?i),\\s*content\\s*=\\s*(?:'([^']*)'|\"([^\"]*)\"|`([^`]*)`|\\[([^\\]]*)\\]|([^\\s,)]+))")
	contentRowIDOption = regexp.MustCompile(`(?i),\s*content_rowid\s*=\s*\W?(\w+)`)
)

// showIndexedRowIDs counts a table's hidden rowid among its columns if a full-text index finds its rows by that.
func (c *conn) showIndexedRowIDs(sets map[string]valueSet) error {
	return c.run(`SELECT sql FROM sqlite_schema WHERE type = 'table' AND rootpage = 0`, func(row *sqlite3.Stmt) bool {
		content, key := contentOption.FindStringSubmatch(row.ColumnText(0)), contentRowIDOption.FindStringSubmatch(row.ColumnText(0))
		if content == nil || key != nil && !isRowIDsName(key[1]) {
			return true
		}
		for name, set := range sets {
			if set.hidesRowID && strings.EqualFold(name, strings.Join(content[1:], "")) {
				set.hidesRowID, set.columns[rowID] = false, ""
				sets[name] = set
			}
		}
		return true
	})
}

func isRowIDsName(column string) bool {
	column = strings.ToLower(column)
	return column == "rowid" || column == "oid" || column == rowID
}

// compareCounters passes over a counter that has risen, unless by a leap. One that has fallen gives out old ids again, but any rebuild of a table may leave it so.
func compareCounters(before, after *conn, may cellops.Additions) (cellops.Difference, error) {
	had, err := before.counters()
	if err != nil {
		return cellops.Different, err
	}
	switch has, err := after.counters(); {
	case err != nil:
		return cellops.Different, err
	case has.fellSince(had) && may == cellops.NoAdditions:
		return cellops.Different, nil
	case has.fellSince(had) || has.leaptSince(had):
		return cellops.Unsure, nil
	}
	return cellops.Same, nil
}
