package overwrite

import (
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
)

// restoredTimer returns the one that has App.OnRestore run on a cell's next content. It is zero for a deletion, and if the app has no OnRestore.
func restoredTimer(c *kernel.Call, next Content) timerdb.Timer {
	cause := app.FromImport
	switch {
	case next.File.Size() == 0 || next.Travels || !c.App.Has(app.OnRestore):
		return timerdb.Timer{}
	case next.Restore != 0:
		cause = app.FromHistory
	case next.BackupAge != 0:
		cause = app.FromBackup
	}
	return timerdb.Timer{Name: timerdb.Restored, Due: c.Calendar.ForTimers().UnixMilli(), Payload: []byte(cause)}
}
