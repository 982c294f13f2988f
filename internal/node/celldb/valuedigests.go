package celldb

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/ncruces/go-sqlite3"
)

// rowsDigest stands for some rows in any order. It is the sum of the first half of each row's SHA-256.
type rowsDigest [2]uint64

// digestOfRows does not keep its query, which names the app's tables.
func (c *conn) digestOfRows(query string) (sum rowsDigest, _ error) {
	rows, _, err := c.raw.Prepare(query)
	if err != nil {
		return sum, err
	}
	defer rows.Close()
	var head []byte
	for hash := sha256.New(); rows.Step(); hash.Reset() {
		for i := range rows.ColumnCount() {
			var number uint64
			var content []byte
			kind := rows.ColumnType(i)
			switch kind {
			case sqlite3.INTEGER:
				number = uint64(rows.ColumnInt64(i))
			case sqlite3.FLOAT:
				number = math.Float64bits(rows.ColumnFloat(i))
			default:
				content = rows.ColumnRawBlob(i)
				number = uint64(len(content))
			}
			head = binary.BigEndian.AppendUint64(append(head[:0], byte(kind)), number)
			hash.Write(head)
			hash.Write(content)
		}
		if err := rows.Err(); err != nil { // A value did not fit in memory.
			return sum, err
		}
		head = hash.Sum(head[:0])
		sum[0] += binary.BigEndian.Uint64(head)
		sum[1] += binary.BigEndian.Uint64(head[8:])
	}
	return sum, rows.Err()
}

// Column names a column of a table, or of a full-text index, as CompareValues reads it.
type Column struct{ table, quoted string }

// ColumnDigests has a digest of the values in each column of a cell.
type ColumnDigests map[Column]rowsDigest

// DigestColumns reads all that CompareValues would. The session may not be committed.
func (s *Session) DigestColumns(upkeep Upkeep) (ColumnDigests, error) {
	digests := ColumnDigests{}
	return digests, s.use(func(c *conn) error {
		sets, err := c.valueSets(upkeep)
		for name, set := range sets {
			for column := range set.columns {
				if err == nil {
					digests[Column{name, column}], err = c.digestOfRows(`SELECT ` + column + ` FROM ` + set.from)
				}
			}
		}
		return err
	})
}

// Unlike returns the columns whose values are not the same in another cell.
func (d ColumnDigests) Unlike(other ColumnDigests) (columns []Column) {
	for column, digest := range d {
		if other[column] != digest {
			columns = append(columns, column)
		}
	}
	return columns
}
