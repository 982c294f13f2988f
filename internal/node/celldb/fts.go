package celldb

import (
	"cmp"
	"fmt"

	"github.com/ncruces/go-sqlite3"
)

// mergePages is how many of an index's pages, of about 4 kB each, one transaction rewrites.
const mergePages int64 = 64

// These are rows of an index's table _data: https://sqlite.org/fts5.html#the_full_text_index_data_table
const (
	ftsTotalsRow    int64 = 1
	ftsStructureRow int64 = 10
)

func (s *Session) mayHaveVirtualTables(c *conn) bool {
	return c.policy.madeVirtualTable || s.found.stamp().features&virtualTables != 0
}

// flushVirtualTables has them write what they hold in memory, as they do at any savepoint.
func (c *conn) flushVirtualTables() error {
	_, err := c.hidingChanges(func(c *conn) error { return c.raw.Exec(`SAVEPOINT flush; RELEASE flush`) })
	return err
}

// ftsTotals adds up all of a cell's full-text indexes.
type ftsTotals struct{ rows, words uint64 }

func (t ftsTotals) sum() uint64 { return t.rows + t.words }

func (t ftsTotals) fellFrom(earlier ftsTotals) bool {
	return t.rows < earlier.rows && t.words <= earlier.words
}

// indexTotals is as of their last flush.
func (c *conn) indexTotals() (all ftsTotals, _ error) {
	names, err := c.virtualTablesWith("_idx", "_data")
	if err != nil {
		return ftsTotals{}, err
	}
	for _, name := range names {
		// It is not kept, since each cell may have other names.
		totals, _, err := c.raw.Prepare(fmt.Sprintf(`SELECT block FROM %s WHERE id = %d`, ftsIndex{c, name}.table("_data"), ftsTotalsRow))
		if err != nil {
			return ftsTotals{}, err
		}
		if totals.Step() {
			counts := varints{rest: totals.ColumnRawBlob(0)}
			for all.rows += counts.next(); !counts.short; {
				all.words += counts.next()
			}
		}
		if err := cmp.Or(totals.Err(), totals.Close()); err != nil {
			return ftsTotals{}, err
		}
	}
	return all, nil
}

// ftsIndex is one FTS5 table. A deleted row's words stay in its index until that is rewritten.
type ftsIndex struct {
	*conn
	name string
}

func (x ftsIndex) table(suffix string) string {
	return "main." + sqlite3.QuoteIdentifier(x.name+suffix)
}

func (x ftsIndex) structure() (ftsStructure, error) {
	var record []byte
	err := x.run(`SELECT block FROM `+x.table("_data")+` WHERE id = ?`, func(row *sqlite3.Stmt) bool {
		record = row.ColumnBlob(0, nil)
		return false
	}, ftsStructureRow)
	if err != nil {
		return ftsStructure{}, err
	}
	return parseFTSStructure(record)
}

// beginRewrite starts to merge the whole index into one segment of live rows, and reports whether continueRewrite has more to do.
// It needs allowShadowWrites, and must be the session's first use of the table.
func (x ftsIndex) beginRewrite() (more bool, _ error) {
	structure, err := x.structure()
	if err != nil || len(structure.segments) == 0 {
		return false, err
	}
	if err := x.run(`UPDATE `+x.table("_data")+` SET block = ? WHERE id = ?`, nil, structure.flattened(), ftsStructureRow); err != nil {
		return false, err
	}
	return x.merge(-mergePages) // With a negative number, it starts however few segments there are.
}

// continueRewrite may come in a later transaction, after the app has written to the table.
func (x ftsIndex) continueRewrite() (more bool, _ error) { return x.merge(mergePages) }

func (x ftsIndex) merge(pages int64) (more bool, _ error) {
	if err := x.run(`INSERT INTO `+x.table("")+` (`+sqlite3.QuoteIdentifier(x.name)+`, rank) VALUES ('merge', ?)`, nil, pages); err != nil {
		return false, err
	}
	structure, err := x.structure()
	return structure.merging, err
}
