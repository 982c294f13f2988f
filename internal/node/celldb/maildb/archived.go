package maildb

import (
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// LastArchived returns the latest Unix second at whose start the cell had letters to another that it has since removed, or zero.
func (o Outbox) LastArchived(to cellops.CellID) (second int64, err error) {
	err = o.db.Read(OutboxTables, func(c celldb.SQL) error {
		return c.IfTable(sentTable, func() (err error) {
			second, err = c.Number(`SELECT max(archived) FROM _sluice_sent WHERE recipient = ?`, idBytes(to))
			return err
		})
	})
	return second, err
}
