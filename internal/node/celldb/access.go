package celldb

import (
	"errors"
	"regexp"
	"slices"
)

// access is the app's way into a session, for one RunApp. It owns the statements and cursors that the app has, and
// ends without waiting for database/sql, whose locks a panic or a forgotten cursor can leave taken for good.
//
// The session's mu guards it, its loans and its statements.
type access struct {
	session *Session
	ended   bool
	loans   map[*loan]struct{}
}

// loan is a compiled statement that is out of its connection's cache. It has one set of arguments and one
// place among its rows, so it serves one run at a time.
type loan struct {
	prepared
	query string
	// rows is set while it runs.
	rows *cursor
}

// use fails for a nil access, which is that of an appConn outside a transaction.
func (a *access) use(f func(*conn) error) error {
	if a == nil {
		return errNoTransaction
	}
	return a.session.asApp(func(c *conn) error {
		if a.ended {
			return errEnded
		}
		err := f(c)
		a.session.noteFailure(err)
		return err
	})
}

// end takes back all that the app has left open. If the session has failed, that goes with its connection.
func (a *access) end() {
	_ = a.use(func(c *conn) error { // The app has not asked how its statements end.
		a.ended = true
		for l := range a.loans {
			_ = errors.Join(l.stop(), a.giveBack(c, l))
		}
		return nil
	})
}

// noStatement matches a text in which SQLite finds nothing to compile.
var noStatement = regexp.MustCompile(`\A(?:[\s\v;]|--[^\n]*(?:\n|\z)|/\*(?:[^*]|\*+[^*/])*(?:\*+/|\**\z))*(?:\x00|\z)`)

func (a *access) borrow(c *conn, query string) (*loan, error) {
	p, cached := c.app[query]
	if cached && !c.policy.sawDDL {
		delete(c.app, query)
	} else {
		var err error
		if p, err = a.compile(c, query); err != nil {
			return nil, err
		}
	}
	if a.loans == nil {
		a.loans = map[*loan]struct{}{}
	}
	l := &loan{prepared: p, query: query}
	a.loans[l] = struct{}{}
	return l, nil
}

func (a *access) compile(c *conn, query string) (p prepared, _ error) {
	if err := checkNoNUL(query); err != nil {
		return p, err
	}
	statement, rest, err := c.prepareForApp(query)
	switch {
	case err != nil:
		return p, err
	case statement == nil:
		return a.compile(c, `SELECT NULL WHERE 0`)
	case rest != "" && !noStatement.MatchString(rest):
		return p, errors.Join(errSeveralStatements, statement.Close())
	}
	a.session.pool.statements.note(query)
	p.Stmt, p.fills, p.undoes = statement, slices.Clone(c.policy.fills), c.policy.undoes
	for i := range p.BindCount() {
		p.parameters = append(p.parameters, p.BindName(i+1))
	}
	return p, nil
}

// giveBack ends a loan that is not running.
func (a *access) giveBack(c *conn, l *loan) error {
	delete(a.loans, l)
	if _, twin := c.app[l.query]; twin || c.policy.sawDDL {
		return l.Close()
	}
	if len(c.app) >= maxCachedStatements {
		c.forgetAppStatements()
	}
	c.app[l.query] = l.prepared
	return nil
}

// stop ends the run, if there is one, and clears its arguments.
func (l *loan) stop() error {
	if l.rows == nil {
		return nil
	}
	l.rows = nil
	return errors.Join(l.Reset(), l.ClearBindings())
}
