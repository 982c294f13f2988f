package celldb

import (
	"cmp"
	"fmt"
	"reflect"
	"regexp"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// timeForm is how a cell stores a time.Time. Two forms of one time are not equal in SQL, so a cell keeps the form that its rows have.
// A view marks the fixed form. So the form goes wherever the cell's bytes do, and survives an export and a dump of that.
type timeForm string

const (
	// fixedForm is UTC with nine decimals, which sorts as times do.
	fixedForm timeForm = "fixed"
	// givenForm is that of the SQLite library's driver: RFC 3339 with the time's zone, and without trailing zeros.
	givenForm timeForm = "given"

	fixedLayout = "2006-01-02T15:04:05.000000000Z"

	timesView   = "_sluice_times"
	createTimes = `CREATE VIEW _sluice_times AS SELECT 'fixed'`
	// timesPragma lets a migration choose the form, and timeFunction puts a stored time in the fixed one.
	timesPragma, timeFunction = "sluice_times", "sluice_time"
)

func fixedText(t time.Time) (string, error) {
	text := t.UTC().Format(fixedLayout)
	if len(text) != len(fixedLayout) {
		return "", fmt.Errorf("the time %s is outside the years 0 to 9999", text)
	}
	return text, nil
}

// argument returns what is bound for an argument of the app's.
func (f timeForm) argument(value any) (any, error) {
	if t, isTime := value.(time.Time); isTime && f == fixedForm {
		return fixedText(t)
	}
	return value, nil
}

// timeDeclaration matches the types that suggest a time, such as DATETIME(6) and TIMESTAMP WITH TIME ZONE.
var timeDeclaration = regexp.MustCompile(`(?i)^(DATE|TIME|DATETIME|TIMESTAMP)(TZ)?\b`)

// reading says how the values of a result's column are read.
type reading struct {
	declared reflect.Type
	// times says that a text in which the cell would store a time is one.
	times bool
}

func (f timeForm) reading(declaration string) reading {
	c := reading{declared: typeOfDeclared(declaration)}
	c.times = c.declared == timeType || c.declared != textType && f != fixedForm || c.declared == anyType && timeDeclaration.MatchString(declaration)
	return c
}

// read returns what the app gets for a stored value.
func (f timeForm) read(stored any, c reading) any {
	if text, isText := stored.(string); isText && c.times {
		if t, isTime := storedTime(text); isTime {
			return t
		}
		if f == fixedForm {
			if t, err := time.Parse(fixedLayout, text); err == nil {
				return t
			}
		}
	}
	return asDeclared(stored, c.declared)
}

// fixTime is timeFunction. It leaves a value that is not the text of a date with a time as it is. A second argument may ask for the givenForm.
func fixTime(call sqlite3.Context, args ...sqlite3.Value) {
	if args[0].Type() == sqlite3.TEXT {
		t, isTime := timeIn(args[0].Text())
		if text, err := fixedText(t); err == nil && isTime {
			if len(args) > 1 && timeForm(args[1].Text()) == givenForm {
				text = t.UTC().Format(time.RFC3339Nano)
			}
			call.ResultText(text)
			return
		}
	}
	call.ResultValue(args[0])
}

// writtenTime has, in its groups: the date, the hour and minute, the rest of the time, and the two parts of the offset. Go puts a zone's name after that.
var writtenTime = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[T ](\d\d?:\d\d)(:\d\d(?:[.,]\d+)?)? ?(?:Z|UTC|([+-]\d\d)(?::?(\d\d))?(?: \S+)?)?(?: m=\S+)?$`)

// timeIn reads the forms in which SQLite and its drivers write a date with a time. One without a zone is in UTC.
func timeIn(text string) (time.Time, bool) {
	m := writtenTime.FindStringSubmatch(text)
	if m == nil {
		return time.Time{}, false
	}
	t, err := time.Parse(time.RFC3339, m[1]+"T"+m[2]+cmp.Or(m[3], ":00")+cmp.Or(m[4], "+00")+":"+cmp.Or(m[5], "00"))
	return t, err == nil
}

// timeFormOf needs SQL only if the session may have changed the form.
func timeFormOf(c *conn) (form timeForm, err error) {
	fixed := c.session.found.stamp().features&fixedTimes != 0
	if c.session.added&fixedTimes != 0 {
		var views int64
		views, err = c.number(`SELECT count(*) FROM sqlite_schema WHERE name = ?`, timesView)
		fixed = views > 0
	}
	if fixed {
		return fixedForm, err
	}
	return givenForm, err
}

// setTimeForm changes no row.
func setTimeForm(c *conn, form timeForm) error {
	c.session.added |= fixedTimes
	switch now, err := timeFormOf(c); {
	case err != nil, now == form:
		return err
	case form == fixedForm:
		return c.raw.Exec(createTimes)
	case form == givenForm:
		return c.raw.Exec(`DROP VIEW ` + timesView)
	}
	return fmt.Errorf("PRAGMA %s must be %s or %s", timesPragma, fixedForm, givenForm)
}
