package celldb

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/migration"
)

// ErrScrub means that a seed's script has failed.
var ErrScrub = errors.New("the scrub script failed")

// ErrOtherSchema means that a copy breaks ScrubRules.Exact.
var ErrOtherSchema = errors.New("the cell's schema is not the very one that the program's migrations leave")

// ScrubRules say what is done to a copy for a seed.
type ScrubRules struct {
	Migrations []string
	Script     string
	// Exact refuses a copy whose schema, once migrated, is not that of a new cell.
	Exact bool
}

// ExportScrubbed is Export for a seed. It first edits file, which must be a copy: it applies the migrations, so that the script
// meets every column that the app has, and then the script. The result has none of Sluice's own tables, not even the timers.
func (p *Pool) ExportScrubbed(ctx context.Context, file Spool, size int64, rules ScrubRules, to Spool) (int64, error) {
	var schemas []migration.Digest
	if rules.Exact {
		schemas = p.Schemas(ctx, rules.Migrations)
	}
	scrubbed := fileCopy{p, file, size}
	for _, step := range []func(*Session) error{
		func(s *Session) error { return s.Migrate(rules.Migrations) },
		func(s *Session) error { return s.checkExact(rules, schemas) },
		func(s *Session) error { return s.scrub(ctx, rules.Script) },
		func(s *Session) error { return s.use((*conn).rebuildSearchIndexes) },
		func(s *Session) error { return s.use(func(c *conn) error { return c.dropTransient(nil) }) },
	} {
		if err := scrubbed.edit(ctx, step); err != nil {
			return 0, err
		}
	}
	return p.Export(ctx, io.NewSectionReader(file, 0, scrubbed.size), to)
}

// checkExact is given the schemas that the migrations leave in an empty database.
func (s *Session) checkExact(rules ScrubRules, schemas []migration.Digest) error {
	if !rules.Exact {
		return nil
	}
	return s.use(func(c *conn) error {
		schema, err := c.schemaDigest()
		if err == nil && (len(schemas) < max(len(rules.Migrations), 1) || schema != schemas[len(schemas)-1]) {
			return ErrOtherSchema
		}
		return err
	})
}

// scrub runs a script under the rules for an app's SQL.
func (s *Session) scrub(ctx context.Context, script string) (err error) {
	if err := migration.CheckRunsWhole(script); err != nil {
		return fmt.Errorf("%w: %w", ErrScrub, err)
	}
	broken := s.RunApp(func(tx *sql.Tx) { _, err = tx.ExecContext(ctx, script) })
	if err = cmp.Or(err, broken); err != nil {
		return fmt.Errorf("%w: %w", ErrScrub, err)
	}
	return nil
}

// rebuildSearchIndexes leaves each FTS5 index only the words that its table has now. An index of another table's rows
// keeps the old words unless a trigger tells it, and one that has no rows at all cannot be scrubbed, and is emptied.
func (c *conn) rebuildSearchIndexes() error {
	c.policy.tainted = true
	indexes, err := c.virtualTablesWith("_idx", "_config")
	if err == nil {
		indexes, err = c.owning(indexes, "_data")
	}
	for _, name := range indexes {
		command := fmt.Sprintf(`INSERT INTO %s (%[1]s) VALUES `, sqlite3.QuoteIdentifier(name))
		if failure := c.raw.Exec(command + `('rebuild')`); failure != nil && c.raw.Exec(command+`('delete-all')`) != nil {
			err = errors.Join(err, fmt.Errorf("rebuild the index %s: %w", name, failure))
		}
	}
	return err
}
