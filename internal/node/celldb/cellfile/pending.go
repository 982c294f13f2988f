package cellfile

import (
	"crypto/sha256"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/taskdb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/protocol/undo"
)

// PendingOf returns a cell's timers and tasks.
func PendingOf(db *celldb.Session) (undo.Pending, error) {
	pending := undo.Pending{}
	return pending, timerdb.Of(db).EachOfAppOrIn(taskdb.Timers, func(t timerdb.Timer) {
		if taskdb.Timers.Has(t.Name) { // The app can only cancel a task. All else in its record is Sluice's.
			task := undo.Work{Begun: true}
			if result := taskdb.RecordOf(t).Result; result.IsCancelled() {
				task.Payload = sha256.Sum256(result.Data)
			}
			pending[t.Name] = task
		} else {
			pending[t.Name] = undo.Work{Due: t.Due, Begun: t.Failures != 0, Payload: sha256.Sum256(t.Payload)}
		}
	})
}
