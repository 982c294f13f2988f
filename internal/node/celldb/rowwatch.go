package celldb

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// rowWatch tells whether some statements have only given rows the values that they had. Pages cannot, since an index moves bytes for such a row too.
// It listens only up to the first row that differs. Whatever it cannot see counts as a difference.
type rowWatch struct {
	// active is cleared by a difference. rewrote says that a row has got the values that it had.
	active, rewrote bool
	// documents adds up the hashes of those that triggers have put in full-text indexes, less those that they have taken out.
	documents uint64
	// deaf is set while a statement is judged by the count of changed rows, which was rowsBefore.
	deaf       bool
	rowsBefore int64
}

// maxComparedValue bounds the copies that a comparison has SQLite make.
const maxComparedValue = 1 << 20

var documentSeed = maphash.MakeSeed()

func (c *conn) watchRows() {
	c.rows = rowWatch{active: true}
	c.raw.PreUpdateHook(c.hearRow)
}

func (c *conn) unwatchRows() {
	if c.rows.active {
		c.rows = rowWatch{}
		c.raw.PreUpdateHook(nil)
	}
}

// onlyRewroteRows is false beside an index that is new, or keeps no row for each document, since that may hold back a write unheard.
func (c *conn) onlyRewroteRows() bool {
	c.resumeRows()
	return c.rows == rowWatch{active: true, rewrote: true} && !c.policy.madeVirtualTable && c.layout != nil && !c.layout.unsized
}

// isJudgedByCount takes the authorizer's arguments. SQLite tells no listener of a write to a virtual table, and empties a table row by row if there is one.
func (p *policy) isJudgedByCount(action sqlite3.AuthorizerActionCode, table, trigger string) bool {
	if action != sqlite3.AUTH_INSERT && action != sqlite3.AUTH_UPDATE && action != sqlite3.AUTH_DELETE {
		return false
	}
	if p.isIndex(table) {
		return trigger == ""
	}
	return action == sqlite3.AUTH_DELETE && p.partOfIndex(table) == "" && !isStatistics(table)
}

func (p *policy) isIndex(table string) bool {
	return len(p.optionTables) > 0 && slices.Contains(p.optionTables, table+optionsSuffix)
}

// partOfIndex returns the suffix of a table in which a full-text index keeps its words or documents, or nothing.
func (p *policy) partOfIndex(table string) string {
	for _, suffix := range []string{"_data", "_idx", "_content", "_docsize"} {
		if index, found := strings.CutSuffix(table, suffix); found && p.isIndex(index) {
			return suffix
		}
	}
	return ""
}

// isStatistics reports whether a table is one that ANALYZE keeps. Those hold none of the app's data.
func isStatistics(table string) bool { return strings.HasPrefix(table, "sqlite_stat") }

// countRows has the watch take any row for a difference, until resumeRows.
func (c *conn) countRows() {
	if c.rows.active && !c.rows.deaf {
		c.rows.deaf, c.rows.rowsBefore = true, c.raw.TotalChanges()
		c.raw.PreUpdateHook(nil)
	}
}

// resumeRows does nothing while a statement is under way, since SQLite counts its rows as it ends.
func (c *conn) resumeRows() {
	switch {
	case !c.rows.deaf:
	case c.raw.TotalChanges() != c.rows.rowsBefore:
		c.unwatchRows()
	case !c.isMidStatement():
		c.rows.deaf, c.rows.rowsBefore = false, 0
		c.raw.PreUpdateHook(c.hearRow)
	}
}

func (c *conn) hearRow(row sqlite3.PreUpdateData) {
	switch part := c.policy.partOfIndex(row.Table); {
	case row.Schema != "main", isReserved(row.Table), isStatistics(row.Table), part == "_data", part == "_idx":
	case part != "":
		if !c.rows.addDocument(row) {
			c.unwatchRows()
		}
	case keepsValues(row):
		c.rows.rewrote = true
	default:
		c.unwatchRows()
	}
}

func keepsValues(row sqlite3.PreUpdateData) bool {
	if row.Op != sqlite3.AUTH_UPDATE || row.OldRowID != row.NewRowID {
		return false
	}
	for column := range row.Count() {
		if old := encodeValue(row.Old(column)); old == nil || !bytes.Equal(old, encodeValue(row.New(column))) {
			return false
		}
	}
	return true
}

// addDocument reports whether it could read the row.
func (w *rowWatch) addDocument(row sqlite3.PreUpdateData) bool {
	read := true
	hashOf := func(id int64, valueOf func(int) (sqlite3.Value, error)) uint64 {
		var h maphash.Hash
		h.SetSeed(documentSeed)
		maphash.WriteComparable(&h, row.Table)
		maphash.WriteComparable(&h, id)
		for column := range row.Count() {
			value := encodeValue(valueOf(column))
			read = read && value != nil
			maphash.WriteComparable(&h, string(value))
		}
		return h.Sum64()
	}
	if row.Op != sqlite3.AUTH_INSERT {
		w.documents -= hashOf(row.OldRowID, row.Old)
	}
	if row.Op != sqlite3.AUTH_DELETE {
		w.documents += hashOf(row.NewRowID, row.New)
	}
	return read
}

// encodeValue returns a value's type and bytes, or nil if it cannot be had or is too long.
func encodeValue(v sqlite3.Value, err error) []byte {
	if err != nil {
		return nil
	}
	kind := v.Type()
	encoded := []byte{byte(kind)}
	switch kind {
	case sqlite3.INTEGER:
		return binary.BigEndian.AppendUint64(encoded, uint64(v.Int64()))
	case sqlite3.FLOAT:
		return binary.BigEndian.AppendUint64(encoded, math.Float64bits(v.Float()))
	default:
		if raw := v.RawBlob(); len(raw) <= maxComparedValue {
			return append(encoded, raw...)
		}
		return nil
	}
}
