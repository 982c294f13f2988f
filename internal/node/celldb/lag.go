package celldb

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// SQLite's clock cannot be set. So where it is to lag, its functions of time are replaced by ones
// that spell out what "now" is, and have another connection work out the result.

// timeFunctions has, for each, the function that does its work and the places of its arguments that are times.
var timeFunctions = map[string]struct {
	worker string
	times  []int
}{
	"date": {"date", []int{0}}, "time": {"time", []int{0}}, "datetime": {"datetime", []int{0}},
	"current_date": {"date", []int{0}}, "current_time": {"time", []int{0}}, "current_timestamp": {"datetime", []int{0}},
	"julianday": {"julianday", []int{0}}, "unixepoch": {"unixepoch", []int{0}}, "strftime": {"strftime", []int{1}}, "timediff": {"timediff", []int{0, 1}},
}

// SetLag sets SQLite's clock back by so much, in the sessions that are opened from now on. While it lags, that clock stands still in each session.
func (p *Pool) SetLag(by time.Duration) { p.lag.Store(int64(by)) }

// StopClockAt has SQLite's clock read a time for the rest of the session.
func (s *Session) StopClockAt(now time.Time) error {
	return s.use(func(c *conn) error { return c.setClock(now) })
}

// setClock leaves the connection unfit for any other cell.
func (c *conn) setClock(now time.Time) (err error) {
	c.policy.tainted = true
	if c.timeWorker == nil {
		if c.timeWorker, err = sqlite3.Open(":memory:"); err != nil {
			return err
		}
	}
	spelled := now.UTC().Format("2006-01-02 15:04:05.000Z")
	for name, f := range timeFunctions {
		err = errors.Join(err, c.raw.CreateFunction(name, -1, sqlite3.DETERMINISTIC|sqlite3.INNOCUOUS, func(call sqlite3.Context, args ...sqlite3.Value) {
			if err := evaluate(call, c.timeWorker, f.worker, withNow(args, f.times, spelled)); err != nil {
				call.ResultError(err)
			}
		}))
	}
	return err
}

// withNow returns some arguments, with a given time for each that stands for the present one.
func withNow(args []sqlite3.Value, times []int, now string) (values []any) {
	for _, arg := range args {
		switch arg.Type() {
		case sqlite3.NULL:
			values = append(values, nil)
		case sqlite3.INTEGER, sqlite3.FLOAT:
			values = append(values, arg.Float())
		default:
			values = append(values, arg.Text())
		}
	}
	if len(values) == times[0] {
		return append(values, now)
	}
	for _, at := range times {
		if at >= len(values) {
			break
		}
		switch text, _ := values[at].(string); strings.ToLower(text) {
		case "now":
			values[at] = now
		case "subsec", "subsecond":
			values = slices.Insert(values, at, any(now))
		}
	}
	return values
}

func evaluate(call sqlite3.Context, worker *sqlite3.Conn, function string, args []any) (err error) {
	statement, _, err := worker.Prepare(fmt.Sprintf("SELECT %s(?%s)", function, strings.Repeat(", ?", max(len(args)-1, 0))))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, statement.Close()) }()
	for i, arg := range args {
		switch arg := arg.(type) {
		case float64:
			err = errors.Join(err, statement.BindFloat(i+1, arg))
		case string:
			err = errors.Join(err, statement.BindText(i+1, arg))
		}
	}
	if err != nil || !statement.Step() {
		return errors.Join(err, statement.Err())
	}
	switch statement.ColumnType(0) {
	case sqlite3.NULL:
		call.ResultNull()
	case sqlite3.INTEGER:
		call.ResultInt64(statement.ColumnInt64(0))
	case sqlite3.FLOAT:
		call.ResultFloat(statement.ColumnFloat(0))
	default:
		call.ResultText(statement.ColumnText(0))
	}
	return nil
}
