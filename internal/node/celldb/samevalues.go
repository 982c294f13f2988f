package celldb

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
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

// SameValues reports whether a later state of a cell has the values of an earlier one, wherever their bytes lie: the same schema, the same rows,
// and the same words in each full-text index. It passes over statistics, and upkeep. Neither session may be committed.
func SameValues(earlier, later *Session, may cellops.Additions, upkeep Upkeep) (same bool, _ error) {
	err := earlier.use(func(before *conn) error {
		return later.use(func(after *conn) (err error) {
			same, err = sameValues(before, after, may, upkeep)
			return err
		})
	})
	return same && err == nil, err
}

func sameValues(before, after *conn, may cellops.Additions, upkeep Upkeep) (bool, error) {
	had, hadErr := before.valueSets(upkeep)
	has, hasErr := after.valueSets(upkeep)
	if err := cmp.Or(hadErr, hasErr); err != nil {
		return false, err
	}
	if may == cellops.NoAdditions {
		const schema = `SELECT type, name, sql FROM sqlite_schema WHERE tbl_name NOT GLOB '` + reservedPrefix + `*' AND name NOT GLOB 'sqlite_stat*' ORDER BY name`
		if same, err := sameRows(before, after, schema); !same {
			return false, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(had)) {
		if !has[name].hasColumnsOf(had[name]) {
			return false, nil
		}
		if same, err := sameRows(before, after, had[name].query()); !same {
			return false, err
		}
	}
	for name, set := range has {
		if may == cellops.FilledAdditions && !isReserved(name) {
			continue
		}
		if filled, err := after.hasFilled(set, had[name]); filled || err != nil {
			return false, err
		}
	}
	return true, nil
}

// valueSet says how to read the values of one table or index in an order that does not depend on its bytes.
type valueSet struct {
	from, order string
	// columns has the default of each, by its quoted name.
	columns map[string]string
	// isSettings says that the set has rows from the start.
	isSettings bool
}

func (v valueSet) query() string {
	return `SELECT ` + strings.Join(slices.Sorted(maps.Keys(v.columns)), ", ") + ` FROM ` + v.from + ` ` + v.order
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
	err := c.run(`SELECT t.name, t.wr, c.name, coalesce(c.dflt_value, 'NULL') FROM pragma_table_list AS t, pragma_table_xinfo(t.name, 'main') AS c
		WHERE t.schema = 'main' AND t.type IN ('table', 'shadow') AND t.name != 'sqlite_schema' AND t.name NOT GLOB 'sqlite_stat*'`, func(row *sqlite3.Stmt) bool {
		name := row.ColumnText(0)
		if _, seen := sets[name]; !seen {
			sets[name] = valueSet{from: `main.` + sqlite3.QuoteIdentifier(name) + ` NOT INDEXED`, columns: map[string]string{}}
		}
		if !row.ColumnBool(1) {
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
	return sets, cmp.Or(err, c.readIndexesByWords(sets), c.readTreesByEntries(sets))
}

const rowID = `_rowid_`

// readIndexesByWords replaces the segments of each full-text index, whose layout depends on the order of its writes.
func (c *conn) readIndexesByWords(sets map[string]valueSet) error {
	indexes, err := c.virtualTablesWith("_idx", "_data")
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
	trees, err := c.virtualTablesWith("_node", "_parent")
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
	found := false
	if len(conditions) == 0 {
		return false, nil
	}
	err := c.runOnce(`SELECT 1 FROM `+set.from+` WHERE `+strings.Join(conditions, " OR ")+` LIMIT 1`, func(*sqlite3.Stmt) { found = true })
	return found, err
}

func sameRows(one, other *conn, query string) (bool, error) {
	first, firstErr := one.digestOfRows(query)
	second, secondErr := other.digestOfRows(query)
	err := cmp.Or(firstErr, secondErr)
	return first == second && err == nil, err
}

func (c *conn) digestOfRows(query string) (string, error) {
	sum := sha256.New()
	var head []byte
	err := c.runOnce(query, func(row *sqlite3.Stmt) {
		for i := range row.ColumnCount() {
			var number uint64
			var data []byte
			kind := row.ColumnType(i)
			switch kind {
			case sqlite3.INTEGER:
				number = uint64(row.ColumnInt64(i))
			case sqlite3.FLOAT:
				number = math.Float64bits(row.ColumnFloat(i))
			default:
				data = row.ColumnRawBlob(i)
				number = uint64(len(data))
			}
			head = binary.LittleEndian.AppendUint64(append(head[:0], byte(kind)), number)
			sum.Write(head)
			sum.Write(data)
		}
	})
	return string(sum.Sum(nil)), err
}

// runOnce is run for a query that names the app's tables, and so is not kept.
func (c *conn) runOnce(query string, each func(*sqlite3.Stmt)) error {
	rows, _, err := c.raw.Prepare(query)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Step() {
		each(rows)
		if err := rows.Err(); err != nil { // A value did not fit in memory.
			return err
		}
	}
	return rows.Err()
}
