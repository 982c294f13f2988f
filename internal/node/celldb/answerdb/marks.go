package answerdb

import (
	"errors"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// MarksTable has the marks of the letters and the file that the cell has had from commands for the whole fleet.
//
// Unlike answers, marks do not expire. They go back in a restore with the writes that they stand for. An imported
// file inherits the beginnings of them. So the cell still knows the files that it has had, while a letter, whose effect is gone, comes again.
const MarksTable = "_sluice_marks"

// MaxMarks is how many a cell keeps. The oldest gives way.
const MaxMarks = 256

// An inherited mark is told by its length.
const inheritedBytes = len(cellops.Mark{}) - 1

var marks = celldb.Tables{Name: MarksTable, Create: `CREATE TABLE _sluice_marks(mark BLOB)`}

// HasMark reports whether the cell has one.
func (tb Table) HasMark(mark cellops.Mark) (bool, error) { return tb.hasEither(mark[:], mark[:]) }

// HasHadFile is HasMark that also counts what the cell had before its last import.
func (tb Table) HasHadFile(mark cellops.Mark) (bool, error) {
	return tb.hasEither(mark[:], mark[:inheritedBytes])
}

// MarksToInherit returns what an imported file gets of the cell's marks, the oldest first.
func (tb Table) MarksToInherit() (all [][]byte, err error) {
	err = tb.db.Read(Tables, func(c celldb.SQL) error {
		return c.IfTable(MarksTable, func() error {
			return c.Run(`SELECT substr(mark, 1, ?) FROM _sluice_marks ORDER BY rowid`, func(row *sqlite3.Stmt) bool {
				all = append(all, row.ColumnBlob(0, nil))
				return true
			}, int64(inheritedBytes))
		})
	})
	return all, err
}

func (tb Table) hasEither(a, b []byte) (has bool, err error) {
	err = tb.db.Read(Tables, func(c celldb.SQL) error {
		return c.IfTable(MarksTable, func() error {
			found, err := c.Number(`SELECT 1 FROM _sluice_marks WHERE mark IN (?, ?)`, a, b)
			has = found == 1
			return err
		})
	})
	return has, err
}

// AddMark gives the cell one.
func (tb Table) AddMark(mark []byte) error {
	return tb.db.Write(Tables, func(c celldb.SQL) error {
		if err := c.Require(marks); err != nil {
			return err
		}
		return errors.Join(
			c.Run(`INSERT INTO _sluice_marks VALUES (?)`, nil, mark),
			c.Run(`DELETE FROM _sluice_marks WHERE rowid <= last_insert_rowid() - ?`, nil, int64(MaxMarks)))
	})
}
