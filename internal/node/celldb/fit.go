package celldb

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/migration"
)

// Fitter answers for a release with some migrations.
type Fitter struct {
	pool       *Pool
	migrations []string
}

// Fitter returns that of a release.
func (p *Pool) Fitter(migrations []string) Fitter { return Fitter{p, migrations} }

// Fit finds the statements of an earlier program that work after its own migrations, and not after all.
// Nothing is run but the migrations, on empty databases.
func (f Fitter) Fit(ctx context.Context, order control.FitOrder) (fit control.Fit, _ error) {
	p, migrations := f.pool, f.migrations
	if order.Migrations < 0 || order.Migrations > len(migrations) {
		return fit, fmt.Errorf("the release has %d migrations, not %d", len(migrations), order.Migrations)
	}
	var working []control.Misfit
	var had []insertTarget
	err := p.onSchema(ctx, migrations[:order.Migrations], func(c *conn, tables []insertTarget) {
		had = tables
		for _, candidate := range candidates(order.Statements, tables) {
			if c.objection(candidate.Statement, tables) == "" {
				working = append(working, candidate)
			}
		}
	})
	if err != nil {
		return fit, err
	}
	fit.Tried = len(working)
	err = p.onSchema(ctx, migrations, func(c *conn, tables []insertTarget) {
		gone := goneFrom(had, tables)
		fit.Gone = gone[:min(len(gone), control.MaxFailures)]
		for _, candidate := range working {
			candidate.Cause = c.objection(candidate.Statement, tables)
			if candidate.Cause != "" && len(fit.Misfits) < control.MaxFailures {
				fit.Misfits = append(fit.Misfits, candidate)
			}
		}
	})
	return fit, err
}

// insertTarget is one of the app's tables. An insert may fill its columns, and must fill those that are required.
type insertTarget struct {
	name              string
	columns, required []string
}

// goneFrom names the tables and columns of one schema that a later one lacks.
func goneFrom(earlier, later []insertTarget) (gone []string) {
	for _, was := range earlier {
		i := slices.IndexFunc(later, func(is insertTarget) bool { return strings.EqualFold(is.name, was.name) })
		if i < 0 {
			gone = append(gone, was.name)
			continue
		}
		for _, column := range was.columns {
			if !slices.ContainsFunc(later[i].columns, func(kept string) bool { return strings.EqualFold(kept, column) }) {
				gone = append(gone, was.name+"."+column)
			}
		}
	}
	return gone
}

// onSchema calls f on an empty database that has had the migrations.
func (p *Pool) onSchema(ctx context.Context, migrations []string, f func(*conn, []insertTarget)) error {
	s, err := p.Open(ctx, nil, 0)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := s.Migrate(migrations); err != nil {
		return err
	}
	return s.use(func(c *conn) error {
		tables, err := c.tables()
		if err != nil {
			return err
		}
		f(c, tables)
		return ctx.Err() // Its end would make every statement fail.
	})
}

func (c *conn) tables() (tables []insertTarget, _ error) {
	// A lone INTEGER PRIMARY KEY of an ordinary table is its rowid, which SQLite fills in.
	const query = `SELECT t.name, c.name, c."notnull" AND c.dflt_value IS NULL AND NOT (
			c.pk AND upper(c.type) = 'INTEGER' AND NOT t.wr AND (SELECT max(pk) FROM pragma_table_xinfo(t.name)) = 1)
		FROM pragma_table_list t, pragma_table_xinfo(t.name) c
		WHERE t.schema = 'main' AND t.type IN ('table', 'virtual') AND NOT c.hidden
			AND t.name NOT GLOB 'sqlite_*' AND t.name NOT GLOB '` + reservedPrefix + `*'
		ORDER BY t.name, c.cid`
	err := c.run(query, func(row *sqlite3.Stmt) bool {
		name, column := row.ColumnText(0), row.ColumnText(1)
		if len(tables) == 0 || tables[len(tables)-1].name != name {
			tables = append(tables, insertTarget{name: name})
		}
		t := &tables[len(tables)-1]
		t.columns = append(t.columns, column)
		if row.ColumnBool(2) {
			t.required = append(t.required, column)
		}
		return true
	})
	return tables, err
}

// candidates returns the statements that were seen. For each table of which they say too little, it adds an insert of every column.
func candidates(seen migration.Statements, tables []insertTarget) (all []control.Misfit) {
	for _, statement := range seen {
		all = append(all, control.Misfit{Statement: statement})
	}
	for _, t := range tables {
		if !seen.MayHideUseOf(t.name) {
			continue
		}
		columns := make([]string, len(t.columns))
		for i, column := range t.columns {
			columns[i] = sqlite3.QuoteIdentifier(column)
		}
		statement := fmt.Sprintf("INSERT INTO %s (%s) VALUES (?%s)",
			sqlite3.QuoteIdentifier(t.name), strings.Join(columns, ", "), strings.Repeat(", ?", len(columns)-1))
		all = append(all, control.Misfit{Statement: statement, Assumed: true})
	}
	return all
}

// objection says why a statement cannot work on the connection's schema, whatever its values, or is empty.
func (c *conn) objection(statement string, tables []insertTarget) string {
	// Some pragmas act as they are compiled, so only one statement that reads or writes rows is.
	if len(migration.StatementsOf(statement)) != 1 || strings.Contains(statement, ";") {
		return "it is no single statement on rows"
	}
	if err := c.loadVectorsFor(statement); err != nil {
		return err.Error()
	}
	compiled, _, err := c.raw.Prepare(statement)
	if err != nil {
		return strings.TrimPrefix(err.Error(), "sqlite3: SQL logic error: ")
	}
	_ = compiled.Close() // It has not run, so it has no error to report.
	insert, ok := migration.InsertOf(statement)
	i := slices.IndexFunc(tables, func(t insertTarget) bool { return strings.EqualFold(t.name, insert.Table) })
	if !ok || i < 0 {
		return ""
	}
	for _, column := range tables[i].required {
		if !slices.Contains(insert.Columns, strings.ToLower(column)) {
			return fmt.Sprintf("%s.%s is NOT NULL, has no default, and gets no value", tables[i].name, column)
		}
	}
	return ""
}
