package celldb

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/engine/patch"
)

// clearRtreeNodes zeroes what follows the last entry in some nodes of an R*Tree or a Geopoly table, where SQLite leaves the coordinates of deleted rows.
// It begins after a node, and returns the last that it has seen, and whether any may be left. It needs allowShadowWrites.
func (c *conn) clearRtreeNodes(name string, after int64) (last int64, more bool, _ error) {
	// A node has its depth and its number of entries, in two bytes each. An entry has an id, and four bytes for each coordinate.
	const headBytes, idBytes, coordinateBytes, nodesAtOnce = 4, 8, 4, 256
	coordinates, known, err := c.coordinatesOf(name)
	if err != nil || !known {
		return 0, false, err
	}
	nodes, cleared := sqlite3.QuoteIdentifier(name+"_node"), map[int64][]byte{}
	err = c.run(`SELECT nodeno, data FROM `+nodes+` WHERE nodeno > ? ORDER BY nodeno`, func(row *sqlite3.Stmt) bool {
		node := row.ColumnRawBlob(1)
		last = row.ColumnInt64(0)
		if len(node) >= headBytes {
			used := headBytes + int64(binary.BigEndian.Uint16(node[2:]))*(idBytes+coordinateBytes*coordinates)
			if used < int64(len(node)) && !patch.IsZero(node[used:]) {
				cleared[last] = slices.Concat(node[:used], make([]byte, int64(len(node))-used))
			}
		}
		return len(cleared) < nodesAtOnce
	}, after)
	for _, number := range slices.Sorted(maps.Keys(cleared)) {
		err = errors.Join(err, c.run(`UPDATE `+nodes+` SET data = ? WHERE nodeno = ?`, nil, cleared[number], number))
	}
	return last, len(cleared) == nodesAtOnce, err
}

// coordinatesOf returns how many an entry of a tree has, if its columns show that.
func (c *conn) coordinatesOf(name string) (count int64, known bool, _ error) {
	// The table of rowids has two columns, and the auxiliary ones. An R*Tree has its id and its coordinates beside those.
	// A Geopoly table has nothing beside them, since its shape is one, and its entries are boxes in a plane.
	beside, err := c.number(`SELECT (SELECT count(*) FROM pragma_table_xinfo(?1)) - (SELECT count(*) - 2 FROM pragma_table_xinfo(?1 || '_rowid'))`, name)
	switch beside {
	case 0:
		return 4, true, err
	case 3, 5, 7, 9, 11:
		return beside - 1, true, err
	}
	return 0, false, err
}
