package fleet

import (
	"cmp"
	"slices"
	"strings"
)

// Authors returns the people who have something in a release that no earlier release has brought to every cell: its program,
// or a change of settings. So an author stays one when somebody else changes a setting, or deploys the same program.
// A rollback to what is proven has none, and a catch-up also has those of the release that it repeats.
func (f Fleet) Authors(r Release) (people []string) {
	if r.SkipsStops() {
		return nil
	}
	provenBefore := func(e Release) bool { return e.Number < r.Number && f.proven(e) }
	live, _ := f.lastRelease(provenBefore)
	_, programProven := f.lastRelease(func(e Release) bool { return provenBefore(e) && e.Digest == r.Digest })
	if repeated := f.withoutCatchUps(r); repeated.Number != r.Number {
		people = f.Authors(repeated)
	}
	var previous Release
	for _, e := range f.Releases {
		bringsProgram := !programProven && e.Digest == r.Digest
		bringsSettings := e.Number > live.Number && slices.ContainsFunc(e.Config.differences(previous.Config), func(name string) bool {
			return slices.Contains(r.Config.differences(live.Config), name) && !slices.Contains(r.Config.differences(e.Config), name)
		})
		if e.Number == r.Number || e.Number == r.RollbackTo || e.Number < r.Number && (bringsProgram || bringsSettings) {
			people = append(people, e.person())
		}
		previous = e
	}
	slices.Sort(people)
	return slices.DeleteFunc(slices.Compact(people), func(person string) bool { return person == "" })
}

func (f Fleet) isAuthor(who Actor, r Release) bool { return slices.Contains(f.Authors(r), who.Person) }

// isImpartialAdmin reports whether an actor is an admin, and no author of a release or of any later one. A sound rollback
// has no authors, so the release before it counts too: nobody becomes impartial by rolling their own release back.
func (f Fleet) isImpartialAdmin(who Actor, since int) bool {
	for _, r := range slices.Backward(f.Releases) {
		if f.isAuthor(who, r) {
			return false
		} else if r.Number <= since && !r.SkipsStops() {
			break
		}
	}
	return who.Admin
}

// person goes by the token's name for a release of 0.5.0.
func (r Release) person() string {
	name, _, _ := strings.Cut(r.By, " ")
	return cmp.Or(r.Person, name)
}
