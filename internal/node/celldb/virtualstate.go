package celldb

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// This file keeps what a virtual table has in memory from reaching another cell of the same blueprint.

const optionsSuffix = "_config"

// virtualWith lists the virtual tables that keep some of their data in a table with that suffix.
func virtualWith(rows []schemaRow, suffix string) (names []string) {
	for _, virtual := range rows {
		if virtual.isVirtual() && slices.ContainsFunc(rows, func(r schemaRow) bool { return r.kind == "table" && r.name == virtual.name+suffix }) {
			names = append(names, virtual.name)
		}
	}
	return names
}

func hasUnsizedIndex(rows []schemaRow) bool {
	sized := virtualWith(rows, "_docsize")
	return slices.ContainsFunc(virtualWith(rows, "_idx"), func(index string) bool { return !slices.Contains(sized, index) })
}

// settings reads the options of FTS5 and the size of an R*Tree's nodes.
func (c *conn) settings(rows []schemaRow) (string, error) {
	var parts []string
	for i, index := range virtualWith(rows, optionsSuffix) {
		parts = append(parts, fmt.Sprintf(`SELECT %d, k, v FROM main.%s`, i, sqlite3.QuoteIdentifier(index+optionsSuffix)))
	}
	for i, tree := range virtualWith(rows, "_node") {
		parts = append(parts, fmt.Sprintf(`SELECT %d, 0, length(data) FROM main.%s WHERE nodeno = 1`, i, sqlite3.QuoteIdentifier(tree+"_node")))
	}
	var all []byte
	err := c.runOnVirtual(strings.Join(parts, " UNION ALL "), func(row *sqlite3.Stmt) bool {
		for i := range 3 {
			all = append(append(all, row.ColumnRawText(i)...), 0)
		}
		return true
	})
	return string(all), err
}

// refreshQuery opens a cursor on each full-text index, and reads nothing. Only then does FTS5 drop the list of
// segments that it has from another file. PRAGMA integrity_check opens none, and would go by that list.
func refreshQuery(rows []schemaRow) string {
	var parts []string
	for _, index := range virtualWith(rows, optionsSuffix) {
		parts = append(parts, `SELECT 1 FROM main.`+sqlite3.QuoteIdentifier(index)+`('*id')`)
	}
	return strings.Join(parts, " UNION ALL ")
}

// runOnVirtual runs a query, unless it is empty. Each cell may have other names in it, so only the last such statement is kept.
func (c *conn) runOnVirtual(query string, each func(*sqlite3.Stmt) bool) error {
	if query == "" {
		return nil
	}
	if query != c.virtualQuery {
		_ = c.system[c.virtualQuery].Close() // Its last run has reported its error.
		delete(c.system, c.virtualQuery)
		c.virtualQuery = query
	}
	return c.run(query, each)
}
