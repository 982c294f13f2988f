package maildb

import (
	"errors"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
)

// A row is a run of letters that the cell has sent or had in another fleet. A cell of this fleet that has the other end's name knows nothing of it.
var abroad = celldb.Tables{Name: "_sluice_abroad", Create: `CREATE TABLE _sluice_abroad(origin INTEGER PRIMARY KEY, fleet TEXT)`}

// NoteMove is for a file that moves between two fleets. Its runs stay the old fleet's, until the cell is back there.
func NoteMove(db *celldb.Session, from, to string) error {
	note := func(table string) func(celldb.SQL) error {
		return func(c celldb.SQL) error {
			return c.IfTable(table, func() error {
				return errors.Join(c.Require(abroad), c.Run(`INSERT OR IGNORE INTO _sluice_abroad SELECT origin, ? FROM `+table, nil, from))
			})
		}
	}
	forget := func(c celldb.SQL) error {
		return c.IfTable(abroad.Name, func() error { return c.Run(`DELETE FROM _sluice_abroad WHERE fleet = ?`, nil, to) })
	}
	return errors.Join(db.Read(OutboxTables, note(sentTable)), db.Read(InboxTables, note(hadTable)), db.Read(OutboxTables, forget), db.Read(InboxTables, forget))
}

// readAbroad adds the fleet of each such run to a map, by its origin.
func readAbroad(c celldb.SQL, fleets map[int64]string) error {
	return c.IfTable(abroad.Name, func() error {
		return c.Run(`SELECT origin, fleet FROM _sluice_abroad`, func(row *sqlite3.Stmt) bool {
			fleets[row.ColumnInt64(0)] = row.ColumnText(1)
			return true
		})
	})
}

// inheritAbroad adds what readAbroad has found in another file.
func inheritAbroad(c celldb.SQL, fleets map[int64]string) (err error) {
	for origin, fleet := range fleets {
		err = errors.Join(err, c.Require(abroad), c.Run(`INSERT OR IGNORE INTO _sluice_abroad VALUES (?, ?)`, nil, origin, fleet))
	}
	return err
}
