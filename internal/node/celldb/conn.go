package celldb

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"runtime/pprof"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/ext/rtree"
)

// maxCachedStatements bounds the app's statements that one connection keeps compiled.
const maxCachedStatements = 256

// conn is a SQLite connection that serves one cell after another.
type conn struct {
	raw     *sqlite3.Conn
	db      *sql.DB // the app's way in: see appConn
	machine *machine
	file    *file
	spare   sparePages
	// grown estimates how much more memory SQLite has than a connection that has only done light work.
	grown int64
	// layout is that of the last cell, whose parsed schema raw may still hold, or nil.
	layout *layout
	// relocatable says that SQLite has the relocatableVersion.
	relocatable bool
	// vectors is from loadVectors, or nil.
	vectors *guardedVectors
	// virtualQuery is the one of runOnVirtual that system has.
	virtualQuery string
	// The two caches are apart because a statement is authorized only when it is compiled.
	system map[string]*sqlite3.Stmt
	app    map[string]prepared

	// timeWorker is from setClock, or nil.
	timeWorker *sqlite3.Conn

	session *Session
	// times is the form of the cell in which the app runs.
	times     timeForm
	policy    policy
	deletions deletionWatch
}

func openConn(content *overlay, maxMemory int64) (_ *conn, err error) {
	c := &conn{file: &file{overlay: content}, system: map[string]*sqlite3.Stmt{}, app: map[string]prepared{}}
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("opening SQLite: %v", p)
		}
		if err != nil && c.raw != nil {
			c.close()
		}
	}()
	name := rand.Text()
	defer files().offer(name, c.file)()
	if c.raw, err = sqlite3.OpenContext(sqlite3.WithMaxMemory(context.Background(), maxMemory), "file:"+name+"?vfs="+vfsName); err != nil {
		return nil, err
	}
	if c.machine, err = attachMachine(c.raw); err != nil {
		return nil, err
	}
	relocatable, err := c.number(`SELECT sqlite_version() = '` + relocatableVersion + `'`)
	if err != nil {
		return nil, err
	}
	c.relocatable = relocatable == 1
	c.db = openAppDB()
	c.raw.Limit(sqlite3.LIMIT_ATTACHED, 0)
	// secure_delete=ON would keep a copy of each freed page in memory. overlay.scrub zeroes those.
	err = c.raw.Exec(fmt.Sprintf(`PRAGMA page_size=%d; PRAGMA journal_mode=MEMORY; PRAGMA synchronous=OFF;
		PRAGMA temp_store=MEMORY; PRAGMA secure_delete=FAST`, pageSize))
	_, defensive := c.raw.Config(sqlite3.DBCONFIG_DEFENSIVE, true)
	return c, errors.Join(err, defensive, fts5.Register(c.raw), rtree.Register(c.raw), c.raw.SetAuthorizer(c.policy.authorize),
		c.raw.CreateFunction("total_changes", 0, sqlite3.INNOCUOUS, c.totalChanges),
		c.raw.CreateFunction(timeFunction, 1, sqlite3.DIRECTONLY, fixTime), c.raw.CreateFunction(timeFunction, 2, sqlite3.DIRECTONLY, fixTime))
}

// openAppDB keeps the goroutine that a sql.DB starts from inheriting the caller's profiler labels.
// A comparison would take that goroutine for one that the app's handler has left behind.
func openAppDB() *sql.DB {
	opened := make(chan *sql.DB)
	go func() {
		pprof.SetGoroutineLabels(context.Background())
		opened <- sql.OpenDB(new(appConn))
	}()
	return <-opened
}

// beginForApp does not rely on what an earlier cell has left of db. A library can take that out of its transaction, and limit or close it.
func (c *conn) beginForApp(ctx context.Context) (*sql.Tx, error) {
	c.db.SetMaxOpenConns(0)
	if tx, err := c.db.BeginTx(ctx, nil); err == nil {
		return tx, nil
	}
	_ = c.db.Close()
	c.db = openAppDB()
	return c.db.BeginTx(ctx, nil)
}

// totalChanges replaces SQLite's function, which counts from the start of the connection, across cells.
func (c *conn) totalChanges(ctx sqlite3.Context, _ ...sqlite3.Value) {
	ctx.ResultInt64(c.raw.TotalChanges() - c.session.changesBefore - c.session.run.ownRows)
}

// statementRows counts the rows that the connection's statements have changed, without those that vector tables write unseen.
func (c *conn) statementRows() int64 {
	if c.vectors == nil {
		return c.raw.TotalChanges()
	}
	return c.raw.TotalChanges() - c.vectors.unseenRows
}

// changesSince counts the rows that the last statement changed, unless that was before statementRows returned total.
func (c *conn) changesSince(total int64) int64 {
	if c.statementRows() == total {
		return 0
	}
	return c.raw.Changes()
}

// switchTo makes the connection forget the last cell. It keeps the parsed schema
// and the compiled statements only if the next cell's layout, which is nil if it is unknown, has the same blueprint.
func (c *conn) switchTo(next *layout) error {
	c.raw.SetLastInsertRowID(0)
	c.machine.setChanges(0)
	if _, err := c.raw.FileControl("", sqlite3.FCNTL_RESET_CACHE); err != nil {
		return err
	}
	kept := c.knows(next) && c.relocate(c.layout, next)
	c.layout, c.policy.sawDDL = next, false
	// Safeguard: FTS5 forgets the last cell's segments.
	if kept && c.runOnVirtual(next.blueprint.Value().refresh, func(*sqlite3.Stmt) bool { return true }) == nil {
		return nil
	}
	c.forgetAppStatements()
	return c.raw.Exec(`PRAGMA writable_schema=RESET`)
}

func (c *conn) knows(l *layout) bool {
	return l.isShared() && c.layout.isShared() && c.layout.blueprint == l.blueprint && !c.policy.sawDDL
}

func (c *conn) forgetAppStatements() {
	for _, statement := range c.app {
		_ = statement.Close() // Closing repeats the error of the last run, which its caller has had.
	}
	clear(c.app)
}

// statement returns one of Sluice's own statements, compiled.
func (c *conn) statement(query string) (*sqlite3.Stmt, error) {
	statement, ok := c.system[query]
	if !ok {
		var err error
		if statement, _, err = c.raw.PrepareFlags(query, sqlite3.PREPARE_PERSISTENT); err != nil {
			return nil, err
		}
		c.system[query] = statement
	}
	return statement, nil
}

// close frees the connection's memory, whatever state it is in.
func (c *conn) close() {
	c.file.overlay = preload(nil, 0)
	if c.db != nil {
		_ = c.db.Close()
	}
	_ = c.timeWorker.Close()         // Nil is as one that is closed.
	defer func() { _ = recover() }() // A connection that has run out of memory may panic again.
	// Close refuses while there are statements, unless a panic has wrecked the connection.
	if c.raw.Close() == nil {
		return
	}
	defer c.raw.Close()
	var open []*sqlite3.Stmt
	for statement := range c.raw.Stmts() {
		open = append(open, statement)
	}
	for _, statement := range open {
		_ = statement.Close()
	}
}
