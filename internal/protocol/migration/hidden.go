package migration

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/lazy"
)

// This file finds SQL that its author means to run, but that a comment or a marker has taken in. SQLite gives no error for that.

// writingStatement matches how a statement begins that changes a cell.
const writingStatement = `(?i:(create|drop)\s+(\w+\s+)?(table|index|view|trigger)\s|alter\s+table\s|(insert(\s+or\s+\w+)?|replace)\s+into\s|update\s+(or\s+\w+\s+)?\S+\s+set\s|delete\s+from\s)`

var (
	hasStatement = lazy.Regexp(`(\b|\\[nr])` + writingStatement)
	// falseLineEnd matches a statement after what ends a line only to some editors, or to some shells' echo.
	falseLineEnd = lazy.Regexp(`(?s)(\\[nr]|[\r\v\f\x{85}\x{2028}\x{2029}])(.*\W)?` + writingStatement)
	// reopened matches a comment that has run on through a statement, to the end of a later comment.
	reopened = lazy.Regexp(`(?s)^/\*.*\b` + writingStatement + `.*;.*/\*`)
	// afterWords matches a remark that goes on with a whole statement, as when a script's lines have been joined.
	afterWords = lazy.Regexp(`^--.*\w.*\s` + writingStatement + `.*;`)
	// bareMarker matches the text of a marker that has nothing after it but a tool's options.
	bareMarker = lazy.Regexp(`^(\+ ?\w+ \w+|migrate:\w+|// ?@undo|!\w+|\w+\.sql|create above / drop below)( (\w+:\S+|notransaction))*\W*$`)
)

// swallowing says how a comment has taken in SQL, or is empty.
func swallowing(comment string) string {
	switch {
	case strings.HasPrefix(comment, "--") && falseLineEnd().MatchString(comment):
		return "goes on through a statement, since only a line feed ends such a comment: give the statement a line of its own"
	case strings.HasPrefix(comment, "--"):
		return ""
	case !strings.HasSuffix(comment[len("/*"):], "*/"):
		return "is never closed, so it takes in all that follows: end it with */, on the last line if another fleet has had it as it is"
	case reopened().MatchString(comment):
		return "goes on through a statement, to the end of a later comment: end it with */, or delete it whole if another fleet has had it as it is"
	}
	return ""
}

// noteHidden takes each token of a file, before the reader does.
func (r *upReader) noteHidden(token string) {
	if !isComment(token) {
		r.skipsStatement, r.hidden = r.skipsStatement || r.down && token != ";", cmp.Or(r.hidden, r.wordyMarker)
		return
	}
	text := textOf(token)
	isLine := strings.HasPrefix(token, "--")
	isUp, isDown := isLine && upMarker.MatchString(text), isLine && downMarker.MatchString(text)
	why := swallowing(token)
	switch {
	case isLine && r.down && !isUp && !isDown:
		return
	case isDown && r.down && r.skipsStatement:
		why = "is a second marker of the Down part, and the SQL since the first is skipped too: delete one of them"
	case (isUp && r.down || isDown) && !bareMarker().MatchString(text):
		r.wordyMarker = r.refusal(token, "begins as a marker does, and so decides whether the SQL after it runs: delete the words after the marker, or reword the remark")
	}
	if why != "" {
		r.hidden = cmp.Or(r.hidden, r.refusal(token, why))
	}
	r.skipsStatement = r.skipsStatement || hasStatement().MatchString(token)
}

// flaw says why a file that has been read whole would be counted without having run, or is nil.
func (r *upReader) flaw() error {
	if r.hidden == nil && r.skipsStatement && !doesSomething(r.up.String()) {
		return errors.New("all of its SQL is in a comment or after the marker of its Down part, so none would run: " +
			"put the marker after the SQL that is to run. If none is, or if another fleet has had this migration, delete that SQL")
	}
	return r.hidden
}

// doesSomething reports whether a script has a statement, besides those that a migration ignores.
func doesSomething(script string) bool {
	return slices.ContainsFunc(actionsOf(script), func(a action) bool {
		return !slices.Contains([]string{"begin", "commit", "end"}, a.words[0]) && !a.says("pragma", "foreign_keys")
	})
}

// CheckRunsWhole fails unless SQLite would run all of a script that has no Down part, and the script has a statement.
// A statement that is commented out must begin its comment.
func CheckRunsWhole(script string) error {
	for _, at := range token.FindAllStringIndex(script, -1) {
		comment := script[at[0]:at[1]]
		if !isComment(comment) {
			continue
		}
		why := swallowing(comment)
		if why == "" && afterWords().MatchString(comment) {
			why = "goes on through a statement: give the statement a line of its own, or delete it"
		}
		if why != "" {
			return refusalAt(1+strings.Count(script[:at[0]], "\n"), comment, why)
		}
	}
	if !doesSomething(script) {
		return errors.New("it has no statement outside its comments")
	}
	return nil
}

func refusalAt(line int, comment, why string) error {
	return fmt.Errorf("line %d, %.80q, %s", line, strings.TrimSpace(comment), why)
}
