package migration

import (
	"fmt"
	"slices"
)

// No text shows whether its second half is a Down part. But of an Up part and its Down part, one does more than add. So a script that does must say where it ends.

// onlyAdds reports whether no statement of a script removes or changes what a cell has.
func onlyAdds(script string) bool {
	return !slices.ContainsFunc(actionsOf(script), action.doesMoreThanAdd)
}

func (a action) doesMoreThanAdd() bool {
	switch {
	case a.temporary, a.verb == "create":
		return false
	case a.verb == "insert":
		// A full-text index takes commands through a column that has the table's name.
		commands := a.says("(", a.on.name) && (a.says("'delete'") || a.says("'delete-all'"))
		return commands || a.says("replace", "into") || a.says("do", "update")
	case a.verb == "":
		return a.words[0] == "alter"
	}
	return true
}

// Unended has the numbers of some migrations that do not say where they end, in order. A fleet that has no data takes them.
type Unended []int

// Objection says why data must not come into such a fleet, if it has had only so many migrations. Otherwise it is empty.
func (u Unended) Objection(had int) string {
	return u.objection(func(number int) bool { return number > had })
}

// Unended says why a release must not be given cells that may have data: a migration that is new to them does not say where it ends. Otherwise it is empty.
func (l Ledger) Unended(list List) string {
	return list.Unended.objection(func(number int) bool { return l.lacks(list, number) })
}

func (u Unended) objection(isNew func(number int) bool) string {
	i := slices.IndexFunc(u, isNew)
	if i < 0 {
		return ""
	}
	return fmt.Sprintf("migration %d drops, renames, updates, deletes or replaces, so it must say where it ends: "+
		"write the line `-- migrate:down` where SQL that undoes it begins, or as its last line if all is meant to run", u[i])
}
