package celldb

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// ErrUnfit means that a file is a sound database, but that the app's requests would probably fail on it.
var ErrUnfit = errors.New("the file does not fit the app")

// Shape is the app's part of a schema, by names in lower case. It leaves out types and constraints,
// so a file that another tool has made may spell a table differently.
type Shape map[string]shapePart

type shapePart struct {
	// Kind is table, view, index or trigger.
	Kind string
	// Columns says of each of a table's whether an insert must give it a value.
	Columns map[string]bool
}

func (c *conn) shape() (Shape, error) {
	found := Shape{}
	err := c.run(`SELECT lower(o.name), o.type, lower(c.name), c."notnull" AND c.dflt_value IS NULL AND NOT c.pk AND NOT c.hidden
		FROM sqlite_schema AS o LEFT JOIN pragma_table_xinfo(CASE WHEN o.type = 'table' AND o.rootpage > 0 THEN o.name END) AS c`, func(row *sqlite3.Stmt) bool {
		name := row.ColumnText(0)
		if isReserved(name) || strings.HasPrefix(name, "sqlite_") {
			return true
		}
		if _, known := found[name]; !known {
			found[name] = shapePart{row.ColumnText(1), map[string]bool{}}
		}
		if row.ColumnType(2) != sqlite3.NULL {
			found[name].Columns[row.ColumnText(2)] = row.ColumnBool(3)
		}
		return true
	})
	return found, err
}

func (s Shape) tables() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(name string) bool { return s[name].Kind != "table" })
}

// appShapes has what each of an app's migrations leaves in an empty database. It is empty if one of them fails there.
type appShapes []Shape

// shapesOf also returns the form of times that the migrations leave.
func (p *Pool) shapesOf(ctx context.Context, migrations []string) (shapes appShapes, times timeForm, _ error) {
	s, err := p.Open(ctx, nil, 0)
	if err != nil {
		return nil, "", err
	}
	defer s.Close()
	failure := s.migrate(migrations, func(c *conn, _ int) error {
		after, err := c.shape()
		shapes = append(shapes, after)
		return err
	})
	if failure != nil {
		return nil, "", context.Cause(ctx)
	}
	err = s.use(func(c *conn) (err error) {
		times, err = timeFormOf(c)
		return err
	})
	return shapes, times, err
}

// ShapeAfter returns what some migrations leave in an empty database, or nil if one fails there.
func (p *Pool) ShapeAfter(ctx context.Context, migrations []string) (Shape, error) {
	shapes, _, err := p.shapesOf(ctx, migrations)
	return shapes.last(), err
}

func (shapes appShapes) last() Shape {
	if len(shapes) == 0 {
		return nil
	}
	return shapes[len(shapes)-1]
}

// checkOwner fails if a file that has not been migrated has tables, and none that the app has ever had.
// Further tables beside the app's are no fault: its handlers may make some.
func (shapes appShapes) checkOwner(file Shape) error {
	var own []string
	for _, s := range shapes {
		own = append(own, s.tables()...)
	}
	tables := file.tables()
	if len(own) == 0 || len(tables) == 0 || slices.ContainsFunc(tables, func(name string) bool { return slices.Contains(own, name) }) {
		return nil
	}
	return fmt.Errorf("%w: it seems to be another app's, since no migration makes any of its tables, such as %s", ErrUnfit, tables[0])
}

// checkMigrated compares a file that counts some migrations with what they make.
func (s Shape) checkMigrated(file Shape) error {
	for _, name := range slices.Concat(s.tables(), slices.Sorted(maps.Keys(s))) {
		if difference := s[name].difference(name, file); difference != "" {
			return fmt.Errorf("%w: %s", ErrUnfit, difference)
		}
	}
	return nil
}

// difference says how a file falls short of a part of the app's schema, or is empty.
func (want shapePart) difference(name string, file Shape) string {
	got, found := file[name]
	if !found || got.Kind != want.Kind {
		return fmt.Sprintf("it lacks %s %s, which a migration makes", want.Kind, name)
	}
	for _, column := range slices.Sorted(maps.Keys(want.Columns)) {
		if _, found := got.Columns[column]; !found {
			return fmt.Sprintf("it lacks column %s of %s, which a migration makes", column, name)
		}
	}
	for _, column := range slices.Sorted(maps.Keys(got.Columns)) {
		if _, known := want.Columns[column]; got.Columns[column] && !known {
			return fmt.Sprintf("its column %s of %s needs a value, and the migrations leave no such column", column, name)
		}
	}
	return ""
}
