package celldb

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// Query runs an operator's statement, which must not write, and returns up to about maxBytes of its rows.
// It is interrupted when ctx ends.
func (s *Session) Query(ctx context.Context, query string, maxBytes int) (cellops.Result, error) {
	result := cellops.Result{Rows: [][]json.RawMessage{}}
	columns, err := s.read(ctx, query, func(statement *sqlite3.Stmt) (err error) {
		for statement.Step() {
			row := make([]json.RawMessage, statement.ColumnCount())
			for i := range row {
				if row[i], err = json.Marshal(cellops.Shown(typedValue(statement, i))); err != nil {
					return err
				}
				maxBytes -= len(row[i]) + 1
			}
			if result.Truncated = maxBytes < 0; result.Truncated {
				break
			}
			result.Rows = append(result.Rows, row)
		}
		return statement.Err()
	})
	result.Columns = columns
	return result, err
}

// CountRows lists the app's tables.
func (s *Session) CountRows() ([]cellops.Table, error) {
	tables, tooLarge := []cellops.Table{}, s.Bytes() > cellops.MostCountedBytes
	err := s.use(func(c *conn) error {
		c.policy.tainted = true // It keeps a statement for each table.
		err := c.run(`SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0 AND name NOT GLOB 'sqlite_*' ORDER BY name`,
			func(row *sqlite3.Stmt) bool {
				if name := row.ColumnText(0); !isReserved(name) {
					tables = append(tables, cellops.Table{Name: name, Rows: cellops.Uncounted})
				}
				return true
			})
		if tooLarge {
			return err
		}
		for i, table := range tables {
			rows, counting := c.number(`SELECT count(*) FROM ` + sqlite3.QuoteIdentifier(table.Name))
			tables[i].Rows, err = rows, errors.Join(err, counting)
		}
		return err
	})
	return tables, err
}
