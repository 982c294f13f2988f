package celldb

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// This file has what Sluice knows of vec1, SQLite's vector search. See journal/vector-search.md.

// vectorModule also begins the name of each of its functions.
const vectorModule = "vec1"

// vectorConfig sets a default for the whole connection, which other cells use next.
const vectorConfig, noVectorConfig = "vec1_config", `vec1_config would outlast the transaction: give a search its options, as in '{"k": 100, "nprobe": 0.1}'`

// trainsVectors picks out a call that leaves its connection with tens of megabytes, however little it has read.
func trainsVectors(action sqlite3.AuthorizerActionCode, function string) bool {
	return action == sqlite3.AUTH_FUNCTION && strings.EqualFold(function, "vec1_train")
}

const modelSuffix = "_model"

// writesModel picks out the statement by which a rebuild saves its model. A session compiles that anew, as it parses the schema.
func writesModel(action sqlite3.AuthorizerActionCode, table string) bool {
	return (action == sqlite3.AUTH_INSERT || action == sqlite3.AUTH_UPDATE) && strings.HasSuffix(table, modelSuffix)
}

var errUnsoundModel = errors.New(`a vector index with quantizer "bq" and distance "cos" would miss its neighbours: scale the vectors to length 1, and use distance "l2"`)

// isUnsound reads a model's head, of big-endian words. The second has its flags, and the sixth its distance.
// vec1 0.8 gives such an index other bits than it looks for.
func isUnsound(model []byte) bool {
	const bits, cosine = 0x08, 2
	return len(model) >= 24 && binary.BigEndian.Uint32(model[4:])&bits != 0 && binary.BigEndian.Uint32(model[20:]) == cosine
}

// checkModels fails a session that has given a table an unsound model, wherever that was trained. It needs mu.
func (s *Session) checkModels(c *conn) error {
	if !c.policy.wroteModel || c.vectors == nil {
		return nil
	}
	c.policy.restricted = false
	tables, err := c.vectorTables()
	for _, name := range tables {
		err = cmp.Or(err, c.runOnVirtual(`SELECT substr(val, 1, 24) FROM main.`+sqlite3.QuoteIdentifier(name+modelSuffix), func(row *sqlite3.Stmt) bool {
			if isUnsound(row.ColumnRawBlob(0)) {
				s.failure = errUnsoundModel
			}
			return true
		}))
	}
	return cmp.Or(s.failure, err)
}

// loadVectors gives the connection the module, which only apps that name it pay for.
func (c *conn) loadVectors() (err error) {
	if c.vectors == nil {
		c.vectors, err = registerVectors(c)
	}
	return err
}

// loadVectorsFor precedes the compiling of any SQL that is not Sluice's own.
func (c *conn) loadVectorsFor(text string) error {
	if c.vectors != nil || !mentions(text, vectorModule) {
		return nil
	}
	return c.loadVectors()
}

func (r schemaRow) namesVectors() bool { return mentions(r.sql, vectorModule) }

// hasVectorTable reports whether a cell must have its schema parsed for each session. Such a table keeps its model in memory,
// and goes only by how often it was rebuilt to tell whether that is the file's.
func hasVectorTable(rows []schemaRow) bool {
	return slices.ContainsFunc(rows, func(r schemaRow) bool { return r.isVirtual() && r.namesVectors() })
}

// vectorTables lists the cell's. SQLite takes the tables in which they keep their data for the app's own.
func (c *conn) vectorTables() (names []string, err error) {
	if c.vectors == nil {
		return nil, nil
	}
	err = c.run(`SELECT name FROM sqlite_schema AS v WHERE type = 'table' AND rootpage = 0 AND sql LIKE '%USING%vec1%'
		AND (SELECT count(*) FROM sqlite_schema WHERE type = 'table' AND name IN (v.name || '_base', v.name || '_model')) = 2`, func(row *sqlite3.Stmt) bool {
		names = append(names, row.ColumnText(0))
		return true
	})
	return names, err
}

// A vector table's rows are in the tables with vectorData, in a layout that depends on the order of the writes. Those with vectorSettings say how it is indexed.
var vectorData, vectorSettings = []string{"_base", "_idx", "_meta"}, []string{optionsSuffix, modelSuffix}

// readVectorsByRows replaces the tables that hold each vector table's rows with that table itself.
func (c *conn) readVectorsByRows(sets map[string]valueSet) error {
	tables, err := c.vectorTables()
	for _, name := range tables {
		for _, suffix := range vectorData {
			delete(sets, name+suffix)
		}
		for _, suffix := range vectorSettings {
			settings := sets[name+suffix]
			settings.isSettings = true
			sets[name+suffix] = settings
		}
		sets[name] = valueSet{from: `main.` + sqlite3.QuoteIdentifier(name), columns: map[string]string{rowID: "", "*": ""}}
	}
	return err
}

// showVectorsByRows does the same for Columns. It leaves out the model, since training is random.
func (c *conn) showVectorsByRows(all Columns) error {
	tables, err := c.vectorTables()
	for _, name := range tables {
		for _, suffix := range slices.Concat(vectorData, vectorSettings) {
			delete(all, name+suffix)
		}
		columns, listing := c.columnsOf(name)
		all[name], err = append([]string{"rowid"}, columns...), cmp.Or(err, listing)
	}
	return err
}

// flushVectors has vector tables write the entries of their indexes that they hold in memory.
func (c *conn) flushVectors() error {
	if c.vectors == nil || c.vectors.flush() == resultOK {
		return nil
	}
	return errTornVectors
}

// A list of an index begins with its flags, its number of entries and how many of those are deleted, as big-endian words. Their rowids follow.
const (
	listHeaderBytes = 12
	listOfWideIDs   = 0x01
)

var errBadList = fmt.Errorf("%w: a list of a vector index has no live row", sqlite3.CORRUPT)

// compactVectorList removes the deleted entries from one list of an index. vec1 only marks such an entry, and compacts a list when
// a deletion finds a fifth of it marked. So this overstates that count, and has one of the list's rows written again.
func (c *conn) compactVectorList(table string, after int64) (last int64, more bool, _ error) {
	lists := `main.` + sqlite3.QuoteIdentifier(table+"_idx")
	var list []byte
	err := c.runOnVirtual(fmt.Sprintf(`SELECT id, val FROM %s WHERE id > %d AND substr(val, 9, 4) != x'00000000' ORDER BY id LIMIT 1`, lists, after),
		func(row *sqlite3.Stmt) bool {
			last, list = row.ColumnInt64(0), row.ColumnBlob(1, nil)
			return false
		})
	if err != nil || list == nil {
		return after, false, err
	}
	row, found := liveRowOf(list)
	if !found {
		return last, false, errBadList
	}
	blob, err := c.raw.OpenBlob("main", table+"_idx", "val", last, true)
	if err != nil {
		return last, false, err
	}
	_, seeking := blob.Seek(8, 0)
	_, writing := blob.Write(binary.BigEndian.AppendUint32(nil, binary.BigEndian.Uint32(list[4:])-1))
	columns, listing := c.columnsOf(table)
	if err := errors.Join(seeking, writing, blob.Close(), listing); err != nil {
		return last, false, err
	}
	vector := sqlite3.QuoteIdentifier(columns[0])
	return last, true, c.raw.Exec(fmt.Sprintf(`UPDATE main.%s SET %s = %[2]s WHERE rowid = %d`, sqlite3.QuoteIdentifier(table), vector, row))
}

// liveRowOf returns the rowid of an entry that is not deleted.
func liveRowOf(list []byte) (rowid int64, found bool) {
	if len(list) < listHeaderBytes {
		return 0, false
	}
	wide, ids := binary.BigEndian.Uint32(list)&listOfWideIDs != 0, list[listHeaderBytes:]
	for range binary.BigEndian.Uint32(list[4:]) {
		switch {
		case wide && len(ids) >= 8:
			rowid, ids = int64(binary.BigEndian.Uint64(ids)), ids[8:]
			found = rowid != 0
		case !wide && len(ids) >= 4:
			rowid, ids = int64(binary.BigEndian.Uint32(ids)), ids[4:]
			found = rowid != math.MaxUint32
		default:
			return 0, false
		}
		if found {
			break
		}
	}
	return rowid, found
}
