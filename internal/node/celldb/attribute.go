package celldb

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"time"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// RecordKind says what left a row among a cell's recorded answers.
type RecordKind uint8

const (
	// OtherRecord shows nothing.
	OtherRecord RecordKind = iota
	// ReadRecord is that of a request which wrote nothing.
	ReadRecord
	// AnswerRecord is that of a request which may have written. Every one that writes leaves such a record.
	AnswerRecord
	// StatementRecord is the receipt of an operator's statement.
	StatementRecord
)

// Circumstances is what Attribute must know of a step besides its states.
type Circumstances struct {
	// Until and Migrations are as for Compare.
	Until      time.Time
	Migrations []string
	// Commit is the number of the earlier state's last.
	Commit uint64
	// MayHaveTask says that a task which the app began earlier may still run.
	MayHaveTask bool
	KindOf      func(id, record []byte) RecordKind
	// EarlierMigrations counts those of Migrations whose work is not to count as the step's.
	EarlierMigrations int
	// Overwritten is what an overwrite leaves in place of a record, and HeirOf the id under which it may do so in place of the record's own.
	Overwritten []byte
	HeirOf      func(record []byte) (id []byte)
}

// Attribute returns the origin of a step that has none, from the states before and after it.
//
// But for a task, the app's code cannot write without leaving a sign in Sluice's own tables. Where there is one, where a task
// may have made the change, or where a restore has been, it returns the zero Origin. Any other change is a migration's or an operator's.
// The exception is a step in which the cell was deleted and made anew: that is the app's, and has replaced it.
func (p *Pool) Attribute(ctx context.Context, before, after *io.SectionReader, known Circumstances) (none cellops.Origin, _ error) {
	pair, err := p.openPair(ctx, before, after)
	if err != nil {
		return none, err
	}
	defer pair.close()
	seen, err := pair.signs(known)
	migrated := pair.older.Migrations() < pair.newer.Migrations()
	switch {
	case err != nil, seen.restore:
		return none, err
	case seen.app && seen.deletion && pair.existed && pair.exists:
		return cellops.Origin{Maker: cellops.ByApp, Impact: cellops.Replaced}, nil
	case seen.app:
		return none, nil
	case !pair.exists && (!pair.existed || known.MayHaveTask):
		return none, nil
	case !pair.exists:
		return cellops.Origin{Maker: cellops.ByOperator, Impact: cellops.Replaced}, nil
	case seen.statement && migrated:
		return none, nil
	case !seen.statement && !migrated && !seen.otherFile && (seen.upkeep || known.MayHaveTask):
		return none, nil
	}
	pair.mayFill = migrated
	if earlier := min(known.EarlierMigrations, len(known.Migrations)); migrated && pair.existed && earlier < pair.newer.Migrations() {
		if err := pair.older.Migrate(known.Migrations[:earlier]); err != nil {
			return none, err
		}
	}
	did, err := pair.compare(known.Until, known.Migrations)
	switch {
	case err != nil || did.Impact == cellops.NoImpact:
		return none, err
	case seen.statement:
		did.Maker = cellops.ByOperator
	case migrated && (pair.existed || did.Impact == cellops.SchemaAdded):
		did.Maker = cellops.ByMigration
	default: // Nothing is left but an import.
		did.Maker, did.Impact = cellops.ByOperator, cellops.Replaced
	}
	return did, nil
}

// signs says who has been at work between two states of a cell. Once app is set, statement and upkeep may be incomplete.
type signs struct {
	app, statement, restore, upkeep bool
	// otherFile says that the schema was made anew and that no recorded answer is left, as after an import.
	otherFile bool
	// deletion says that the newer state has come from what a deletion left.
	deletion bool
}

func (p statePair) signs(known Circumstances) (seen signs, _ error) {
	heirs, marked := map[string]bool{}, false
	kept, err := p.eachNewRecord(func(id, record []byte) {
		kind := known.KindOf(id, record)
		seen.app = seen.app || kind == AnswerRecord
		seen.statement = seen.statement || kind == StatementRecord
		seen.upkeep = seen.upkeep || kind == ReadRecord
		if bytes.Equal(record, known.Overwritten) {
			heirs[string(id)], marked = true, true
		}
	}, func() bool { return seen.app })
	if err == nil && len(heirs) > 0 {
		err = p.older.EachAnswer(0, func(a Answer) {
			delete(heirs, string(a.ID))
			delete(heirs, string(known.HeirOf(a.Record)))
		})
	}
	if err != nil {
		return seen, err
	}
	had, olderErr := p.older.schedule()
	has, newerErr := p.newer.schedule()
	sockets, socketsErr := p.older.hasAnySocket() // One that opens leaves a record.
	first, firstErr := p.older.LastRestore()
	second, secondErr := p.newer.LastRestore()
	inherited, inheritedErr := p.hasInheritedAnswer(known.Commit)
	blank, blankErr := p.newer.isFromBlank()
	// An heir that is left stands for a request which ran within the step, before the overwrite.
	seen.app = seen.app || len(heirs) > 0 || sockets || has.showsCallbackSince(had, known.Until)
	seen.deletion = kept == 0 && (marked || inherited) && blank
	seen.otherFile = kept == 0 && p.older.found.uint32(atSchemaCookie) != p.newer.found.uint32(atSchemaCookie)
	seen.restore = second != 0 && second != first
	seen.upkeep = seen.upkeep || !maps.Equal(had.letters, has.letters)
	return seen, cmp.Or(olderErr, newerErr, socketsErr, firstErr, secondErr, inheritedErr, blankErr)
}

// isFromBlank reports whether the file began as a new cell's, whose first table is that of answers. An import makes that table last.
func (s *Session) isFromBlank() (blank bool, err error) {
	err = s.read(requests, func(c *conn) error {
		found, err := c.number(`SELECT count(*) FROM sqlite_schema WHERE rowid = 1 AND name = '_sluice_requests'`)
		blank = found != 0
		return err
	})
	return blank, err
}

// hasInheritedAnswer reports whether an answer in newer has the slot of a commit before the step, and older has nothing there.
// Only an overwrite gives such slots. A request that deletes its own cell leaves its answer in one.
func (p statePair) hasInheritedAnswer(commit uint64) (bool, error) {
	const mostInherited = 1 << (commitBits - 4)
	number := func(s *Session, query string, argument int64) (found int64, err error) {
		err = s.read(requests, func(c *conn) error {
			found, err = c.number(query, argument)
			return err
		})
		return found, err
	}
	const inherited = `SELECT slot FROM _sluice_requests WHERE slot < %d AND (? - 1 - slot) & %d < %d`
	slot, err := number(p.newer, fmt.Sprintf(inherited, restoreSlot, 1<<commitBits-1, mostInherited), int64(commit%(1<<commitBits)))
	if slot == 0 || err != nil {
		return false, err
	}
	had, err := number(p.older, `SELECT count(*) FROM _sluice_requests WHERE slot = ?`, slot)
	return had == 0, err
}

// eachNewRecord visits the recorded answers that only the newer state has, the last to expire first.
// It counts those on its way that both states have, and stops at such a one if enough has been seen.
func (p statePair) eachNewRecord(visit func(id, record []byte), enough func() bool) (kept int, _ error) {
	var lookup error
	err := p.newer.read(requests, func(c *conn) error {
		return c.run(`SELECT id, answer, slot FROM _sluice_requests WHERE slot < ? ORDER BY slot DESC`, func(row *sqlite3.Stmt) bool {
			id, record := row.ColumnRawBlob(0), row.ColumnRawBlob(1)
			var had bool
			had, lookup = p.older.hasRecord(row.ColumnInt64(2), id, record)
			if had {
				kept++
			} else {
				visit(id, record)
			}
			return lookup == nil && (!had || !enough())
		}, restoreSlot)
	})
	return kept, cmp.Or(err, lookup)
}

func (s *Session) hasRecord(slot int64, id, record []byte) (has bool, err error) {
	err = s.read(requests, func(c *conn) error {
		return c.run(`SELECT id, answer FROM _sluice_requests WHERE slot = ?`, func(row *sqlite3.Stmt) bool {
			has = bytes.Equal(row.ColumnRawBlob(0), id) && bytes.Equal(row.ColumnRawBlob(1), record)
			return false
		}, slot)
	})
	return has, err
}

func (s *Session) hasAnySocket() (has bool, err error) {
	err = s.read(sockets, func(c *conn) error {
		found, err := c.number(`SELECT EXISTS (SELECT 1 FROM _sluice_sockets)`)
		has = found != 0
		return err
	})
	return has, err
}
