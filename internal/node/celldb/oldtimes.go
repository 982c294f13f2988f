package celldb

import (
	"context"
	"fmt"

	"github.com/ncruces/go-sqlite3"
)

// TimeConversions returns a statement for each column of a time's type that some migrations leave, which puts its times of the given form in the fixed one.
// Each begins with a space. They leave SQLite's own form, which a column's default goes on writing.
func (p *Pool) TimeConversions(ctx context.Context, migrations []string) (statements string, _ error) {
	s, err := p.Open(ctx, nil, 0)
	if err != nil {
		return "", err
	}
	defer s.Close()
	if err := s.Migrate(migrations); err != nil {
		return "", err
	}
	err = s.use(func(c *conn) error {
		return c.run(`SELECT t.name, c.name, c.type FROM pragma_table_list AS t, pragma_table_info(t.name) AS c WHERE t.type = 'table' ORDER BY t.name, c.cid`, func(row *sqlite3.Stmt) bool {
			if table := row.ColumnText(0); timeDeclaration.MatchString(row.ColumnText(2)) && !isReserved(table) {
				statements += fmt.Sprintf(` UPDATE %s SET %s = %s(%[2]s) WHERE %[2]s GLOB '*T*';`, sqlite3.QuoteIdentifier(table), sqlite3.QuoteIdentifier(row.ColumnText(1)), timeFunction)
			}
			return true
		})
	})
	return statements, err
}
