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

// ExportScrubbed is Export for a seed. It first edits file, which must be a copy: it applies the migrations, so that the script
// meets every column that the app has, and then the script. The result has none of Sluice's own tables, not even the timers.
func (p *Pool) ExportScrubbed(ctx context.Context, file Spool, size int64, migrations []string, script string, to Spool) (int64, error) {
	scrubbed := fileCopy{p, file, size}
	for _, step := range []func(*Session) error{
		func(s *Session) error { return s.Migrate(migrations) },
		func(s *Session) error { return s.scrub(ctx, script) },
		func(s *Session) error { return s.use((*conn).rebuildSearchIndexes) },
		func(s *Session) error { return s.use(func(c *conn) error { return c.dropTransient(nil) }) },
	} {
		if err := scrubbed.edit(ctx, step); err != nil {
			return 0, err
		}
	}
	return p.Export(ctx, io.NewSectionReader(file, 0, scrubbed.size), to)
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
