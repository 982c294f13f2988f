package guest

import (
	"database/sql/driver"
	"errors"
	"fmt"
	"unicode/utf8"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest/wire"
)

const (
	// A page ends with the row that takes it past pageBytes, but not with its first: a statement that has only one must not stay open.
	pageBytes = 48 << 10
	// mostCursors bounds an event's statements that have rows left.
	mostCursors = 256
	// mostArguments is SQLite's limit.
	mostArguments = 32766
)

var errTooManyCursors = fmt.Errorf("%d statements have rows left that were not read: read them to the end, or close them", mostCursors)

// cursors are an event's statements that have rows left, by their numbers.
type cursors struct {
	open map[uint32]app.Rows
	last uint32
}

// query begins a statement, and adds its columns and its first page to the reply.
func (c *cursors) query(host app.Host, f *wire.Frame, reply *wire.Writer) error {
	text, firstOnly, script, count := f.Text(), f.Flag(), f.Flag(), f.Count()
	if count > mostArguments {
		return fmt.Errorf("a statement may have %d arguments, not %d", mostArguments, count)
	}
	args := make([]driver.NamedValue, count)
	for i := range args {
		args[i] = driver.NamedValue{Ordinal: i + 1, Name: f.Text(), Value: f.Value()}
	}
	if err := f.Finish(); err != nil {
		return err
	}
	if len(c.open) >= mostCursors {
		return errTooManyCursors
	}
	rows, err := host.Query(text, args, script)
	if err != nil {
		return err
	}
	writesAt := reply.Texts(rows.Columns()).Len()
	c.last++
	err = c.page(c.last, rows, firstOnly, reply.Flag(false))
	if !rows.Writes() {
		return app.Harmless(err)
	}
	reply.SetFlagAt(writesAt)
	return err
}

// more adds a statement's next page to the reply.
func (c *cursors) more(number uint32, reply *wire.Writer) error {
	rows := c.open[number]
	if rows == nil {
		return errors.New("the statement has been closed")
	}
	delete(c.open, number)
	return c.page(number, rows, false, reply)
}

// page keeps the statement open if it has rows left that are wanted.
func (c *cursors) page(number uint32, rows app.Rows, firstOnly bool, reply *wire.Writer) error {
	var unreadable error
	count := 0
	ended, err := rows.Read(func(row []any) bool {
		reply.Flag(true)
		for i, value := range row {
			// A guest would get the same character for each wrong byte, and might write that back.
			if text, ok := value.(string); ok && !utf8.ValidString(text) {
				unreadable = fmt.Errorf("the column %.60q has text that is not UTF-8: read it with CAST(… AS BLOB)", rows.Columns()[i])
				return false
			}
			reply.Value(value)
		}
		count++
		return !firstOnly && (count == 1 || reply.Len() < pageBytes)
	})
	if err != nil {
		return err
	}
	if unreadable != nil {
		return errors.Join(unreadable, rows.Close())
	}
	if reply.Flag(false); ended || firstOnly {
		changed, lastRowID := rows.Changes()
		reply.Uint(0).Int(changed).Int(lastRowID)
		return rows.Close()
	}
	if c.open == nil {
		c.open = map[uint32]app.Rows{}
	}
	c.open[number] = rows
	reply.Uint(number)
	return nil
}

func (c *cursors) close(number uint32) {
	if rows := c.open[number]; rows != nil {
		delete(c.open, number)
		_ = rows.Close() // A failure of the transaction shows at its end.
	}
}
