package celldb

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// appTable is one of the app's.
type appTable struct {
	name string
	// columns leaves out those that are generated. A virtual table has none here: what it holds is in its shadow tables.
	columns []column
}

type column struct {
	name string
	// fallback is the SQL of its default value.
	fallback string
}

// isAppTable is the condition on a row t of sqlite_schema.
const isAppTable = `t.type = 'table' AND t.name NOT GLOB 'sqlite_*' AND t.name NOT GLOB '` + reservedPrefix + `*'`

// appTables returns the app's tables by their names in lower case.
func (c *conn) appTables() (map[string]appTable, error) {
	tables := map[string]appTable{}
	err := c.run(`SELECT t.name, c.name, coalesce(c.dflt_value, 'NULL')
		FROM sqlite_schema t LEFT JOIN pragma_table_info(iif(t.rootpage > 0, t.name, ''), 'main') c
		WHERE `+isAppTable, func(row *sqlite3.Stmt) bool {
		name := row.ColumnText(0)
		t := appTable{name, tables[strings.ToLower(name)].columns}
		if row.ColumnType(1) != sqlite3.NULL {
			t.columns = append(t.columns, column{row.ColumnText(1), row.ColumnText(2)})
		}
		tables[strings.ToLower(name)] = t
		return true
	})
	return tables, err
}

// Compare returns the Impact and MovedMail of the commits between two states of a cell, the later of which it had at
// the given time. It is for commits that did not say so themselves. It cannot tell the app's code from a
// migration, so rows in a new table and values in a new column count as changes. Only what the given
// migrations put in a new cell does not. It may read all of both files.
func (p *Pool) Compare(ctx context.Context, before, after *io.SectionReader, until time.Time, migrations []string) (did cellops.Origin, _ error) {
	pair, err := p.openPair(ctx, before, after)
	if err != nil {
		return did, err
	}
	defer pair.close()
	return pair.compare(until, migrations)
}

// statePair is two states of one cell.
type statePair struct {
	older, newer *Session
	// existed and exists say whether the app would have found the cell in each.
	existed, exists bool
	// mayFill says that what newer has in tables and columns of its own is no change.
	mayFill bool
}

func (p *Pool) openPair(ctx context.Context, before, after *io.SectionReader) (statePair, error) {
	older, err := p.Open(ctx, before, before.Size())
	if err != nil {
		return statePair{}, err
	}
	newer, err := p.Open(ctx, after, after.Size())
	if err != nil {
		older.Close()
		return statePair{}, err
	}
	isCell := func(file *io.SectionReader) bool { return file.Size() > 0 && !IsRemnant(file.Size()) }
	return statePair{older: older, newer: newer, existed: isCell(before), exists: isCell(after)}, nil
}

func (p statePair) close() {
	p.newer.Close()
	p.older.Close()
}

func (p statePair) compare(until time.Time, migrations []string) (did cellops.Origin, _ error) {
	older, newer := p.older, p.newer
	if !p.existed {
		if err := older.Migrate(migrations[:min(len(migrations), newer.Migrations())]); err != nil {
			return did, err
		}
	}
	had, err := older.schedule()
	if err != nil {
		return did, err
	}
	has, err := newer.schedule()
	if err != nil {
		return did, err
	}
	did.MovedMail = !maps.Equal(had.letters, has.letters) || !maps.Equal(had.senders, has.senders)
	same := has.follows(had, until)
	if same {
		same, err = p.sameTables()
	}
	if same {
		same, err = keepsCounters(older, newer)
	}
	switch {
	case !same:
		did.Impact = cellops.DataChanged
	case older.Migrations() != newer.Migrations():
		did.Impact = cellops.SchemaAdded
	}
	return did, err
}

func keepsCounters(older, newer *Session) (bool, error) {
	had, err := older.counters()
	if err != nil {
		return false, err
	}
	has, err := newer.counters()
	return err == nil && !has.fellSince(had), err
}

// sameTables reports whether newer has every row of older, and no more in its tables. Unless
// mayFill is set, new tables must be empty, and new columns must have their defaults.
func (p statePair) sameTables() (bool, error) {
	older, newer := p.older, p.newer
	had, err := older.tables()
	if err != nil {
		return false, err
	}
	has, err := newer.tables()
	if err != nil {
		return false, err
	}
	for name := range had {
		if _, kept := has[name]; !kept {
			return false, nil
		}
	}
	for _, name := range slices.Sorted(maps.Keys(has)) {
		was, existed := had[name]
		var same bool
		if existed {
			same, err = p.sameTable(was, has[name])
		} else if same = p.mayFill || isShadow(name, has); !same { // A new virtual table has rows of its own there, and is asked itself.
			same, err = newer.lacksRows(has[name].name, "1")
		}
		if !same || err != nil {
			return false, err
		}
	}
	return true, nil
}

func isShadow(name string, tables map[string]appTable) bool {
	end := strings.LastIndexByte(name, '_')
	owner, found := tables[name[:max(end, 0)]]
	return found && owner.columns == nil && tables[name].columns != nil
}

func (p statePair) sameTable(was, is appTable) (bool, error) {
	older, newer := p.older, p.newer
	kept := len(was.columns)
	if len(is.columns) < kept || !slices.EqualFunc(was.columns, is.columns[:kept], func(a, b column) bool { return a.name == b.name }) {
		return false, nil
	}
	if kept == 0 {
		return is.columns == nil, nil
	}
	for _, added := range is.columns[kept:] {
		if p.mayFill {
			break
		}
		if unset, err := newer.lacksRows(is.name, sqlite3.QuoteIdentifier(added.name)+" IS NOT ("+added.fallback+") COLLATE BINARY"); !unset || err != nil {
			return false, err
		}
	}
	first, err := older.digest(was)
	if err != nil {
		return false, err
	}
	second, err := newer.digest(was)
	return bytes.Equal(first, second), err
}

func (s *Session) tables() (tables map[string]appTable, err error) {
	err = s.use(func(c *conn) error {
		tables, err = c.appTables()
		return err
	})
	return tables, err
}

// lacksRows reports whether no row of a table meets a condition.
func (s *Session) lacksRows(table, condition string) (bool, error) {
	lacks := true
	err := s.scan(fmt.Sprintf(`SELECT 1 FROM %s WHERE %s LIMIT 1`, sqlite3.QuoteIdentifier(table), condition), func(*sqlite3.Stmt) { lacks = false })
	return lacks, err
}

// digest sums up the rows of a table in t's columns, in the table's own order. Rowids are left out unless they are columns.
func (s *Session) digest(t appTable) ([]byte, error) {
	names := make([]string, len(t.columns))
	for i, c := range t.columns {
		names[i] = sqlite3.QuoteIdentifier(c.name)
	}
	sum, head := sha256.New(), []byte(nil)
	err := s.scan(fmt.Sprintf(`SELECT %s FROM %s NOT INDEXED`, strings.Join(names, ", "), sqlite3.QuoteIdentifier(t.name)), func(row *sqlite3.Stmt) {
		for i := range names {
			kind := row.ColumnType(i)
			head = append(head[:0], byte(kind))
			if kind == sqlite3.FLOAT { // As text it may be rounded.
				sum.Write(binary.BigEndian.AppendUint64(head, math.Float64bits(row.ColumnFloat(i))))
				continue
			}
			value := row.ColumnRawBlob(i)
			sum.Write(binary.AppendUvarint(head, uint64(len(value))))
			sum.Write(value)
		}
	})
	return sum.Sum(nil), err
}

// scan runs a query that has names from a cell's schema in it, and so is not kept compiled.
func (s *Session) scan(query string, each func(*sqlite3.Stmt)) error {
	return s.asOperator(s.ctx, query, func(statement *sqlite3.Stmt) error {
		for statement.Step() {
			each(statement)
		}
		return statement.Err()
	})
}
