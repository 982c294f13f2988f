// Package fencedb has what a cell records of a move to or from another fleet: its fence, and the commit in which it last arrived.
// Neither is in an export. A backup's file has only the fence of a cell that is Left or Arriving.
package fencedb

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/protocol/cellmove"
)

var (
	fence   = celldb.Tables{Name: celldb.FenceTable, Create: `CREATE TABLE ` + celldb.FenceTable + `(fence TEXT)`}
	arrival = celldb.Tables{Name: "_sluice_arrival", Create: `CREATE TABLE _sluice_arrival(previous_commit INTEGER)`}
	// anyCell has the tables that every cell has, through which those without a celldb.Feature are reached.
	anyCell = answerdb.Tables
)

// Records is a cell's, as one session has them.
type Records struct{ db *celldb.Session }

// Of runs no SQL.
func Of(db *celldb.Session) Records { return Records{db} }

// Fence returns the one that the cell had when the session began. It runs no SQL if there was none, and must precede SetFence.
func (r Records) Fence() (f cellmove.Fence, _ error) {
	if !r.db.BeganFenced() {
		return f, nil
	}
	var text []byte
	err := r.db.Read(anyCell, func(c celldb.SQL) error {
		return c.Run(`SELECT fence FROM `+fence.Name, func(row *sqlite3.Stmt) bool {
			text = row.ColumnBlob(0, nil)
			return false
		})
	})
	if err == nil {
		err = json.Unmarshal(text, &f)
	}
	if err != nil {
		return f, fmt.Errorf("the cell's fence cannot be read: %w", err)
	}
	return f, nil
}

// SetFence replaces the cell's. The zero one lifts it.
func (r Records) SetFence(f cellmove.Fence) error {
	if f.Phase == "" {
		if !r.db.BeganFenced() {
			return nil
		}
		return r.db.Write(anyCell, func(c celldb.SQL) error { return c.Run(`DROP TABLE IF EXISTS `+fence.Name, nil) })
	}
	text, _ := json.Marshal(f) // It cannot fail for this type.
	return r.put(fence, string(text))
}

// put leaves a table with one row.
func (r Records) put(t celldb.Tables, value any) error {
	return r.db.Write(anyCell, func(c celldb.SQL) error {
		return errors.Join(c.Require(t), c.Run(`DELETE FROM `+t.Name, nil), c.Run(`INSERT INTO `+t.Name+` VALUES (?)`, nil, value))
	})
}

// NoteArrival says that the cell serves in this fleet from the commit after this one.
func (r Records) NoteArrival(previous uint64) error { return r.put(arrival, int64(previous)) }

// Arrival returns what NoteArrival was given, or nil.
func (r Records) Arrival() (previous *uint64, _ error) {
	err := r.db.Read(anyCell, func(c celldb.SQL) error {
		return c.IfTable(arrival.Name, func() error {
			return c.Run(`SELECT previous_commit FROM `+arrival.Name, func(row *sqlite3.Stmt) bool {
				previous = new(uint64(row.ColumnInt64(0)))
				return false
			})
		})
	})
	return previous, err
}
