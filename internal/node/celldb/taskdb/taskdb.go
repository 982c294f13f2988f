// Package taskdb has what a cell keeps of each task from sluice.Start, until it has called App.OnResult. That is the payload
// of the task's timer. So it moves, fails, waits and is exported as any timer is.
package taskdb

import (
	"cmp"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
)

// Timers begins the name of a task's timer.
const Timers timerdb.Group = timerdb.Own + "task:"

// Record is one task's.
type Record struct {
	// ID is the name of the timer, and Name is the app's for the task.
	ID, Name string
	// Parts counts those of its progress that the cell has had.
	Parts  int64
	Result Result
}

// RecordOf takes a record that cannot be read, as from an import, for a task that is lost.
func RecordOf(timer timerdb.Timer) Record {
	r := codec.NewReader(timer.Payload)
	t := Record{ID: timer.Name, Name: string(r.Bytes()), Parts: r.Int()}
	r.Int() // Sluice 0.2.0 noted a missed check here.
	t.Result = ReadResult(r)
	if r.Finish() != nil {
		t.Result = Result{State: Lost}
	}
	return t
}

// Records is those of a cell's tasks, as one session has them.
type Records struct{ timers timerdb.Table }

// Of runs no SQL.
func Of(db *celldb.Session) Records { return Records{timerdb.Of(db)} }

// Save has the task's timer fire at due, in Unix milliseconds.
func (rs Records) Save(t Record, due int64) error {
	const noMissedCheck = 0
	payload := t.Result.AppendTo(codec.AppendInt(codec.AppendInt(codec.AppendBytes(nil, t.Name), t.Parts), noMissedCheck))
	return rs.timers.Set(timerdb.Timer{Name: t.ID, Due: due, Payload: payload})
}

// Find reports whether the cell has a task. One that it lacks counts as Lost.
func (rs Records) Find(id string) (_ Record, found bool, _ error) {
	timer, err := rs.timers.Find(id)
	return RecordOf(timer), timer.Due != 0, err
}

// Remove forgets a task.
func (rs Records) Remove(id string) error { return rs.timers.Cancel(id) }

// All lists them.
func (rs Records) All() (all []Record, _ error) {
	ids, err := rs.timers.IDs(Timers)
	for _, id := range ids {
		t, _, finding := rs.Find(string(Timers) + id)
		all, err = append(all, t), cmp.Or(err, finding)
	}
	return all, err
}

// Count returns how many there are.
func (rs Records) Count() (int, error) {
	ids, err := rs.timers.IDs(Timers)
	return len(ids), err
}

// Bytes adds up the records that have over least bytes.
func (rs Records) Bytes(least int64) (int64, error) { return rs.timers.PayloadBytes(Timers, least) }
