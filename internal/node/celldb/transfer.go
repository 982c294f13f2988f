package celldb

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// exportMark is what an export has in place of a stamp. It no longer fits once SQLite has written to the file.
func (h *header) exportMark() []byte {
	const tag = "\x00\x00\x00\x00\x00\x00\x00\x00cell" // Earlier versions read the first eight bytes.
	return slices.Concat([]byte(tag), h[atChangeCounter:][:4], h[atSchemaCookie:][:4])
}

func (h *header) isExport() bool { return bytes.Equal(h[atStamp:atValidFor], h.exportMark()) }

// object is a row of sqlite_schema.
type object struct{ kind, name, table, sql string }

func (c *conn) objects() (all []object, err error) {
	err = c.run(`SELECT type, name, tbl_name, sql FROM sqlite_schema`, func(row *sqlite3.Stmt) bool {
		all = append(all, object{row.ColumnText(0), row.ColumnText(1), row.ColumnText(2), row.ColumnText(3)})
		return true
	})
	return all, err
}

// dropTransient removes what has no meaning away from the running cell: all of Sluice's own tables but the timers and those named.
func (s *Session) dropTransient(kept ...string) error {
	return s.use(func(c *conn) error { return c.dropTransient(kept) })
}

func (c *conn) dropTransient(kept []string) error {
	all, err := c.objects()
	for _, o := range all {
		switch {
		case o.kind == "table" && isReserved(o.name) && o.name != featureTables[timers].table && !slices.Contains(kept, o.name):
			err = errors.Join(err, c.raw.Exec(`DROP TABLE `+sqlite3.QuoteIdentifier(o.name)))
		case o.name == "sqlite_stat4": // Its samples may be of rows that have been deleted.
			err = errors.Join(err, c.raw.Exec(`DELETE FROM sqlite_stat4`))
		}
	}
	return err
}

// Export writes a cell's file as an ordinary SQLite file that has only live rows, and returns its size.
func (p *Pool) Export(ctx context.Context, file *io.SectionReader, to Spool) (int64, error) {
	s, err := p.Open(ctx, file, file.Size())
	if err != nil {
		return 0, err
	}
	defer s.Close()
	if err := s.dropTransient(); err != nil {
		return 0, err
	}
	size, err := s.rebuild(to)
	if err != nil {
		return 0, err
	}
	exported := fileCopy{p, to, size}
	if err := exported.clean(ctx); err != nil {
		return 0, err
	}
	if err := exported.compact(ctx); err != nil {
		return 0, err
	}
	if err := exported.zeroUnused(ctx); err != nil {
		return 0, err
	}
	var h header
	if _, err := to.ReadAt(h[:], 0); err != nil {
		return 0, err
	}
	_, err = to.WriteAt(h.exportMark(), atStamp)
	return exported.size, err
}

// ImportRules says which files Import takes.
type ImportRules struct {
	// Migrations are the app's.
	Migrations []string
	// Had is the most migrations that any release of the fleet has had. The file may be that far ahead of the app.
	Had int
	// Force takes a file that would be refused with ErrUnfit.
	Force bool
}

// Import checks an ordinary SQLite file, and migrates it and makes it a cell's
// content where it is. It returns its new size, and when its first timer is due.
func (p *Pool) Import(ctx context.Context, file Spool, size int64, rules ImportRules) (_, wake int64, err error) {
	wasCell, err := adoptHeader(file, size, max(rules.Had, len(rules.Migrations)))
	if err != nil {
		return 0, 0, err
	}
	var shapes appShapes
	if !rules.Force {
		if shapes, err = p.shapesOf(ctx, rules.Migrations); err != nil {
			return 0, 0, err
		}
	}
	s, err := p.Open(ctx, file, size)
	if err != nil {
		return 0, 0, err
	}
	defer s.Close()
	timer, err := s.adopt(rules.Migrations, shapes)
	if err != nil {
		return 0, 0, err
	}
	changes, err := s.Finish()
	if err != nil || changes == nil {
		return 0, 0, errors.Join(errors.New("the database could not be written to"), err)
	}
	if err := Apply(file, *changes); err != nil {
		return 0, 0, err
	}
	// Some damage to a schema shows only once it has been changed and read again.
	result, err := p.Open(ctx, file, changes.Size)
	if err != nil {
		return 0, 0, err
	}
	defer result.Close()
	if err := result.checkIntegrity(); err != nil {
		return 0, 0, err
	}
	if !rules.Force && !wasCell { // A cell can serve with a view or a trigger that names a dropped table.
		if err := result.checkUsable(); err != nil {
			return 0, 0, err
		}
	}
	// A file that is ahead of the app may rightly lack what a later migration has dropped.
	if result.Migrations() == len(rules.Migrations) {
		if err := result.checkShape(shapes.checkMigrated); err != nil {
			return 0, 0, fmt.Errorf("%w ("+userVersionRule+")", err, s.Migrations())
		}
	}
	if !wasCell { // A cell can serve with a key that SQLite cannot check, until something writes to its tables.
		err = result.use(func(c *conn) error { return c.checkImportedKeys(rules.Force) })
	}
	return changes.Size, timer.Due, err
}

// checkImportedKeys goes table by table, since SQLite ends a check at the first table with a key to columns that are not unique.
func (c *conn) checkImportedKeys(force bool) error {
	all, err := c.objects()
	for _, o := range all {
		if o.kind != "table" {
			continue
		}
		switch err := c.checkKeys(checkOfKeysIn(o.name)); {
		case err == nil:
		case !errors.Is(err, sqlite3.ERROR) || !strings.Contains(err.Error(), "foreign key mismatch"):
			return err
		case !force:
			return fmt.Errorf("%w: %w", ErrUnfit, err)
		}
	}
	return err
}

func (s *Session) checkShape(check func(shape) error) error {
	return s.use(func(c *conn) error {
		found, err := c.shape()
		if err != nil {
			return err
		}
		return check(found)
	})
}

const userVersionRule = "the file's PRAGMA user_version, now %d, must count the app's migrations that it already has"

// adoptHeader reports whether the file is an export, as Sluice left it.
func adoptHeader(file Spool, size int64, migrations int) (wasCell bool, _ error) {
	var h header
	if _, err := file.ReadAt(h[:], 0); err != nil {
		return false, errors.New("not a SQLite database")
	}
	wasCell = h.isExport()
	h.clearStamp()
	if err := h.check(size); err != nil { // Open would take an odd size for a remnant's.
		return false, err
	}
	// The cell would skip the fleet's next migrations, whatever those turn out to be.
	if version := h.uint32(atUserVersion); int(version) > migrations {
		return false, fmt.Errorf(userVersionRule+", and no release of this fleet has had more than %d", int32(version), migrations)
	}
	h[atWriteVersion], h[atReadVersion] = 1, 1 // 2 would ask for a write-ahead log.
	_, err := file.WriteAt(h[:], 0)
	return wasCell, err
}

func (s *Session) adopt(migrations []string, shapes appShapes) (Timer, error) {
	s.added = timers | requests
	if err := s.checkIntegrity(); err != nil {
		return Timer{}, err
	}
	if err := s.use((*conn).checkReserved); err != nil {
		return Timer{}, err
	}
	if err := s.checkShape(shapes.checkOwner); err != nil {
		return Timer{}, err
	}
	if err := s.Migrate(migrations); err != nil {
		return Timer{}, fmt.Errorf("%w ("+userVersionRule+")", err, s.Migrations())
	}
	if err := errors.Join(s.dropTransient(), s.require(requests)); err != nil {
		return Timer{}, err
	}
	return s.NextTimer()
}

func (s *Session) checkIntegrity() error {
	return s.use(func(c *conn) error {
		c.policy.tainted = true
		if err := c.switchTo(schemaKey{}); err != nil {
			return err
		}
		var verdict string
		err := c.run(`PRAGMA integrity_check(1)`, func(row *sqlite3.Stmt) bool {
			verdict = row.ColumnText(0)
			return false
		})
		if err == nil && verdict != "ok" {
			return fmt.Errorf("the database is corrupt: %s", verdict)
		}
		return err
	})
}

// checkReserved fails if the file has something under one of Sluice's names that Sluice did not make.
func (c *conn) checkReserved() error {
	var own string
	for _, tables := range featureTables {
		own += tables.create
	}
	all, err := c.objects()
	for _, o := range all {
		if (isReserved(o.name) || isReserved(o.table)) && !strings.Contains(own, o.sql) {
			return fmt.Errorf("%s %s: %s", o.kind, o.name, reservedNames)
		}
	}
	return err
}

// checkUsable finds what would fail only later: a table, view or trigger that needs what this SQLite lacks.
func (s *Session) checkUsable() error {
	var all []object
	err := s.use(func(c *conn) error {
		return c.run(`SELECT type, name FROM pragma_table_list WHERE type != 'shadow'`, func(row *sqlite3.Stmt) bool {
			all = append(all, object{kind: row.ColumnText(0), name: row.ColumnText(1)})
			return true
		})
	})
	for _, o := range all {
		if !isReserved(o.name) && !strings.HasPrefix(o.name, "sqlite_") {
			if err := s.asApp(o.compileUses); err != nil {
				return fmt.Errorf("%w: %s, or a trigger on it, cannot be used: %w", ErrUnfit, o.name, err)
			}
		}
	}
	return err
}

// compileUses compiles each kind of statement on a table or view, and so all its triggers.
// It also compares each column, since only then does SQLite look for the column's collation.
func (o object) compileUses(c *conn) error {
	var columns, assignments []string
	// The value of hidden is 1 for a virtual table's own columns, and above that for generated ones.
	err := c.run(`SELECT name, hidden FROM pragma_table_xinfo(?) WHERE hidden != 1`, func(row *sqlite3.Stmt) bool {
		column := sqlite3.QuoteIdentifier(row.ColumnText(0))
		columns = append(columns, column)
		if row.ColumnInt(1) == 0 {
			assignments = append(assignments, column+" = NULL")
		}
		return true
	}, o.name)
	if err != nil {
		return err
	}
	name, list := sqlite3.QuoteIdentifier(o.name), strings.Join(columns, ", ")
	uses := []string{
		`SELECT * FROM ` + name + ` WHERE (` + list + `) < (` + list + `)`, `INSERT INTO ` + name + ` DEFAULT VALUES`,
		`UPDATE ` + name + ` SET ` + strings.Join(assignments, ", "), `DELETE FROM ` + name,
	}
	if o.kind == "virtual" { // It has no triggers, and may be read-only.
		uses = uses[:1]
	}
	for _, use := range uses {
		statement, _, err := c.raw.Prepare(use)
		if err != nil && !strings.HasSuffix(err.Error(), "cannot modify "+o.name+" because it is a view") {
			return err
		}
		_ = statement.Close() // It has not run.
	}
	return nil
}
