package celldb

import "github.com/ncruces/go-sqlite3"

// SQL runs Sluice's own statements on a feature's tables, during one Session.Read or Session.Write. The app's rules do not apply to them,
// and they do not show in its changes(). Each text stays compiled, so it must be one of a few.
type SQL struct {
	conn    *conn
	feature Feature
}

// Run calls each, unless nil, for the statement's rows until that returns false. An argument is an int64, a bool, a string or bytes.
func (c SQL) Run(query string, each func(*sqlite3.Stmt) bool, args ...any) error {
	return c.conn.run(query, each, args...)
}

// Number returns the first column of the statement's first row, or zero.
func (c SQL) Number(query string, args ...any) (int64, error) { return c.conn.number(query, args...) }

// Changes counts the rows that the last statement changed.
func (c SQL) Changes() int64 { return c.conn.raw.Changes() }

// LastRowID is that of the row that was inserted last.
func (c SQL) LastRowID() int64 { return c.conn.raw.LastInsertRowID() }

// Require makes further tables of the feature, unless the cell has them.
func (c SQL) Require(t Tables) error { return c.conn.session.requireTables(c.conn, t) }

// IfTable runs f if the cell has such a further table.
func (c SQL) IfTable(name string, f func() error) error { return c.conn.ifTable(name, f) }

// Touch is for Session.Touched.
func (c SQL) Touch() { c.conn.session.touched |= c.feature }

// Tally adds to a number that the session keeps for the feature. A savepoint does not undo that.
func (c SQL) Tally(n int64) { c.conn.session.tally(c.feature).sum += n }

// Tallied returns that number.
func (c SQL) Tallied() int64 { return c.conn.session.tally(c.feature).sum }

// Note adds a row's key to a list that the session keeps likewise.
func (c SQL) Note(key string) {
	t := c.conn.session.tally(c.feature)
	t.keys = append(t.keys, key)
}

// FileBytes is the size of the cell's file, without new pages that are still in SQLite's cache. It runs no statement.
func (c SQL) FileBytes() int64 { return c.conn.session.content.size }

// UsedBytes is Session.UsedBytes.
func (c SQL) UsedBytes() (int64, error) { return c.conn.session.usedBytes(c.conn) }
