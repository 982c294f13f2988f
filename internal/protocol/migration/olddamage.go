package migration

import (
	"fmt"
	"slices"
)

// This file has what an earlier version of Sluice has let into a fleet, and a new program must settle. It never stops a node or a rollback.

// maxConversionBytes bounds List.Conversions, which goes into a verdict.
const maxConversionBytes = 8 << 10

// ChoosesTimes reports whether one of some scripts sets the form in which cells store times.
func ChoosesTimes(scripts []string) bool {
	return slices.ContainsFunc(scripts, func(script string) bool {
		return slices.ContainsFunc(actionsOf(script), func(a action) bool { return a.words[0] == "pragma" && a.says("sluice_times") })
	})
}

// TimesObjection is empty unless the list LeavesTimes. It is settled once the list has been tried.
func (l List) TimesObjection() (objection string, settled bool) {
	if !l.LeavesTimes || !l.Tried {
		return "", !l.LeavesTimes
	}
	return fmt.Sprintf("this fleet stores times in the form of Sluice 0.3.0, in which they sort wrongly: append the migration `PRAGMA sluice_times = fixed;%s`, "+
		"convert any other column that holds a time.Time in it by sluice_time(COLUMN), and end it with the line `-- migrate:down`", l.Conversions), true
}

// ApartObjection names a migration that cells have run without a TEMP object which a new cell still has for it. It is settled once the list has been tried.
func (l Ledger) ApartObjection(list List) (objection string, settled bool) {
	for _, flaw := range list.Flaws {
		switch {
		case flaw.Drops == "" || flaw.Needs || flaw.Number > len(l) || !l.mayRunApart(flaw):
		case !list.Tried:
			return "", false
		default:
			return flaw.String() + ", which is allowed although cells have run it", true
		}
	}
	return "", true
}

// Mend says that a migration begins by dropping TEMP objects that earlier ones have left.
type Mend struct {
	// Number counts from 1, and Since is that of the last migration to have left one of the objects.
	Number int `json:"number"`
	Since  int `json:"since"`
	// Without is the digest of the rest of the script.
	Without Digest `json:"without"`
}

// isMended reports whether a list's migration is the ledger's, but for dropping what only new cells have had for it. To the others it is the same.
func (l Ledger) isMended(list List, number int) bool {
	return slices.ContainsFunc(list.Mends, func(m Mend) bool {
		return m.Number == number && 1 <= m.Since && m.Since < number && number <= len(l) && l.ranApart(m.Since, number) && l[number-1].admits(m.Without)
	})
}

// mendsOf returns a Mend for each statement with which a script begins, as long as those drop what is left.
func (left leftovers) mendsOf(number int, script string) (mends []Mend) {
	if len(left) == 0 {
		return nil
	}
	rest, since := tokens(script), 0
	for _, a := range actionsOf(script) {
		i := slices.IndexFunc(left, func(l leftover) bool { return l.isDroppedBy(a) })
		if i < 0 {
			break
		}
		rest, since = rest[slices.Index(rest, ";")+1:], max(since, left[i].from)
		mends = append(mends, Mend{Number: number, Since: since, Without: digest(rest)})
	}
	return mends
}
