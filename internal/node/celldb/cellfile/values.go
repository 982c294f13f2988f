package cellfile

import (
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/taskdb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// upkeep has nothing that the app's code has asked for and a restore takes back, but for what PendingOf returns.
// All else counts, such as the record of the letters that it has sent.
var upkeep = celldb.Upkeep{
	Tables: []string{
		"_sluice_requests", "_sluice_marks", "_sluice_sockets", "_sluice_outbox", "_sluice_feed", "_sluice_migrated",
		"_sluice_mail", "_sluice_recipients", "_sluice_senders", "_sluice_had",
	},
	Rows: map[string]string{"_sluice_timers": `name IN ('_sluice:', '_sluice:feed', '_sluice:mail', '_sluice:restored') OR ` + timerdb.OfAppOrIn(taskdb.Timers)},
}

// CompareValues is celldb.CompareValues for the data that the app can see, except its timers and tasks.
func CompareValues(earlier, later *celldb.Session, may cellops.Additions, except []celldb.Column) (cellops.Difference, error) {
	return celldb.CompareValues(earlier, later, may, upkeep, except)
}

// DigestColumns is celldb.Session.DigestColumns for the same data.
func DigestColumns(db *celldb.Session) (celldb.ColumnDigests, error) { return db.DigestColumns(upkeep) }
