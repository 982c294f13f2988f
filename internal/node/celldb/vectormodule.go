package celldb

import (
	"encoding/binary"
	"errors"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3-wasm/v6/vec1"
)

// guardedVectors is vec1 on one connection, with some of its methods wrapped. vec1 holds the new entries of an index in memory, and
// writes them only at a savepoint. The wrappers write them before anything else could tell, and unseen. See journal/pending-vectors.md.
//
// Tables, cursors and values are addresses in SQLite's memory. Each wrapper returns one of SQLite's result codes.
type guardedVectors struct {
	*sqlite3.ExtEnv
	conn *conn
	// pending is the one table that may hold entries, or zero.
	pending int32
	// sync is the method by which vec1 writes a table's entries.
	sync func(table int32) int32
	// unseenRows counts the rows that vec1 has changed for its own needs.
	unseenRows int64
}

// These are places in a module, by words: https://sqlite.org/c3ref/module.html
const (
	xDisconnect, xDestroy, xFilter, xUpdate, xSync, xRollback = 4, 5, 8, 13, 15, 17
	xRename, xSavepoint, xRelease, xRollbackTo, xIntegrity    = 19, 20, 21, 22, 24
)

// These are places among the values of xUpdate. A deletion has only the old rowid, and cmd is a vector table's first column.
const atOldRowID, atNewRowID, atCommand = 0, 1, 2

const (
	wordBytes = 4
	resultOK  = 0
	// conflictReplace is SQLITE_REPLACE.
	conflictReplace = 5
)

var errTornVectors = errors.New("a vector index was left half written")

func registerVectors(c *conn) (*guardedVectors, error) {
	g := &guardedVectors{conn: c}
	//nolint:staticcheck // What replaces it needs Go 1.27.
	err := sqlite3.ExtensionInit(c.raw, func(env *sqlite3.ExtEnv) *vec1.Module {
		g.ExtEnv = env
		return vec1.New(g)
	}, vec1.DylinkInfo)
	return g, err
}

// Xsqlite3_create_module_v2 is how vec1 gives SQLite its modules. The other one, vec1cat, cannot write.
func (g *guardedVectors) Xsqlite3_create_module_v2(db, name, module, data, destroy int32) int32 {
	if g.word(module, xUpdate) != 0 {
		g.guard(module)
	}
	return g.ExtEnv.Xsqlite3_create_module_v2(db, name, module, data, destroy)
}

func (g *guardedVectors) word(address int32, index int) int32 {
	return int32(binary.LittleEndian.Uint32(g.conn.machine.memory()[int(uint32(address))+wordBytes*index:]))
}

// wrap replaces one of a module's methods, which are kept in a table of functions. It returns the method as it was.
func wrap[F any](g *guardedVectors, module int32, method int, around func(F) F) F {
	slot := &(*g.X__indirect_function_table())[g.word(module, method)]
	plain := (*slot).(F)
	*slot = around(plain)
	return plain
}

type (
	method1 = func(int32) int32
	method2 = func(int32, int32) int32
	method4 = func(int32, int32, int32, int32) int32
	method5 = func(int32, int32, int32, int32, int32) int32
)

func (g *guardedVectors) guard(module int32) {
	// These three only write a table's entries. vec1's own first read its settings, which fails while the table is dropped or renamed.
	g.sync = wrap(g, module, xSync, func(method1) method1 { return g.flushTable })
	for _, method := range []int{xSavepoint, xRelease} {
		wrap(g, module, method, func(method2) method2 {
			return func(table, _ int32) int32 { return g.flushTable(table) }
		})
	}
	for _, method := range []int{xRollback, xDisconnect} {
		wrap(g, module, method, func(end method1) method1 {
			return func(table int32) int32 {
				g.forget(table)
				return end(table)
			}
		})
	}
	wrap(g, module, xRollbackTo, func(rollBack method2) method2 {
		return func(table, savepoint int32) int32 {
			g.forget(table)
			return rollBack(table, savepoint)
		}
	})
	wrap(g, module, xDestroy, func(destroy method1) method1 {
		return func(table int32) int32 { return g.afterFlush(func() int32 { return destroy(table) }) }
	})
	wrap(g, module, xRename, func(rename method2) method2 {
		return func(table, name int32) int32 {
			return g.afterFlush(func() int32 { return g.unseen(func() int32 { return rename(table, name) }) })
		}
	})
	for _, method := range []int{xFilter, xIntegrity} {
		wrap(g, module, method, func(read method5) method5 {
			return func(a, b, c, d, e int32) int32 { return g.afterFlush(func() int32 { return read(a, b, c, d, e) }) }
		})
	}
	wrap(g, module, xUpdate, func(update method4) method4 {
		return func(table, count, values, rowid int32) int32 { return g.update(update, table, count, values, rowid) }
	})
}

// forget precedes a method that discards a table's entries.
func (g *guardedVectors) forget(table int32) {
	if g.pending == table {
		g.pending = 0
	}
}

func (g *guardedVectors) flushTable(table int32) int32 {
	if g.pending != table {
		return resultOK
	}
	return g.flush()
}

func (g *guardedVectors) afterFlush(f func() int32) int32 {
	if code := g.flush(); code != resultOK {
		return code
	}
	return f()
}

// unseen runs f, whose writes must show neither in last_insert_rowid() nor in changes().
func (g *guardedVectors) unseen(f func() int32) (code int32) {
	defer g.conn.raw.SetLastInsertRowID(g.conn.raw.LastInsertRowID())
	rows, _ := g.conn.hidingChanges(func(*conn) error {
		code = f()
		return nil
	})
	g.unseenRows += rows
	return code
}

// flush writes the entries that are pending.
func (g *guardedVectors) flush() int32 {
	table := g.pending
	if table == 0 {
		return resultOK
	}
	g.pending = 0
	code := g.unseen(func() int32 { return g.sync(table) })
	if code != resultOK {
		g.failSession(code)
	}
	return code
}

// update is xUpdate. SQLite itself sets the last rowid afterwards, if the statement is an insert.
func (g *guardedVectors) update(update method4, table, count, values, rowid int32) int32 {
	defer g.conn.raw.SetLastInsertRowID(g.conn.raw.LastInsertRowID())
	if count > atCommand && !g.isNull(values, atCommand) {
		return g.command(func() int32 { return update(table, count, values, rowid) })
	}
	write := func(count, values int32) int32 {
		if g.pending != table || !g.isNull(values, atOldRowID) { // Only inserts into one table are written together.
			if code := g.flush(); code != resultOK {
				return code
			}
		}
		g.pending = table // vec1's own statements may begin savepoints, before or after it adds an entry.
		code := update(table, count, values, rowid)
		g.pending = table
		return code
	}
	code := write(count, values)
	// vec1 says that it follows a statement's OR clause, but leaves out REPLACE.
	if count > atNewRowID && uint8(code) == uint8(sqlite3.CONSTRAINT) && g.Xsqlite3_vtab_on_conflict(int32(g.conn.machine.handle)) == conflictReplace {
		if code = write(1, values+atNewRowID*wordBytes); code == resultOK {
			code = write(count, values)
		}
	}
	return code
}

func (g *guardedVectors) isNull(values int32, index int) bool {
	return sqlite3.Datatype(g.Xsqlite3_value_type(g.word(values, index))) == sqlite3.NULL
}

// command runs one, such as a rebuild. SQLite keeps no journal for a statement of one row, so it could not undo half of that.
func (g *guardedVectors) command(run func() int32) int32 {
	return g.afterFlush(func() int32 {
		before := g.conn.raw.TotalChanges()
		code := run()
		if code != resultOK && g.conn.raw.TotalChanges() != before {
			g.failSession(code)
		}
		return code
	})
}

// failSession is for a failure after which a table's rows and its index may disagree. The session's mu is held, as for any call to SQLite.
func (g *guardedVectors) failSession(code int32) {
	if s := g.conn.session; s != nil && s.failure == nil {
		s.failure = errors.Join(errTornVectors, sqlite3.ExtendedErrorCode(code))
	}
}
