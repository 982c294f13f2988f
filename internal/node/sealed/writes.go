package sealed

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/compare"
)

// maxTimerKinds bounds Result.Waiting.
const maxTimerKinds = 16

// contents is one state of the copy, as far as it can be compared.
type contents struct {
	*celldb.Session
	columns celldb.Columns
	timers  []timerdb.Timer
}

// read runs f on a state of the copy. An error is no fault of the app's.
func (r *run) read(file []byte, f func(contents) error) error {
	session, err := r.kernel.Pool.Open(r.cell.ctx, bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return kernel.VoidError{Cause: err}
	}
	defer session.Close()
	c := contents{Session: session}
	var errs [2]error
	c.columns, errs[0] = session.Columns()
	c.timers, errs[1] = timerdb.Of(session).ListOfApp()
	if err = errors.Join(errs[:]...); err == nil {
		err = f(c)
	}
	if err != nil {
		return kernel.VoidError{Cause: err}
	}
	return nil
}

// survey notes the columns and the waiting timers of a cell that the old release has migrated.
func (r *run) survey(result *Result) error {
	if result.Columns = r.Columns; r.Columns != nil {
		return nil
	}
	return r.read(r.cell.file, func(c contents) error {
		result.Columns = c.columns
		for _, timer := range c.timers {
			alike := func(name string) bool { return compare.TimerKind(name) == compare.TimerKind(timer.Name) }
			if len(result.Waiting) < maxTimerKinds && !slices.ContainsFunc(result.Waiting, alike) {
				result.Waiting = append(result.Waiting, timer.Name)
			}
		}
		return nil
	})
}

// noteWrites finds how the copy differs from an earlier state.
func (r *run) noteWrites(result *Result, earlier []byte) error {
	return r.read(earlier, func(before contents) error {
		return r.read(r.cell.file, func(after contents) error {
			result.Timers, result.Cancelled = changedTimers(before.timers, after.timers)
			result.Tables = map[string]compare.Table{}
			for name, columns := range result.Columns {
				table, err := changedRows(name, columns, before, after)
				if err != nil {
					return err
				}
				if gone := before.columns[name] != nil && table.Columns == nil; gone && !result.DeletesCell || len(table.Dropped)+len(table.Written)+len(table.Removed) > 0 {
					if result.Tables[name] = table; r.Condense {
						result.Tables[name] = table.Condensed()
					}
				}
			}
			return nil
		})
	})
}

func changedTimers(before, after []timerdb.Timer) (set []compare.Timer, cancelled []string) {
	was := map[string]timerdb.Timer{}
	for _, timer := range before {
		was[timer.Name] = timer
	}
	for _, timer := range after {
		if old, ok := was[timer.Name]; !ok || old.Due != timer.Due || !bytes.Equal(old.Payload, timer.Payload) {
			set = append(set, compare.Timer{Name: timer.Name, Due: time.UnixMilli(timer.Due), Payload: timer.Payload})
		}
		delete(was, timer.Name)
	}
	for name := range was {
		cancelled = append(cancelled, name)
	}
	return set, cancelled
}

// changedRows goes by what rows hold, and not by their ids. So to delete a row and insert it again is no change.
func changedRows(name string, columns []string, before, after contents) (table compare.Table, err error) {
	for _, column := range columns {
		if slices.Contains(before.columns[name], column) && slices.Contains(after.columns[name], column) {
			table.Columns = append(table.Columns, column)
		} else if slices.Contains(before.columns[name], column) && after.columns[name] != nil {
			table.Dropped = append(table.Dropped, column)
		}
	}
	if table.Columns == nil {
		return table, nil
	}
	// unmatched counts the earlier rows for which no later one has been found, by their sums.
	unmatched, left := map[uint64]int{}, 0
	err = before.EachRow(name, table.Columns, func(row celldb.Row) {
		unmatched[row.Sum()]++
		left++
	})
	err = errors.Join(err, after.EachRow(name, table.Columns, func(row celldb.Row) {
		if sum := row.Sum(); unmatched[sum] > 0 {
			unmatched[sum]--
			left--
		} else {
			table.Written = append(table.Written, row.Values())
		}
	}))
	if err != nil || left == 0 {
		return table, err
	}
	err = before.EachRow(name, table.Columns, func(row celldb.Row) {
		if sum := row.Sum(); unmatched[sum] > 0 {
			unmatched[sum]--
			table.Removed = append(table.Removed, row.Values())
		}
	})
	return table, err
}
