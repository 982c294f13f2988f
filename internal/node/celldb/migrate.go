package celldb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/migration"
)

// MigrationError means that a migration ended badly in this cell.
type MigrationError struct {
	// Number counts from 1. Earliest is lower if any from there on may be to blame, as for a broken foreign key.
	Earliest, Number int
	Err              error
}

func (e *MigrationError) Unwrap() error { return e.Err }
func (e *MigrationError) Error() string {
	if e.Earliest < e.Number {
		return fmt.Sprintf("migrations %d to %d: %v", e.Earliest, e.Number, e.Err)
	}
	return fmt.Sprintf("migration %d: %v", e.Number, e.Err)
}

// Migrations counts those that the cell had applied when the session began.
func (s *Session) Migrations() int { return int(s.found.uint32(atUserVersion)) }

// MigrationsNow also counts those that the session has applied. It runs no SQL.
func (s *Session) MigrationsNow() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(s.committedHeader().uint32(atUserVersion))
}

// Bytes returns the size of the file as of the session's last commit, such as that of Migrate. It runs no SQL.
func (s *Session) Bytes() int64 { return s.space().size }

// MigrationsOf counts those that a cell's file has.
func MigrationsOf(file io.ReaderAt) (int, error) {
	var h header
	_, err := file.ReadAt(h[:], 0)
	return int(h.uint32(atUserVersion)), err
}

// Migrate applies the migrations that the cell lacks. A cell that has more, after a rollback, is left as it is. Every
// error is a *MigrationError. Limits.CellBytes does not apply, or a full cell could not even be read: see Overfilled.
func (s *Session) Migrate(migrations []string) error {
	return s.migrate(migrations, s.weigh())
}

// migrate calls after with the number of each migration that has run.
func (s *Session) migrate(migrations []string, after func(c *conn, number int) error) error {
	first, last := s.Migrations()+1, len(migrations)
	if first > last {
		return nil
	}
	s.migratedRows = true
	// While foreign keys are enforced, rebuilding a table would cascade into its children.
	err := s.enforceForeignKeys(false)
	var watch *migrationWatch
	if err == nil {
		err = s.use(func(c *conn) (err error) {
			c.machine.setChanges(0)
			watch, err = newMigrationWatch(c, migrations[first-1:])
			return err
		})
	}
	for number := first; err == nil && number <= last; number++ {
		s.migrating.Store(int64(number))
		if err = s.asApp(func(c *conn) error { return watch.script(c, migrations[number-1]) }); err == nil {
			err = s.use(func(c *conn) error {
				if form := c.policy.times; form != nil {
					if err := setTimeForm(c, *form); err != nil {
						return err
					}
				}
				if number == last {
					return cmp.Or(c.dropTemporary(), after(c, number))
				}
				return after(c, number)
			})
		}
		if err == nil && number < last {
			err = s.use(watch.beginTail)
		}
	}
	if err != nil {
		s.Fail(err)
		return s.Interrupted(err)
	}
	var schemaOnly bool
	err = s.use(func(c *conn) (err error) {
		if s.impact.Migrations, s.impact.OtherTails, err = watch.finish(c); err != nil {
			return err
		}
		s.impact.ChangingHeads = watch.changingHeads
		if schemaOnly, err = watch.schemaOnly.Conclude(c.raw); err != nil {
			return err
		}
		if schemaOnly {
			err = c.checkKeysOfNewTables(watch.schemaOnly.NewTables())
		} else {
			err = c.checkForeignKeys()
		}
		return errors.Join(err, c.raw.Exec(fmt.Sprintf(`PRAGMA user_version = %d`, last)))
	})
	if err == nil {
		err = cmp.Or(s.commit(), s.enforceForeignKeys(true), s.begin())
	}
	if err != nil {
		s.Fail(err)
		return &MigrationError{first, last, err}
	}
	s.migratedRows = !schemaOnly
	return nil
}

// SchemaOnly reports whether Migrate succeeded without reading or writing a row, as package schemaonly decides that, or had nothing to do.
// It would then have done the same in any cell that has the same schema and room for it.
func (s *Session) SchemaOnly() bool { return !s.migratedRows }

// Interrupted blames the migration that was begun last. It does not wait for one that is running.
func (s *Session) Interrupted(cause error) *MigrationError {
	number := max(int(s.migrating.Load()), s.Migrations()+1)
	return &MigrationError{number, number, cause}
}

// weigh returns what keeps overfilledBy up to date. A cell that was full before is no migration's fault.
func (s *Session) weigh() func(*conn, int) error {
	limit := s.pool.limits.CellBytes
	wasFull := s.space().used > limit
	return func(c *conn, number int) error {
		pages, err := c.number(`PRAGMA page_count`)
		free, counting := c.number(`PRAGMA freelist_count`)
		if full := (pages-free)*s.content.pageSize > limit; !full || wasFull {
			s.overfilledBy = 0
		} else {
			s.overfilledBy = cmp.Or(s.overfilledBy, number)
		}
		return cmp.Or(err, counting)
	}
}

// Overfilled blames the migration that took the cell past Limits.CellBytes, if Migrate has left it there.
func (s *Session) Overfilled() *MigrationError {
	if s.overfilledBy == 0 {
		return nil
	}
	return &MigrationError{s.overfilledBy, s.overfilledBy, fmt.Errorf("%w of %d bytes", ErrFull, s.pool.limits.CellBytes)}
}

// Schemas returns the schema that each migration leaves in an empty database, up to the first that fails there.
func (p *Pool) Schemas(ctx context.Context, migrations []string) (schemas []migration.Digest) {
	s, err := p.Open(ctx, nil, 0)
	if err != nil {
		return nil
	}
	defer s.Close()
	_ = s.migrate(migrations, func(c *conn, _ int) error { // The list ends at a failure.
		schema, err := c.schemaDigest()
		if err == nil {
			schemas = append(schemas, schema)
		}
		return err
	})
	return schemas
}

// schemaDigest is that of the app's part of the schema.
func (c *conn) schemaDigest() (migration.Digest, error) {
	var statements string
	err := c.run(`SELECT group_concat(sql, char(10, 59) ORDER BY lower(name)) FROM sqlite_schema
		WHERE name NOT GLOB 'sqlite_*' AND tbl_name NOT GLOB '`+reservedPrefix+`*'`, func(row *sqlite3.Stmt) bool {
		statements = row.ColumnText(0)
		return false
	})
	return migration.OfSchema(statements), err
}

func (c *conn) migrate(script string, afterStatement func()) error {
	c.policy.migrating, c.policy.times = true, nil
	defer func() { c.policy.migrating = false }()
	if err := c.stepwise(script, afterStatement); err != nil {
		return err
	}
	_, err := c.raw.Config(sqlite3.DBCONFIG_LEGACY_ALTER_TABLE, false)
	return err
}

// dropTemporary drops what migrations have left in the connection, since a handler must find the same whether or not they ran just before it.
func (c *conn) dropTemporary() error {
	if !c.policy.tainted {
		return nil
	}
	var drops string
	// A virtual table has no root page, and takes its own tables with it.
	err := c.run(`SELECT type, name FROM temp.sqlite_schema WHERE type != 'index' AND name NOT GLOB 'sqlite_*' ORDER BY rootpage`, func(row *sqlite3.Stmt) bool {
		drops += fmt.Sprintf("DROP %s IF EXISTS temp.%s;", row.ColumnText(0), sqlite3.QuoteIdentifier(row.ColumnText(1)))
		return true
	})
	if err != nil {
		return err
	}
	return c.raw.Exec(drops)
}

func (s *Session) enforceForeignKeys(on bool) error {
	err := s.use(func(c *conn) error {
		_, err := c.raw.Config(sqlite3.DBCONFIG_ENABLE_FKEY, on)
		return err
	})
	if err != nil {
		s.Fail(err)
	}
	return err
}

// checkKeysOfNewTables reads no row, since those have none. It fails for a key that refers to columns which are not unique.
func (c *conn) checkKeysOfNewTables(tables []string) error {
	for _, table := range tables {
		if err := c.raw.Exec(checkOfKeysIn(table)); err != nil {
			return err
		}
	}
	return nil
}

func checkOfKeysIn(table string) string {
	return `PRAGMA main.foreign_key_check(` + sqlite3.QuoteIdentifier(table) + `)`
}

func (c *conn) checkForeignKeys() error { return c.checkKeys(`PRAGMA foreign_key_check`) }

// orphanError means that a row breaks a foreign key.
type orphanError struct{ table, parent string }

func (e orphanError) Error() string {
	return fmt.Sprintf("a row of %s refers to no row of %s", e.table, e.parent)
}

// checkKeys fails for the first row that a check finds.
func (c *conn) checkKeys(check string) error {
	var broken error
	err := c.run(check, func(row *sqlite3.Stmt) bool {
		broken = orphanError{row.ColumnText(0), row.ColumnText(2)}
		return false
	})
	return errors.Join(err, broken)
}
