package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/base/atomicfile"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// rowSink takes the rows of a fleet's query as they arrive, and keeps none in memory.
type rowSink interface {
	begin(columns []string) error
	row(values []any) error
	// flush follows each page.
	flush() error
	// end is given why the answer is not whole, if it is not. It returns the command's error.
	end(result bulkResult, failure error) error
}

// textSink prints a line for each row, with tabs between the values. The first is a cell's name, as --cells-from reads it.
// A bufio.Writer keeps its first error for flush.
type textSink struct{ out *bufio.Writer }

func (t textSink) begin(columns []string) error {
	names := make([]any, len(columns))
	for i, column := range columns {
		names[i] = column
	}
	return t.row(names)
}

func (t textSink) row(values []any) error {
	for i, value := range values {
		text := "null"
		if name, isText := value.(string); i == 0 && isText && !isReadBack(name) {
			text = strconv.Quote(name)
		} else if value != nil {
			text = printable(fmt.Sprint(cellops.Shown(value)))
		}
		fmt.Fprint(t.out, textIf(i > 0, "\t"), text)
	}
	return t.out.WriteByte('\n')
}

func (t textSink) flush() error { return t.out.Flush() }

func (t textSink) end(_ bulkResult, failure error) error { return cmp.Or(failure, t.flush()) }

// jsonSink prints one object, in which the fields of the result follow the rows.
type jsonSink struct {
	out *bufio.Writer
	// comma goes before the next row.
	comma string
}

func (j *jsonSink) begin(columns []string) error {
	names, err := json.Marshal(columns)
	fmt.Fprintf(j.out, `{"columns":%s,"rows":[`, names)
	return err
}

func (j *jsonSink) row(values []any) error {
	shown := make([]any, len(values))
	for i, value := range values {
		shown[i] = cellops.Shown(value)
	}
	text, err := json.Marshal(shown)
	fmt.Fprintf(j.out, "%s\n%s", j.comma, text)
	j.comma = ","
	return err
}

func (j *jsonSink) flush() error { return j.out.Flush() }

func (j *jsonSink) end(result bulkResult, failure error) error {
	fields, _ := json.Marshal(result) // It cannot fail for this type.
	fmt.Fprintf(j.out, "\n],%s\n", fields[1:])
	return cmp.Or(failure, j.flush())
}

// fileSink fills a temporary SQLite file, which gets the name that was asked for only if the answer is whole.
type fileSink struct {
	session
	path   string
	file   *os.File
	db     *sqlite3.Conn
	insert *sqlite3.Stmt
	rows   int
}

func newFileSink(s session, path string, overwrite bool) (rowSink, error) {
	file, err := beginDatabaseFile(path, overwrite)
	if err != nil {
		return nil, err
	}
	db, err := sqlite3.OpenFlags(file.Name(), sqlite3.OPEN_READWRITE)
	if err == nil {
		err = db.Exec(`PRAGMA journal_mode = OFF; BEGIN`)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close(), file.Close(), os.Remove(file.Name()))
	}
	return &fileSink{session: s, path: path, file: file, db: db}, nil
}

// begin gives the columns no types, so that each value keeps its own. It numbers a name that is taken, as SQLite does.
func (f *fileSink) begin(columns []string) (err error) {
	taken, quoted := map[string]bool{}, make([]string, len(columns))
	for i, column := range columns {
		name := column
		for n := 1; taken[strings.ToLower(name)]; n++ {
			name = fmt.Sprintf("%s:%d", column, n)
		}
		taken[strings.ToLower(name)], quoted[i] = true, sqlite3.QuoteIdentifier(name)
	}
	if err := f.db.Exec(`CREATE TABLE result(` + strings.Join(quoted, ", ") + `)`); err != nil {
		return err
	}
	f.insert, _, err = f.db.Prepare(`INSERT INTO result VALUES (?` + strings.Repeat(", ?", len(columns)-1) + `)`)
	return err
}

func (f *fileSink) row(values []any) error {
	for i, value := range values {
		if err := bindValue(f.insert, i+1, value); err != nil {
			return err
		}
	}
	f.rows++
	return f.insert.Exec()
}

func bindValue(statement *sqlite3.Stmt, place int, value any) error {
	switch v := value.(type) {
	case int64:
		return statement.BindInt64(place, v)
	case float64:
		return statement.BindFloat(place, v)
	case string:
		return statement.BindText(place, v)
	case []byte:
		return statement.BindBlob(place, v)
	}
	return statement.BindNull(place)
}

func (*fileSink) flush() error { return nil }

func (f *fileSink) end(result bulkResult, failure error) error {
	defer os.Remove(f.file.Name())
	err := errors.Join(f.insert.Close(), f.db.Exec(`COMMIT`), f.db.Close(), f.file.Sync(), f.file.Close())
	if failure != nil {
		if f.rows == 0 {
			return failure
		}
		f.path += ".partial"
	}
	if err == nil {
		err = os.Rename(f.file.Name(), f.path)
	}
	if err == nil {
		err = atomicfile.SyncDir(filepath.Dir(f.path))
	}
	if err != nil {
		return cmp.Or(failure, err)
	}
	saved := struct {
		bulkResult
		File string `json:"file"`
		Rows int    `json:"savedRows"`
	}{result, f.path, f.rows}
	return cmp.Or(failure, say(f.session, saved, "%s: saved %d row%s as the table result of %s", result.Fleet, f.rows, textIf(f.rows != 1, "s"), f.path))
}
