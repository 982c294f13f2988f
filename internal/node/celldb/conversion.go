package celldb

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/migration"
)

// execOrConvert runs a migration's or an operator's statement, which was compiled from text.
// One that only puts times in another form changes nothing that the app can see, so it fires no trigger.
func (c *conn) execOrConvert(statement *sqlite3.Stmt, text string) error {
	if !mentions(text, timeFunction) {
		return statement.Exec()
	}
	conversion, ok := migration.ConversionOf(text)
	if !ok {
		return statement.Exec()
	}
	before := c.raw.TotalChanges()
	_, err := c.raw.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, false)
	if err == nil {
		err = c.raw.Exec(conversion.Statement)
	}
	_, enabling := c.raw.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, true)
	if err = errors.Join(err, enabling); err != nil || c.raw.TotalChanges() == before {
		return err
	}
	return c.reindexColumns(conversion.Columns)
}

// externalContent matches the definition of an FTS5 index of another table's rows.
var externalContent = regexp.MustCompile(`(?is)\busing\s+fts5\b.*\bcontent\s*=\s*['"\x60\[]?[^'"\x60\]\s]`)

// reindexColumns does the work of the triggers that tell such an index of a change, for each index with a column of one of the names.
func (c *conn) reindexColumns(changed []string) error {
	all, err := c.objects()
	for _, o := range all {
		if o.kind != "table" || !externalContent.MatchString(o.sql) {
			continue
		}
		columns, listing := c.columnsOf(o.name)
		if err = cmp.Or(err, listing); err == nil && slices.ContainsFunc(columns, func(column string) bool { return slices.Contains(changed, column) }) {
			err = c.raw.Exec(fmt.Sprintf(`INSERT INTO %s (%[1]s) VALUES ('rebuild')`, sqlite3.QuoteIdentifier(o.name)))
		}
	}
	return err
}
