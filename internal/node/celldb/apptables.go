package celldb

import (
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// appTable is one of the app's.
type appTable struct {
	name    string
	virtual bool
}

func (c *conn) appTables() (tables []appTable, _ error) {
	const query = `SELECT name, type, rootpage FROM sqlite_schema` // Each change of the schema has it compiled again, which conditions would slow.
	err := c.run(query, func(row *sqlite3.Stmt) bool {
		if name := row.ColumnText(0); row.ColumnText(1) == "table" && !strings.HasPrefix(name, "sqlite_") && !strings.HasPrefix(name, reservedPrefix) {
			tables = append(tables, appTable{name, row.ColumnInt64(2) <= 0})
		}
		return true
	})
	return tables, err
}

// columnsOf returns the names of a table's columns in lower case, without those that are generated.
// The function pragma_table_info costs several times as much as the statement.
func (c *conn) columnsOf(table string) (columns []string, _ error) {
	rows, _, err := c.raw.Prepare(`PRAGMA main.table_info(` + sqlite3.QuoteIdentifier(table) + `)`)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Step() {
		columns = append(columns, strings.ToLower(rows.ColumnText(1)))
	}
	return columns, rows.Err()
}
