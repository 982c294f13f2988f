package celldb

import (
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// touch is one use that a statement makes of a table or a savepoint. kind is reads, writes, or SQLite's word for what is done to a savepoint.
type touch struct{ kind, name string }

const reads, writes = "reads", "writes"

// touches has those of some statements, in order.
type touches []touch

// with takes the authorizer's arguments.
func (all touches) with(action sqlite3.AuthorizerActionCode, first, second string) touches {
	t := touch{writes, first}
	switch action {
	case sqlite3.AUTH_SAVEPOINT:
		return append(all, touch{first, strings.ToLower(second)})
	case sqlite3.AUTH_READ:
		t.kind = reads
	case sqlite3.AUTH_INSERT, sqlite3.AUTH_UPDATE, sqlite3.AUTH_DELETE:
	default:
		return all
	}
	t.name = strings.ToLower(t.name)
	for _, earlier := range slices.Backward(all) {
		if earlier == t {
			return all
		} else if earlier.kind != reads && earlier.kind != writes {
			break
		}
	}
	return append(all, t)
}

// tableLog says which tables the app has read, and in which a ROLLBACK TO has undone its writes.
type tableLog struct {
	open []savepoint
	// lent is as in a savepoint, for the time outside all.
	lent map[string]bool
	// read is nil until somebody asks. It has the count of statements at each table's latest read, and undone that of rollbacks.
	read, undone          map[string]int64
	statements, rollbacks int64
	// askers counts the calls of TablesRead that are under way.
	askers int
	// explained has what each query opens that has run during those.
	explained map[string]touches
}

type savepoint struct {
	name string
	// written leaves out what was written since a later one began, until that ends.
	written []string
	// lent has the names of NoteLoan, but for those within later savepoints.
	lent map[string]bool
}

// run is told of statements as they begin.
func (l *tableLog) run(all touches) {
	l.statements++
	for _, t := range all {
		switch {
		case t.kind == reads && l.read != nil:
			l.read[t.name] = l.statements
		case t.kind == writes:
			l.write(t.name)
		case t.kind == "BEGIN":
			l.open = append(l.open, savepoint{name: t.name})
		case t.kind == "RELEASE":
			written, _ := l.end(t.name)
			l.write(written...)
		case t.kind == "ROLLBACK":
			l.rollBack(t.name)
		}
	}
}

func (l *tableLog) write(tables ...string) {
	for _, table := range tables {
		if last := len(l.open) - 1; last >= 0 && !slices.Contains(l.open[last].written, table) {
			l.open[last].written = append(l.open[last].written, table)
		}
	}
}

func (l *tableLog) lend(name string) {
	lent := &l.lent
	for i := range l.open {
		if (*lent)[name] {
			return
		}
		lent = &l.open[i].lent
	}
	if *lent == nil {
		*lent = map[string]bool{}
	}
	(*lent)[name] = true
	l.write(name)
}

// end closes the latest savepoint of a name and all after it, and returns the tables that were written in them.
func (l *tableLog) end(name string) (written []string, found bool) {
	for i, s := range slices.Backward(l.open) {
		if written = append(written, s.written...); s.name == name {
			l.open = l.open[:i]
			return written, true
		}
	}
	return nil, false
}

func (l *tableLog) rollBack(name string) {
	l.rollbacks++
	written, found := l.end(name)
	if found {
		l.open = append(l.open, savepoint{name: name})
	}
	if l.undone == nil {
		l.undone = map[string]int64{}
	}
	for _, table := range written {
		l.undone[table] = l.rollbacks
	}
}

// atStake reports whether somebody is asking what is read.
func (l *tableLog) atStake() bool { return l.askers > 0 }

// opened returns the tables that a query's program opens, or all if SQLite does not say. The authorizer is not told of one that is only
// joined by USING or NATURAL. A virtual table stands for all of them, since fts5vocab reads another.
func (c *conn) opened(query string) (all touches, _ error) {
	if known, found := c.session.tables.explained[query]; found {
		return known, nil
	}
	roots := map[int64]bool{}
	program, _, unknown := c.raw.Prepare("EXPLAIN " + query)
	if unknown == nil {
		for program.Step() {
			switch program.ColumnText(1) {
			case "OpenRead", "ReopenIdx":
				roots[program.ColumnInt64(3)] = true
			case "VOpen":
				roots[0] = true
			}
		}
		unknown = errors.Join(program.Err(), program.Close())
	}
	err := c.run(`SELECT tbl_name, rootpage FROM main.sqlite_schema WHERE type IN ('table', 'index')`, func(row *sqlite3.Stmt) bool {
		if unknown != nil || roots[row.ColumnInt64(1)] {
			all = all.with(sqlite3.AUTH_READ, row.ColumnText(0), "")
		}
		return true
	})
	if err == nil {
		c.session.tables.explained[query] = all
	}
	return all, err
}

func tablesAfter(counts map[string]int64, count int64) (tables []string) {
	for table, at := range counts {
		if at > count {
			tables = append(tables, table)
		}
	}
	return tables
}

// Rollbacks counts the app's ROLLBACK TO statements. It also returns the tables whose writes were undone by those after the first so many.
func (s *Session) Rollbacks(after int64) (count int64, undone []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tables.rollbacks, tablesAfter(s.tables.undone, after)
}

// NoteLoan has Rollbacks treat the name of something that the app may change as that of a table which it has just written.
// It does not if the app has it from outside the latest savepoint too, since that code would go on with what it has.
func (s *Session) NoteLoan(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tables.lend(name)
}

// TablesRead returns those that the app reads while f runs.
func (s *Session) TablesRead(f func()) []string {
	s.mu.Lock()
	if s.tables.read == nil {
		s.tables.read = map[string]int64{}
	}
	before := s.tables.statements
	if s.tables.askers++; s.tables.askers == 1 {
		s.tables.explained = map[string]touches{}
	}
	s.mu.Unlock()
	f()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tables.askers--
	return tablesAfter(s.tables.read, before)
}

// NoteRead tells TablesRead of tables whose rows the app has got in another way.
func (s *Session) NoteRead(tables []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, table := range tables {
		s.tables.run(touches{{reads, table}})
	}
}
