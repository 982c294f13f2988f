package celldb

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// Upkeep names those of Sluice's own tables, and of their rows, that are no part of the app's data.
type Upkeep struct {
	Tables []string
	// Rows has the condition that picks them, by table.
	Rows map[string]string
}

// CompareValues says whether a later state of a cell has the values of an earlier one, wherever their bytes lie: the same schema, the same rows,
// and the same words in each full-text index. It passes over statistics, upkeep and some columns. Neither session may be committed.
func CompareValues(earlier, later *Session, may cellops.Additions, upkeep Upkeep, except []Column) (difference cellops.Difference, _ error) {
	err := earlier.use(func(before *conn) error {
		return later.use(func(after *conn) (err error) {
			difference, err = compareValues(before, after, may, upkeep, except)
			return err
		})
	})
	if err != nil {
		return cellops.Different, err
	}
	return difference, nil
}

func compareValues(before, after *conn, may cellops.Additions, upkeep Upkeep, except []Column) (cellops.Difference, error) {
	had, hadErr := before.valueSets(upkeep)
	has, hasErr := after.valueSets(upkeep)
	if err := cmp.Or(hadErr, hasErr); err != nil {
		return cellops.Different, err
	}
	for _, column := range except {
		delete(had[column.table].columns, column.quoted)
		delete(has[column.table].columns, column.quoted)
	}
	if may == cellops.NoAdditions {
		const schema = `SELECT type, name, sql FROM sqlite_schema WHERE tbl_name NOT GLOB '` + reservedPrefix + `*' AND name NOT GLOB 'sqlite_stat*' ORDER BY name`
		if same, err := sameRows(before, after, schema); !same {
			return cellops.Different, err
		}
	}
	difference, err := compareCounters(before, after, may)
	for _, name := range slices.Sorted(maps.Keys(had)) {
		if difference == cellops.Different {
			return difference, err
		}
		var ofSet cellops.Difference
		ofSet, err = compareSets(before, after, had[name], has[name])
		difference = max(difference, ofSet)
	}
	for name, set := range has {
		if difference == cellops.Different || may == cellops.FilledAdditions && !isReserved(name) {
			continue
		}
		if filled, err := after.hasFilled(set, had[name]); filled || err != nil {
			return cellops.Different, err
		}
	}
	return difference, err
}

// compareSets is Unsure of the same rows under other hidden rowids, or in another order.
func compareSets(before, after *conn, had, has valueSet) (cellops.Difference, error) {
	if has.columns == nil || !has.hasColumnsOf(had) {
		return cellops.Different, nil
	}
	if len(had.columns) == 0 {
		return cellops.Same, nil
	}
	if had.hidesRowID == has.hidesRowID {
		if same, err := sameRows(before, after, had.query(had.hidesRowID)); same {
			return cellops.Same, nil
		} else if err != nil || !had.hidesRowID {
			return cellops.Different, err
		}
	}
	was, wasErr := before.digestOfRows(had.query(false))
	is, isErr := after.digestOfRows(had.query(false))
	if err := cmp.Or(wasErr, isErr); err != nil || was != is {
		return cellops.Different, err
	}
	return cellops.Unsure, nil
}

// valueSet says how to read the values of one table or index in an order that does not depend on its bytes.
type valueSet struct {
	from, order string
	// columns has the default of each, by its quoted name.
	columns map[string]string
	// isSettings says that the set has rows from the start.
	isSettings bool
	// isShadow says that a virtual table keeps it.
	isShadow bool
	// hidesRowID says that it has a rowid which is none of its columns.
	hidesRowID bool
}

func (v valueSet) query(withRowID bool) string {
	columns := slices.Sorted(maps.Keys(v.columns))
	if withRowID {
		columns = append(columns, rowID)
	}
	return `SELECT ` + strings.Join(columns, ", ") + ` FROM ` + v.from + ` ` + v.order
}

func (v valueSet) hasColumnsOf(other valueSet) bool {
	for column := range other.columns {
		if _, has := v.columns[column]; !has {
			return false
		}
	}
	return true
}

// valueSets returns all that the cell has, by the names of their tables.
func (c *conn) valueSets(upkeep Upkeep) (map[string]valueSet, error) {
	sets := map[string]valueSet{}
	err := c.run(`SELECT t.name, t.wr, c.name, coalesce(c.dflt_value, 'NULL'), t.type = 'shadow', `+hasHiddenRowID+`
		FROM pragma_table_list AS t, pragma_table_xinfo(t.name, 'main') AS c
		WHERE t.schema = 'main' AND t.type IN ('table', 'shadow') AND t.name NOT IN ('sqlite_schema', 'sqlite_sequence') AND t.name NOT GLOB 'sqlite_stat*'`, func(row *sqlite3.Stmt) bool {
		name := row.ColumnText(0)
		if _, seen := sets[name]; !seen {
			sets[name] = valueSet{from: `main.` + sqlite3.QuoteIdentifier(name) + ` NOT INDEXED`, columns: map[string]string{}, isShadow: row.ColumnBool(4), hidesRowID: row.ColumnBool(5)}
		}
		if !row.ColumnBool(1) && sets[name].isShadow {
			sets[name].columns[rowID] = ""
		}
		sets[name].columns[sqlite3.QuoteIdentifier(row.ColumnText(2))] = row.ColumnText(3)
		return true
	})
	for _, name := range upkeep.Tables {
		delete(sets, name)
	}
	for name, condition := range upkeep.Rows {
		if set, found := sets[name]; found {
			sets[name] = valueSet{from: `(SELECT * FROM ` + set.from + ` WHERE NOT (` + condition + `))`, order: `ORDER BY 1`, columns: map[string]string{"*": ""}}
		}
	}
	return sets, cmp.Or(err, c.showIndexedRowIDs(sets), c.readIndexesByWords(sets), c.readTreesByEntries(sets), c.readVectorsByRows(sets))
}

const rowID = `_rowid_`

// keepersOf returns the virtual tables that keep two tables with these suffixes. The app may have such names too.
func (c *conn) keepersOf(sets map[string]valueSet, one, other string) ([]string, error) {
	names, err := c.virtualTablesWith(one, other)
	return slices.DeleteFunc(names, func(name string) bool { return !sets[name+one].isShadow || !sets[name+other].isShadow }), err
}

// readIndexesByWords replaces the segments of each full-text index, whose layout depends on the order of its writes.
func (c *conn) readIndexesByWords(sets map[string]valueSet) error {
	indexes, err := c.keepersOf(sets, "_idx", "_data")
	for _, name := range indexes {
		words := `temp.` + sqlite3.QuoteIdentifier(name+" words")
		c.policy.tainted = true
		err = cmp.Or(err, c.raw.Exec(fmt.Sprintf(`CREATE VIRTUAL TABLE %s USING fts5vocab(main, %s, instance)`, words, sqlite3.Quote(name))))
		delete(sets, name+"_idx")
		delete(sets, name+"_data")
		delete(sets[name+"_docsize"].columns, `"origin"`) // It numbers the write that added the document.
		sets[name] = valueSet{from: words, columns: map[string]string{"term": "", "doc": "", "col": "", "offset": ""}}
		settings := sets[name+optionsSuffix]
		settings.isSettings = true
		sets[name+optionsSuffix] = settings
	}
	return err
}

// readTreesByEntries replaces the nodes of each R*Tree likewise.
func (c *conn) readTreesByEntries(sets map[string]valueSet) error {
	trees, err := c.keepersOf(sets, "_node", "_parent")
	for _, name := range trees {
		for _, suffix := range []string{"_node", "_parent", "_rowid"} {
			delete(sets, name+suffix)
		}
		sets[name] = valueSet{from: `main.` + sqlite3.QuoteIdentifier(name), order: `ORDER BY ` + rowID, columns: map[string]string{rowID: "", "*": ""}}
	}
	return err
}

// hasFilled reports whether a set has a row although it is new, or else a value other than the default in a column that is new.
func (c *conn) hasFilled(set, earlier valueSet) (bool, error) {
	var conditions []string
	if earlier.columns == nil && !set.isSettings {
		conditions = []string{"1"}
	}
	for column, byDefault := range set.columns {
		if _, had := earlier.columns[column]; !had && earlier.columns != nil {
			conditions = append(conditions, fmt.Sprintf(`%s COLLATE BINARY IS NOT (%s)`, column, byDefault))
		}
	}
	if len(conditions) == 0 {
		return false, nil
	}
	rows, _, err := c.raw.Prepare(`SELECT 1 FROM ` + set.from + ` WHERE ` + strings.Join(conditions, " OR "))
	if err != nil {
		return false, err
	}
	defer rows.Close()
	found := rows.Step()
	return found, rows.Err()
}

// sameRows reads no further than the first row that differs. The query names the app's tables, and so is not kept.
func sameRows(one, other *conn, query string) (bool, error) {
	var rows [2]*sqlite3.Stmt
	for i, c := range []*conn{one, other} {
		var err error
		if rows[i], _, err = c.raw.Prepare(query); err != nil {
			return false, err
		}
		defer rows[i].Close()
	}
	for {
		first, second := rows[0].Step(), rows[1].Step()
		same := first == second && (!first || sameRow(rows[0], rows[1]))
		// There is also an error if a value did not fit in memory.
		if err := cmp.Or(rows[0].Err(), rows[1].Err()); err != nil || !same || !first {
			return same && err == nil, err
		}
	}
}

func sameRow(one, other *sqlite3.Stmt) bool {
	same := one.ColumnCount() == other.ColumnCount()
	for i := 0; same && i < one.ColumnCount(); i++ {
		switch kind := one.ColumnType(i); {
		case kind != other.ColumnType(i):
			same = false
		case kind == sqlite3.INTEGER:
			same = one.ColumnInt64(i) == other.ColumnInt64(i)
		case kind == sqlite3.FLOAT:
			same = math.Float64bits(one.ColumnFloat(i)) == math.Float64bits(other.ColumnFloat(i))
		default:
			same = bytes.Equal(one.ColumnRawBlob(i), other.ColumnRawBlob(i))
		}
	}
	return same
}
