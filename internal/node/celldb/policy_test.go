package celldb

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"
)

func TestOnlyFTS5MayReadTheDataVersion(t *testing.T) {
	p := newPool(t)
	c := seeded(t, p, withSearch)
	for _, statement := range []string{`PRAGMA main.data_version`, `pragma "main" /* . */ . 'Data_Version'`, `SELECT 1; PRAGMA main.data_version`} {
		impactOf(t, p, c, func(s *Session) error {
			return s.RunApp(func(tx *sql.Tx) {
				if _, err := tx.Exec(statement); !strings.Contains(fmt.Sprint(err), managedPragma) {
					t.Errorf("%s: %v", statement, err)
				}
			})
		})
	}
	if got := c.run(newPool(t), `SELECT rowid AS data_version FROM words('old') ORDER BY rank`); got != "[data_version][1]" {
		t.Errorf("a search: %s", got)
	}
	if got := c.run(p, `SELECT * FROM main.pragma_data_version`); got != "[data_version]" {
		t.Errorf("as a table: %s", got)
	}
}
