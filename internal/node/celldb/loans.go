package celldb

import (
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// step is one thing that a statement does: verb is writes, or SQLite's word for what is done to a savepoint.
type step struct{ verb, savepoint string }

const writes, begins, releases, rollsBack = "writes", "BEGIN", "RELEASE", "ROLLBACK"

// steps has those of some statements, in order.
type steps []step

// with takes the authorizer's arguments.
func (all steps) with(action sqlite3.AuthorizerActionCode, first, second string) steps {
	switch action {
	case sqlite3.AUTH_SAVEPOINT:
		return append(all, step{first, strings.ToLower(second)})
	case sqlite3.AUTH_INSERT, sqlite3.AUTH_UPDATE, sqlite3.AUTH_DELETE:
		if len(all) == 0 || all[len(all)-1].verb != writes {
			return append(all, step{verb: writes})
		}
	}
	return all
}

func (all steps) undoes() bool {
	return slices.ContainsFunc(all, func(s step) bool { return s.verb == rollsBack })
}

// changes is what the app may have changed: any memo if it has written, and else those of some keys.
type changes struct {
	wrote bool
	keys  []string
}

func (c *changes) add(other changes) {
	c.wrote, c.keys = c.wrote || other.wrote, append(c.keys, other.keys...)
}

type savepoint struct {
	name string
	// Both leave out what is within a later savepoint.
	changed changes
	lent    map[string]bool
}

// loans follows the app's savepoints, for bundles that cannot forget all memos by themselves.
type loans struct {
	open []savepoint
	// lent is as in a savepoint, for the time outside all.
	lent   map[string]bool
	undone changes
	// hasLent says that the app has got a memo, before which it can have changed none.
	hasLent bool
}

func (l *loans) run(all steps) {
	for _, s := range all {
		switch s.verb {
		case writes:
			l.change(changes{wrote: true})
		case begins:
			l.open = append(l.open, savepoint{name: s.savepoint})
		case releases:
			changed, _ := l.end(s.savepoint)
			l.change(changed)
		case rollsBack:
			if changed, found := l.end(s.savepoint); found {
				l.undone.add(changed)
				l.open = append(l.open, savepoint{name: s.savepoint})
			}
		}
	}
}

func (l *loans) change(c changes) {
	if len(l.open) > 0 {
		l.open[len(l.open)-1].changed.add(c)
	}
}

// end closes the latest savepoint of a name and all after it.
func (l *loans) end(name string) (changed changes, found bool) {
	for i, s := range slices.Backward(l.open) {
		if changed.add(s.changed); s.name == name {
			l.open = l.open[:i]
			return changed, true
		}
	}
	return changes{}, false
}

func (l *loans) lend(key string) {
	lent := &l.lent
	for i := range l.open {
		if (*lent)[key] {
			return
		}
		lent = &l.open[i].lent
	}
	if *lent == nil {
		*lent = map[string]bool{}
	}
	if !(*lent)[key] {
		(*lent)[key] = true
		l.change(changes{keys: []string{key}})
	}
}

// LendMemo notes that the app gets the memo of a key. It returns those that savepoints have undone since the last call:
// all if one had a write, and else the ones that the app got only within them.
func (s *Session) LendMemo(key string) (undone []string, all bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	since := s.loans.undone
	if !s.loans.hasLent {
		since = changes{}
	}
	s.loans.undone, s.loans.hasLent = changes{}, true
	s.loans.lend(key)
	return since.keys, since.wrote
}
