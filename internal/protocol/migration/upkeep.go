package migration

import (
	"slices"
	"strings"
)

// IndexUpkeep takes the definitions of the triggers on a conversion's table, and the names of the cell's full-text indexes in lower case.
// It returns a TEMP twin of each trigger, with only its statements on those indexes that are given a converted column. A trigger without any has no twin.
func (c Conversion) IndexUpkeep(definitions, indexes []string) (twins []Twin) {
	var triggers []updateTrigger
	affected := map[string]bool{}
	for _, definition := range definitions {
		t := updateTriggerOf(definition)
		triggers = append(triggers, t)
		for _, step := range t.steps {
			if table := tableWrittenBy(step); slices.Contains(indexes, table) && c.isNamedIn(step) {
				affected[table] = true
			}
		}
	}
	for _, t := range triggers {
		if kept := slices.DeleteFunc(t.steps, func(step string) bool { return !affected[tableWrittenBy(step)] }); len(kept) > 0 {
			twins = append(twins, Twin{Create: "CREATE TEMP" + t.head + " " + strings.Join(kept, "") + " END", Drop: "DROP TRIGGER temp." + t.name})
		}
	}
	return twins
}

// Twin has the statements that make and remove a TEMP trigger.
type Twin struct{ Create, Drop string }

func (c Conversion) isNamedIn(statement string) bool {
	return slices.ContainsFunc(tokens(statement), func(t string) bool { return slices.Contains(c.Columns, plain(t)) })
}

// updateTrigger has parts of a definition as they are written. Its head goes from after CREATE to after BEGIN, and each step ends with its semicolon.
type updateTrigger struct {
	name, head string
	steps      []string
}

// updateTriggerOf takes a definition as SQLite keeps it, which begins CREATE TRIGGER name. A trigger on another event has no steps.
func updateTriggerOf(definition string) (t updateTrigger) {
	const atName = 2
	spans := slices.DeleteFunc(token.FindAllStringIndex(definition, -1), func(at []int) bool { return isComment(definition[at[0]:]) })
	word := func(i int) string { return strings.ToLower(definition[spans[i][0]:spans[i][1]]) }
	isOnUpdate, stepFrom := false, 0
	for i := atName + 1; i < len(spans)-1; i++ {
		switch end := spans[i][1]; {
		case stepFrom > 0 && word(i) == ";":
			t.steps, stepFrom = append(t.steps, definition[stepFrom:end]), end
		case stepFrom > 0:
		case word(i) == "update":
			isOnUpdate = true
		case isOnUpdate && word(i) == "begin" && slices.Contains(stepVerbs, word(i+1)): // A column may be named begin.
			t.name, t.head, stepFrom = definition[spans[atName][0]:spans[atName][1]], definition[spans[0][1]:end], end
		case word(i) == "on" && !isOnUpdate:
			return t
		}
	}
	return t
}

var stepVerbs = []string{"insert", "replace", "update", "delete", "select", "values", "with"}

// tableWrittenBy returns the name in lower case, or nothing for a trigger's step that only reads.
func tableWrittenBy(step string) string {
	p := &parser{rest: tokens(step)}
	if p.take("insert", "replace", "update", "delete") == "" {
		return ""
	}
	if p.take("or") != "" {
		p.name()
	}
	p.take("into", "from")
	return plain(p.name())
}
