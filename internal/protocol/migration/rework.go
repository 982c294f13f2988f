package migration

import (
	"slices"
	"strings"
)

// SQL that changes the same data twice may be sound work, or an Up part with its Down part. Only its author can tell.

// reworks reports whether a script does so.
func reworks(script string) bool {
	if !mayTakeBack(script) && strings.Count(strings.ToLower(script), "update") < 2 {
		return false
	}
	actions := actionsOf(script)
	return rewritesTwice(actions) || rebuildsWithLess(actions) || copiesBack(actions)
}

// rewritesTwice reports whether a column is twice computed from itself, or is given a value that it has just been changed from.
func rewritesTwice(actions []action) bool {
	type change struct {
		column   object
		from, to string
	}
	seen := map[change]bool{}
	for _, a := range actions {
		for name, value := range a.assignments() {
			c := change{column: object{"column", a.on.name, name}}
			switch where := slices.Index(a.rest, "where"); {
			case slices.Contains(value, name):
			case a.says("where", name, "="):
				c.from, c.to = strings.Join(a.rest[where+3:len(a.rest)-1], " "), strings.Join(value, " ")
			default:
				continue
			}
			if seen[change{c.column, c.to, c.from}] {
				return true
			}
			seen[c] = true
		}
	}
	return false
}

// assignments returns the expression that an UPDATE gives to each column.
func (a action) assignments() map[string][]string {
	if a.verb != "update" {
		return nil
	}
	all, clause := map[string][]string{}, a.rest[slices.Index(a.rest, "set")+1:]
	depth, start := 0, 0
	for i, word := range clause {
		ends := slices.Contains([]string{"from", "where", "returning", ";"}, word)
		switch {
		case word == "(":
			depth++
		case word == ")":
			depth--
		case depth == 0 && (ends || word == ","):
			if i-start > 2 && clause[start+1] == "=" {
				all[clause[start]] = clause[start+2 : i]
			}
			if start = i + 1; ends {
				return all
			}
		}
	}
	return all
}

// rebuildsWithLess reports whether a table is made twice, and ends without something that it had the first time.
func rebuildsWithLess(actions []action) bool {
	first, last := map[string][]string{}, map[string][]string{}
	for _, a := range actions {
		name, definition := a.on.name, a.rest
		if a.on.kind != "table" || a.writesRows() || a.temporary {
			continue
		}
		if a.verb != "create" {
			name, definition = a.newName, last[name]
			delete(last, a.on.name)
		}
		if name != "" && definition != nil {
			if last[name] = definition; first[name] == nil {
				first[name] = definition
			}
		}
	}
	for name, definition := range last {
		if slices.ContainsFunc(first[name], func(word string) bool { return !slices.Contains(definition, word) }) {
			return true
		}
	}
	return false
}

// copiesBack reports whether rows go to a new table, and from there back to the very table that they came from, before the new one is dropped.
func copiesBack(actions []action) bool {
	// sources has the words of the statements that have filled each new table.
	sources, returned := map[string][]string{}, map[string]bool{}
	for _, a := range actions {
		name := a.on.name
		_, isNew := sources[name]
		switch {
		case a.on.kind != "table":
		case a.verb == "drop" && returned[name]:
			return true
		case a.verb == "drop", a.verb == "rename":
			delete(sources, name)
			for table, words := range sources {
				sources[table] = slices.DeleteFunc(words, func(word string) bool { return word == name })
			}
		case a.verb == "create" && !a.temporary, isNew:
			sources[name] = append(sources[name], a.rest...)
		case a.verb == "insert":
			for table, words := range sources {
				returned[table] = returned[table] || a.says("from", table) && slices.Contains(words, name)
			}
		}
	}
	return false
}
