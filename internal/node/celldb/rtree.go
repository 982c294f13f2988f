package celldb

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/engine/patch"
)

// clearRtreeNodes zeroes what follows the last entry in some nodes of an R*Tree, where SQLite leaves the coordinates of deleted rows.
// It begins after a node, and returns the last that it has seen, and whether any may be left. It needs allowShadowWrites.
func (c *conn) clearRtreeNodes(name string, after int64) (last int64, more bool, _ error) {
	// A node has its depth and its number of entries, in two bytes each. An entry has an id, and four bytes for each coordinate.
	const headBytes, idBytes, coordinateBytes, nodesAtOnce = 4, 8, 4, 256
	// Beside the coordinates, the table has its id and any auxiliary columns. The table of rowids has those, and two more.
	coordinates, err := c.number(`SELECT (SELECT count(*) FROM pragma_table_info(?1)) - (SELECT count(*) FROM pragma_table_info(?1 || '_rowid')) + 1`, name)
	if err != nil {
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
