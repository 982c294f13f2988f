package migration

import (
	"slices"
	"strings"
)

// action is what one statement of a script does, as far as its text shows. Its names are as plain returns them.
type action struct {
	// verb is create, drop, rename, insert, update or delete. It is empty for any other statement.
	verb string
	on   object
	// newName is that of a rename.
	newName string
	// words has all the tokens, and rest those after the name of the table, index, view or trigger.
	words, rest []string
	// spelled and newSpelled are on.name and newName in the case in which they are written.
	spelled, newSpelled string
	// temporary and permanent say that the statement has put its name in that schema.
	temporary, permanent bool
	line                 int
}

// object is a table, index, view, trigger or column. Only a column has a table.
type object struct{ kind, table, name string }

func tableNamed(name string) object { return object{kind: "table", name: name} }

func (o object) String() string {
	return "the " + o.kind + " " + strings.TrimPrefix(o.table+"."+o.name, ".")
}

func (a action) writesRows() bool {
	return a.verb == "insert" || a.verb == "update" || a.verb == "delete"
}

func (a action) mentions(word string) bool { return slices.Contains(a.rest, word) }

// assigns reports whether an UPDATE sets a column.
func (a action) assigns(column string) bool {
	return a.verb == "update" && (a.says("set", column, "=") || a.says(",", column, "="))
}

func (a action) says(phrase ...string) bool {
	for rest := a.rest; len(rest) >= len(phrase); rest = rest[1:] {
		if slices.Equal(rest[:len(phrase)], phrase) {
			return true
		}
	}
	return false
}

// literals returns the numbers and strings.
func (a action) literals() []string {
	return slices.DeleteFunc(slices.Clone(a.rest), func(word string) bool { return strings.IndexAny(word, "'0123456789") != 0 })
}

func actionsOf(script string) (actions []action) {
	script += "\n;"
	var written, lowered []string
	line, counted := 1, 0
	for _, at := range token.FindAllStringIndex(script, -1) {
		t := script[at[0]:at[1]]
		if isComment(t) || t == ";" && written == nil {
			continue
		}
		if written == nil {
			line, counted = line+strings.Count(script[counted:at[0]], "\n"), at[0]
		}
		if written, lowered = append(written, t), append(lowered, strings.ToLower(t)); isComplete(lowered) {
			actions = appendAction(actions, actionOf(written, line))
			written, lowered = nil, nil
		}
	}
	return actions
}

// appendAction makes one action of a run of inserts into a table.
func appendAction(actions []action, a action) []action {
	if n := len(actions); n > 0 && a.verb == "insert" && actions[n-1].verb == a.verb && actions[n-1].on == a.on {
		last := &actions[n-1]
		last.words, last.rest = append(last.words, a.words...), append(last.rest, a.rest...)
		return actions
	}
	return append(actions, a)
}

// actionOf follows https://sqlite.org/syntax/sql-stmt.html as far as the names.
func actionOf(statement []string, line int) action {
	a, p := action{words: plainAll(statement), line: line}, &parser{rest: statement}
	if p.take("with") != "" {
		p.skipTableExpressions()
	}
	switch verb := p.take("create", "drop", "alter", "insert", "replace", "update", "delete"); verb {
	case "":
	case "create", "drop":
		p.temporary = strings.HasPrefix(p.take("temp", "temporary", "unique", "virtual"), "temp")
		a.verb, a.on.kind = verb, p.take("table", "index", "view", "trigger")
		if p.take("if") != "" {
			p.take("not")
			p.take("exists")
		}
		a.spelled = p.name()
	case "alter":
		p.take("table")
		p.alteration(&a, p.name())
	default:
		if p.take("or") != "" {
			p.name()
		}
		p.take("into", "from")
		a.verb, a.on.kind, a.spelled = strings.Replace(verb, "replace", "insert", 1), "table", p.name()
	}
	a.on.name, a.newName, a.rest, a.temporary = plain(a.spelled), plain(a.newSpelled), plainAll(p.rest), p.temporary
	a.permanent = p.permanent
	return a
}

func plainAll(tokens []string) []string {
	words := make([]string, len(tokens))
	for i, t := range tokens {
		words[i] = plain(t)
	}
	return words
}

// parser has the tokens that are left of a statement.
type parser struct {
	rest                 []string
	temporary, permanent bool
}

// take returns the next token, in lower case, if it is one of the keywords.
func (p *parser) take(keywords ...string) (taken string) {
	if len(p.rest) > 0 && slices.Contains(keywords, strings.ToLower(p.rest[0])) {
		taken, p.rest = strings.ToLower(p.rest[0]), p.rest[1:]
	}
	return taken
}

// name returns the next one, without its schema and quotes.
func (p *parser) name() (name string) {
	if len(p.rest) > 0 {
		name, p.rest = strings.Trim(p.rest[0], "'\"`[]"), p.rest[1:]
	}
	if p.take(".") != "" {
		p.temporary = p.temporary || strings.EqualFold(name, "temp")
		p.permanent = p.permanent || strings.EqualFold(name, "main")
		return p.name()
	}
	return name
}

// skipTableExpressions goes past the last closing parenthesis of a WITH clause.
func (p *parser) skipTableExpressions() {
	for depth := 0; len(p.rest) > 1; {
		t, next := p.rest[0], p.rest[1]
		switch p.rest = p.rest[1:]; t {
		case "(":
			depth++
		case ")":
			if depth--; depth == 0 && next != "," && !strings.EqualFold(next, "as") {
				return
			}
		}
	}
}

// alteration reads what follows the table's name in an ALTER TABLE.
func (p *parser) alteration(a *action, table string) {
	a.verb = strings.Replace(p.take("add", "drop", "rename"), "add", "create", 1)
	if p.take("to") != "" {
		a.on.kind, a.spelled, a.newSpelled = "table", table, p.name()
		return
	}
	if p.take("constraint", "check") != "" {
		a.verb = ""
		return
	}
	p.take("column")
	a.on, a.spelled = object{kind: "column", table: plain(table)}, p.name()
	if p.take("to") != "" {
		a.newSpelled = p.name()
	}
}
