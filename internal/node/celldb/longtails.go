package celldb

import (
	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// migratedTables has one row: the tails of the cell's last run of migrations that was too long for a commit's origin.
var migratedTables = Tables{table: "_sluice_migrated", create: `CREATE TABLE _sluice_migrated (other_tails BLOB, changing_heads BLOB)`}

// HasLongTails reports whether the session has left its tails in the cell.
func (i Impact) HasLongTails() bool { return i.OtherTails.IsLong() || i.ChangingHeads.IsLong() }

func (s *Session) saveLongTails(c *conn) error {
	if !s.impact.HasLongTails() {
		return nil
	}
	if err := s.requireTables(c, migratedTables); err != nil {
		return err
	}
	defer c.raw.SetLastInsertRowID(c.raw.LastInsertRowID())
	_, err := c.hidingChanges(func(c *conn) error {
		return c.run(`REPLACE INTO _sluice_migrated (rowid, other_tails, changing_heads) VALUES (1, ?, ?)`, nil, []byte(s.impact.OtherTails), []byte(s.impact.ChangingHeads))
	})
	return err
}

// WithLongTails completes the origin of the step that left the cell as it is.
func (s *Session) WithLongTails(o cellops.Origin) (cellops.Origin, error) {
	err := s.use(func(c *conn) error {
		return c.run(`SELECT other_tails, changing_heads FROM _sluice_migrated`, func(row *sqlite3.Stmt) bool {
			o.OtherTails, o.ChangingHeads = cellops.MigrationTails(row.ColumnRawBlob(0)), cellops.MigrationTails(row.ColumnRawBlob(1))
			return false
		})
	})
	return o, err
}
