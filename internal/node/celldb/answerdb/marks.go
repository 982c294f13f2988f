package answerdb

import (
	"errors"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// MarksTable has the marks of the letters and the file that the cell has had from commands for the whole fleet.
//
// Unlike answers, marks do not expire, and a cell's next content does not inherit them. They go back in a restore with the writes that they stand for.
const MarksTable = "_sluice_marks"

// MaxMarks is how many a cell keeps. The oldest gives way.
const MaxMarks = 256

var marks = celldb.Tables{Name: MarksTable, Create: `CREATE TABLE _sluice_marks(mark BLOB)`}

// HasMark reports whether the cell has one.
func (tb Table) HasMark(mark cellops.Mark) (has bool, err error) {
	err = tb.db.Read(Tables, func(c celldb.SQL) error {
		return c.IfTable(MarksTable, func() error {
			found, err := c.Number(`SELECT 1 FROM _sluice_marks WHERE mark = ?`, mark[:])
			has = found == 1
			return err
		})
	})
	return has, err
}

// AddMark gives the cell one.
func (tb Table) AddMark(mark cellops.Mark) error {
	return tb.db.Write(Tables, func(c celldb.SQL) error {
		if err := c.Require(marks); err != nil {
			return err
		}
		return errors.Join(
			c.Run(`INSERT INTO _sluice_marks VALUES (?)`, nil, mark[:]),
			c.Run(`DELETE FROM _sluice_marks WHERE rowid <= last_insert_rowid() - ?`, nil, int64(MaxMarks)))
	})
}
