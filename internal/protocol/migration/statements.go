package migration

import (
	"regexp"
	"slices"
	"strings"
)

// These bound the statements that are kept of one program.
const (
	MaxStatements     = 500
	maxStatementBytes = 4 << 10
	maxTotalBytes     = 128 << 10
)

// Statements is the SQL by which a program has read and written its cells, in the order in which it was first seen.
// Each value in it is a parameter, so it holds no user's data.
type Statements []string

// Omitted stands among Statements for all those that could not be kept.
const Omitted = "..."

const name = `(?:"[^"]*")+|` + "(?:`[^`]*`)+" + `|\[[^\]]*\]|[A-Za-z_[:^ascii:]][\w$[:^ascii:]]*`

var (
	// piece matches, in its groups: space or a comment; a string, blob, number or parameter; and the end of a statement.
	piece = regexp.MustCompile(`((?:\s|--[^\n]*|(?s:/\*.*?(?:\*/|\z)))+)|([xX]?(?:'[^']*')+|\.?\d[\w.]*|[?:@$]\w*)|(;)|` + name + `|.`)
	// Lists of values and of rows differ in length from call to call, and one of each says as much.
	valueList = regexp.MustCompile(`(?i)\bIN ?\([?, ]+\)`)
	rowList   = regexp.MustCompile(`(\([?, ]+\))(?: ?, ?\([?, ]+\))+`)
	access    = regexp.MustCompile(`(?i)^(?:SELECT|INSERT|REPLACE|UPDATE|DELETE|WITH)\b`)
	write     = regexp.MustCompile(`(?i)^(?:INSERT|REPLACE|UPDATE|DELETE)\b`)
	insert    = regexp.MustCompile(`(?i)\b(?:INSERT(?: OR \w+)?|REPLACE) INTO ?(?:main\.)?(` + name + `)(?: AS \w+)? ?(?:\(([^)]*)\)|(DEFAULT))?`)
	names     = regexp.MustCompile(name)
)

// StatementsOf returns the statements of a script that read or write rows.
func StatementsOf(script string) (found Statements) {
	var text strings.Builder
	end := func() {
		statement := rowList.ReplaceAllString(valueList.ReplaceAllString(strings.TrimSpace(text.String()), "IN (?)"), "$1")
		if access.MatchString(statement) {
			found = append(found, statement)
		}
		text.Reset()
	}
	for _, match := range piece.FindAllStringSubmatch(script, -1) {
		switch {
		case match[1] != "":
			text.WriteByte(' ')
		case match[2] != "":
			text.WriteByte('?')
		case match[3] != "":
			end()
		default:
			text.WriteString(match[0])
		}
	}
	end()
	return found
}

// With returns s and those of more that are new, or Omitted for those that have no room. It leaves s unchanged.
func (s Statements) With(more Statements) Statements {
	var bytes int
	for _, statement := range s {
		bytes += len(statement)
	}
	s = slices.Clip(s)
	for _, statement := range more {
		fits := len(s) < MaxStatements && len(statement) <= maxStatementBytes && bytes+len(statement) <= maxTotalBytes
		switch {
		case slices.Contains(s, statement):
		case fits:
			s, bytes = append(s, statement), bytes+len(statement)
		case !slices.Contains(s, Omitted):
			s = append(s, Omitted)
		}
	}
	return s
}

// Insert is a statement that names the columns which it fills. Its names are in lower case.
type Insert struct {
	Table   string
	Columns []string
}

// InsertOf reports false for any other statement, and for an insert that fills every column.
func InsertOf(statement string) (Insert, bool) {
	match := insert.FindStringSubmatch(statement)
	if match == nil || match[2]+match[3] == "" {
		return Insert{}, false
	}
	return Insert{Table: plain(match[1]), Columns: namesIn(match[2])}, true
}

// MayHideUseOf reports whether the program may use a table in ways that s does not show. That is so if some statements
// were omitted. It is also so if the program was not seen to insert into the table, and was seen either to use it otherwise or to write nothing at all.
func (s Statements) MayHideUseOf(table string) bool {
	if slices.Contains(s, Omitted) {
		return true
	}
	table = strings.ToLower(table)
	inserts := func(statement string) bool {
		match := insert.FindStringSubmatch(statement)
		return match != nil && plain(match[1]) == table
	}
	mentions := func(statement string) bool { return slices.Contains(namesIn(statement), table) }
	return !slices.ContainsFunc(s, inserts) && (slices.ContainsFunc(s, mentions) || !slices.ContainsFunc(s, write.MatchString))
}

func namesIn(sql string) []string {
	found := names.FindAllString(sql, -1)
	for i := range found {
		found[i] = plain(found[i])
	}
	return found
}

// plain returns a name as SQLite compares it: without quotes, and in one case.
func plain(name string) string { return strings.ToLower(strings.Trim(name, "\"`[]")) }
