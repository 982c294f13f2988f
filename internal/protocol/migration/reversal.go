package migration

import (
	"fmt"
	"slices"
	"strings"
)

// This file finds a Down part by what it does: it takes back an earlier statement whose work has served no purpose meanwhile.

// checkReversals fails if a script takes back one of its own statements.
func checkReversals(script string) error {
	if !mayTakeBack(script) {
		return nil
	}
	actions := actionsOf(script)
	did, undo, found := idleDelete(actions)
	for i := 0; i < len(actions) && !found; i++ {
		did = i
		undo, found = reversalOf(actions, i)
	}
	if !found {
		return nil
	}
	return fmt.Errorf("line %d takes back what line %d did to %s, as SQL that undoes a migration does: write `-- migrate:down` on a line "+
		"where that SQL begins, to skip it, or as the last line, if all is meant to run or cells have already run it", actions[undo].line, actions[did].line, actions[did].on)
}

// mayTakeBack spares most long scripts the parsing.
func mayTakeBack(script string) bool {
	script = strings.ToLower(script)
	return strings.Contains(script, "drop") || strings.Contains(script, "delete") || strings.Contains(script, "rename")
}

// dropsMovedData reports whether a script drops a table or column into which the one before it has copied data, and takes that nowhere else.
func dropsMovedData(earlier, script string) bool {
	if !mayTakeBack(script) {
		return false
	}
	before := actionsOf(earlier)
	both := slices.Concat(before, actionsOf(script))
	for i, made := range before {
		if made.verb != "create" || !slices.ContainsFunc(before[i:], func(a action) bool { return copiesInto(a, made.on) }) {
			continue
		}
		if undo, found := reversalOf(both, i); found && undo >= len(before) {
			return true
		}
	}
	return false
}

func copiesInto(a action, o object) bool {
	if o.kind == "column" {
		return a.on == tableNamed(o.table) && a.assigns(o.name)
	}
	return a.on == o && o.kind == "table" && a.mentions("select")
}

// reversalOf returns the index of the action that takes back another.
func reversalOf(actions []action, i int) (undo int, found bool) {
	a, later := actions[i], actions[i+1:]
	undo = -1
	switch a.verb {
	case "create":
		undo = idleDrop(a, later)
	case "rename":
		undo = renamingBack(a, later)
	}
	return i + 1 + undo, undo >= 0 && a.on.kind != "" && !isScratch(actions, a.on)
}

func isScratch(actions []action, o object) bool {
	return slices.ContainsFunc(actions, func(a action) bool { return a.on == o && a.temporary })
}

// idleDrop finds the statement that drops what another has made, unless that was of use in between.
func idleDrop(made action, later []action) int {
	end := slices.IndexFunc(later, func(a action) bool {
		return (a.verb == "drop" || a.verb == "rename") && (a.on == made.on || a.on == tableNamed(made.on.table))
	})
	if end < 0 || later[end].verb != "drop" || later[end].on != made.on {
		return -1
	}
	between := later[:end]
	// Generators drop an index, view or trigger that is in their way, and make it again.
	remade := slices.ContainsFunc(later[end:], func(a action) bool {
		return a.verb == "create" && a.on == made.on && a.words[1] == made.words[1] && slices.Equal(a.rest, made.rest)
	}) &&
		!slices.ContainsFunc(between, func(a action) bool { return copiesInto(a, made.on) })
	if remade || isAssertion(made, between) || slices.ContainsFunc(between, func(a action) bool { return uses(a, made) }) {
		return -1
	}
	return end
}

// uses reports whether a statement gives a purpose to something that is made only for a while.
func uses(a, made action) bool {
	o := made.on
	if !a.writesRows() && (a.verb != "create" || !copiesInto(a, a.on)) {
		return false
	}
	switch o.kind {
	case "table":
		// To delete the rows that a table has is how they are moved there. To delete the others is how they are picked.
		return a.on != o && a.mentions(o.name) && (a.verb != "delete" || a.says("not", "in") || a.says("not", "exists"))
	case "column":
		return !a.assigns(o.name) && (a.mentions(o.name) || a.says("*", "from", o.table))
	case "view":
		return slices.Contains(a.words, o.name)
	}
	on := slices.Index(made.rest, "on")
	return on >= 0 && slices.Contains(a.words, made.rest[on+1])
}

// isAssertion reports whether a table is made only so that its constraints can fail the migration.
func isAssertion(made action, between []action) bool {
	return made.on.kind == "table" && made.mentions("check") && len(between) > 0 &&
		!slices.ContainsFunc(between, func(a action) bool { return !copiesInto(a, made.on) })
}

// renamingBack finds the statement that gives a table or column its old name again. A change of case needs two steps, and is none.
func renamingBack(renamed action, later []action) int {
	now := renamed.on
	now.name = renamed.newName
	end := slices.IndexFunc(later, func(a action) bool { return a.on == now && !a.writesRows() })
	if end < 0 || later[end].newSpelled != renamed.spelled {
		return -1
	}
	return end
}

// idleDelete finds a statement that deletes the rows which another has inserted, before anything has read them.
func idleDelete(actions []action) (insert, deletion int, found bool) {
	const mostCompared = 32 // A seed may have very many statements of both kinds.
	unread := map[string][]int{}
	for i, a := range actions {
		for _, word := range a.rest {
			if word != a.on.name && a.on.kind == "table" {
				delete(unread, word)
			}
		}
		switch inserts := unread[a.on.name]; a.verb {
		case "insert":
			unread[a.on.name] = append(inserts, i)
		case "delete":
			for _, j := range inserts[max(len(inserts)-mostCompared, 0):] {
				if deletesRowsOf(a, actions[j]) && !isScratch(actions, a.on) {
					return j, i, true
				}
			}
		case "create", "drop", "rename":
			delete(unread, a.on.name)
		}
	}
	return 0, 0, false
}

// deletesRowsOf reports whether a DELETE has no condition, or asks only for values that an INSERT has given.
func deletesRowsOf(deletion, insert action) bool {
	if !deletion.mentions("where") {
		return true
	}
	asked := deletion.literals()
	if len(asked) == 0 || insert.mentions("select") || slices.ContainsFunc([]string{"select", "not", "<", ">", "!"}, deletion.mentions) {
		return false
	}
	if slices.Index(insert.rest, "(") == 0 { // It names its columns.
		asked = append(asked, deletion.rest[slices.Index(deletion.rest, "where")+1])
	}
	return !slices.ContainsFunc(asked, func(word string) bool { return !insert.mentions(word) })
}
