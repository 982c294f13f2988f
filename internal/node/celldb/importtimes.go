package celldb

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// These are conditions on a text v.
const (
	zonedTime = `v GLOB '????-??-??[T ]??:??:??*[Z+-]*'`
	// anyTime has a year and a time of day, in whatever form.
	anyTime = `(v GLOB '*[0-9][0-9][0-9][0-9]*' AND v GLOB '*[0-9]:[0-9][0-9]*' AND NOT (` + onlyHours + `) OR ` + shortTime + `)`
	// shortTime is in the basic form of ISO 8601, or has a year of two digits.
	shortTime = `v GLOB '[0-9][0-9][0-9][0-9][01][0-9][0-3][0-9]T[0-2][0-9]*' OR v GLOB '[0-9]*[/.-][0-9]*[/.-][0-9][0-9][T ,]*[0-9]:[0-9][0-9]*'`
	// onlyHours is a time of day or a duration, with at most a zone after it. Its hours are no date, and no year of one with colons.
	onlyHours = `ltrim(ltrim(v, '-'), '0123456789') GLOB ':*' AND v NOT GLOB '[0-9][0-9][0-9][0-9][0-9][0-9]*' AND v NOT GLOB '[0-9][0-9][0-9][0-9]*:*:*:*'
		AND (` + afterHours + ` IN ('', 'Z', 'AM', 'PM') OR ` + afterHours + ` GLOB '[+-]*' AND length(` + afterHours + `) <= length('+01:00'))`
	afterHours = `ltrim(ltrim(ltrim(v, '-'), '0123456789:.'))`
	// The rest are the forms of SQLite itself, and of cells.
	inSQLitesForm = `v GLOB '????-??-??[T ]??:??*' AND substr(v, 17) NOT GLOB '*[^.:0-9]*'`
	inFixedForm   = `v GLOB '????-??-??T??:??:??.?????????Z'`
	inGivenForm   = `(v GLOB '????-??-??T??:??:??*Z' OR v GLOB '????-??-??T??:??:??*[+-]??:??') AND v NOT GLOB '*.*0[Z+-]*' AND v NOT GLOB '* *'`
)

// stampedBySQLite matches the default of a column that SQLite fills with the time, in its own form.
var stampedBySQLite = regexp.MustCompile(`(?i)current_timestamp|datetime|strftime`)

// checkTimes fails if another program's driver has left times that the app's arguments would not equal, or sort among.
// It passes those that a column's default may have written, since the app's own cells have them too.
func checkTimes(c *conn) error {
	form, err := timeFormOf(c)
	if err != nil {
		return err
	}
	foreign := anyTime + ` AND NOT (` + map[timeForm]string{fixedForm: inFixedForm, givenForm: inGivenForm}[form] + `)`
	cures, err := conversions(c, form, func(declared, byDefault string) string {
		switch {
		case !timeDeclaration.MatchString(declared):
			return ""
		case stampedBySQLite.MatchString(byDefault):
			return foreign + ` AND NOT (` + inSQLitesForm + `)`
		}
		return foreign
	})
	if err != nil || cures == "" {
		return err
	}
	return fmt.Errorf("%w: it has times in another form than a time.Time is stored in, and comparisons would miss them. "+
		"Force the import, and then run each of these with cell exec, which convert those that begin as 2027-01-31 does: %s", ErrUnfit, cures)
}

// reformExport gives an export the form of its new fleet's cells, so that a query means the same in all of them. It fails if the
// export has times in its own form. The app may have put those in a column of any type, so only a migration of the app's can convert them.
func reformExport(c *conn, want timeForm) error {
	form, err := timeFormOf(c)
	if err != nil || form == want {
		return err
	}
	cures, err := conversions(c, fixedForm, func(string, string) string { return zonedTime })
	if err != nil {
		return err
	}
	if cures == "" {
		return setTimeForm(c, want)
	}
	return fmt.Errorf("%w: it stores times in the form %s, and this fleet's new cells in the form %s. Append a migration like this to the app, "+
		"and import it again: PRAGMA %s = %s; %s", ErrUnfit, form, want, timesPragma, fixedForm, cures)
}

// conversions returns the statements that put some columns in a form: those with a text v that meets the condition for the column's type and default.
func conversions(c *conn, form timeForm, conditionFor func(declared, byDefault string) string) (string, error) {
	type candidate struct{ table, column, condition string }
	var candidates []candidate
	err := c.run(`SELECT t.name, c.name, c.type, c.dflt_value FROM pragma_table_list AS t, pragma_table_info(t.name) AS c WHERE t.type = 'table' AND t.name NOT GLOB 'sqlite_*'`,
		func(row *sqlite3.Stmt) bool {
			if condition := conditionFor(row.ColumnText(2), row.ColumnText(3)); condition != "" && !isReserved(row.ColumnText(0)) {
				candidates = append(candidates, candidate{sqlite3.QuoteIdentifier(row.ColumnText(0)), sqlite3.QuoteIdentifier(row.ColumnText(1)), condition})
			}
			return true
		})
	arguments := map[timeForm]string{givenForm: ", 'given'"}[form]
	assignments := map[string][]string{}
	for _, at := range candidates {
		found, asking := c.number(fmt.Sprintf(`SELECT 1 FROM (SELECT %s AS v FROM %s) WHERE typeof(v) = 'text' AND %s LIMIT 1`, at.column, at.table, at.condition))
		if err = errors.Join(err, asking); found > 0 {
			assignments[at.table] = append(assignments[at.table], at.column+" = "+timeFunction+"("+at.column+arguments+")")
		}
	}
	var cures []string
	for _, table := range slices.Sorted(maps.Keys(assignments)) {
		cures = append(cures, "UPDATE "+table+" SET "+strings.Join(assignments[table], ", "))
	}
	return strings.Join(cures, "; "), err
}
