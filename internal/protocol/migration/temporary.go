package migration

import (
	"fmt"
	"regexp"
	"slices"
)

// A TEMP object lasts for as long as a cell migrates. So a later migration finds it in a cell that runs both at once, and not in one that runs them apart.

var (
	temporaryWord = regexp.MustCompile(`(?i)\btemp(orary)?\b`)
	// sharingMarker says that a migration is right whether or not it finds what earlier ones have left.
	sharingMarker = regexp.MustCompile(`(?m)^[ \t]*--[ \t]*sluice:shares-temp\s*$`)
)

// leftover is a TEMP object, and the index of the script that has made it.
type leftover struct {
	object
	script int
}

// encounter is a statement that finds a leftover of an earlier script.
type encounter struct {
	with         leftover
	script, line int
	// needed says that the statement fails without it.
	needed bool
}

// checkTemporaries fails if a migration can run both with and without a TEMP object of an earlier one, and may not do the same.
func checkTemporaries(scripts []string) error {
	if len(scripts) < 2 || !slices.ContainsFunc(scripts[:len(scripts)-1], temporaryWord.MatchString) {
		return nil
	}
	all := encountersIn(scripts)
	// joined[i] says that no cell can stop after script i.
	joined := make([]bool, len(scripts))
	for _, e := range all {
		for i := e.with.script; e.needed && i < e.script; i++ {
			joined[i] = true
		}
	}
	for _, e := range all {
		if slices.Contains(joined[e.with.script:e.script], false) && !sharingMarker.MatchString(scripts[e.script]) {
			return fmt.Errorf("migration %d: line %d meets the TEMP %s %s, which migration %d leaves, only in cells that run both at once, so cells would differ: "+
				"begin it with `DROP %[3]s IF EXISTS temp.%[4]s;`, or give it the line `-- sluice:shares-temp` if that is meant or cells have already run it",
				e.script+1, e.line, e.with.kind, e.with.name, e.with.script+1)
		}
	}
	return nil
}

// encountersIn returns the first of each script with each leftover, in a cell that runs them all at once.
func encountersIn(scripts []string) (all []encounter) {
	var left []leftover
	lasting := map[string]bool{}
	for i, script := range scripts {
		met := map[leftover]bool{}
		for _, a := range actionsOf(script) {
			for _, l := range left {
				if meets, needs := a.meets(l.object, lasting[l.name]); meets && l.script < i && !met[l] {
					all, met[l] = append(all, encounter{l, i, a.line, needs}), true
				}
			}
			// SQLite looks for a name among the TEMP objects first.
			at := slices.IndexFunc(left, func(l leftover) bool { return l.object == a.on && !a.inMain })
			switch {
			case a.verb == "create" && a.temporary && at < 0 && a.on.kind != "column" && a.on.kind != "index":
				left = append(left, leftover{a.on, i})
			case a.verb == "create" && a.temporary && at >= 0: // Later scripts now have it without the earlier one.
				left[at].script = i
			case a.verb == "drop" && at >= 0:
				left = slices.Delete(left, at, at+1)
			case a.verb == "rename" && at >= 0:
				left[at].name = a.newName
			case a.temporary, a.on.kind == "column":
			case a.verb == "create":
				lasting[a.on.name] = true
			case a.verb == "rename":
				lasting[a.newName] = true
			}
		}
	}
	return all
}

// meets reports whether a TEMP object may bear on a statement, and whether that fails without it. hides says that the cell may have another of its name.
func (a action) meets(o object, hides bool) (meets, needs bool) {
	isTarget := a.on.name == o.name && a.on.kind != "column"
	switch {
	case a.verb == "drop" && isTarget && slices.Contains(a.words, "exists"):
		return hides && !a.temporary && !a.inMain, false
	case a.verb == "create" && isTarget, a.newName == o.name && a.on.kind == "table":
		return true, false
	case o.kind == "trigger" && !isTarget:
		return a.writesRows(), false
	case hides:
		return slices.Contains(a.words, o.name), false
	}
	// A view or a trigger can be made without the tables that it names.
	reads := a.on.kind != "view" && a.on.kind != "trigger" && slices.ContainsFunc([]string{"from", "join", "in"}, func(word string) bool {
		return a.says(word, o.name) || a.says(word, "temp", ".", o.name)
	})
	return isTarget || reads, true
}
