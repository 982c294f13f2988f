package celldb

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/migration"
)

// execOrConvert runs a migration's or an operator's statement, which was compiled from text.
// One that only puts times in another form changes nothing that the app can see, so its triggers only keep full-text indexes up to date.
func (c *conn) execOrConvert(statement *sqlite3.Stmt, text string) error {
	if !mentions(text, timeFunction) {
		return statement.Exec()
	}
	conversion, ok := migration.ConversionOf(text)
	if !ok {
		return statement.Exec()
	}
	twins, err := c.indexUpkeep(conversion)
	if err != nil {
		return err
	}
	if _, err = c.raw.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, false); err == nil { // TEMP triggers still fire.
		err = c.convert(conversion, text, twins)
	}
	_, enabling := c.raw.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, true)
	return errors.Join(err, enabling)
}

var fullTextIndex = regexp.MustCompile(`(?i)\busing\s+fts5\b`)

func (c *conn) indexUpkeep(conversion migration.Conversion) ([]migration.Twin, error) {
	var triggers, indexes []string
	all, err := c.objects()
	for _, o := range all {
		switch {
		case o.kind == "trigger" && strings.ToLower(o.table) == conversion.Table:
			triggers = append(triggers, o.sql)
		case o.kind == "table" && fullTextIndex.MatchString(o.sql):
			indexes = append(indexes, strings.ToLower(o.name))
		}
	}
	return conversion.IndexUpkeep(triggers, indexes), err
}

// convert needs the cell's own triggers to be off. If it fails, its transaction is undone, and the twins with that.
func (c *conn) convert(conversion migration.Conversion, text string, twins []migration.Twin) error {
	if len(twins) == 0 {
		return c.raw.Exec(conversion.Aborting)
	}
	// OR ABORT would override a trigger's OR REPLACE, so that form is only tried.
	before := []string{`SAVEPOINT conversion`, conversion.Aborting, `ROLLBACK TO conversion`, `RELEASE conversion`}
	var after []string
	for _, twin := range slices.Backward(twins) { // SQLite fires a table's newest trigger first, but its oldest TEMP one.
		before, after = append(before, twin.Create), append(after, twin.Drop)
	}
	for _, statement := range slices.Concat(before, []string{text}, after) {
		if err := c.raw.Exec(statement); err != nil {
			return err
		}
	}
	return nil
}
