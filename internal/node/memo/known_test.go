package memo_test

import (
	"fmt"
	"net/http"
	"testing"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/testkit"
)

// ledger has a memo of rows that is filled as they are used, so its load reads no table, and another that is built from it.
type ledger struct{ *http.Request }

func (l ledger) run(query string, args ...any) { Must(sluice.Tx(l.Context()).Exec(query, args...)) }

func (l ledger) read(table string) *count {
	c := new(count)
	Check(sluice.Tx(l.Context()).QueryRow(`SELECT n FROM ` + table).Scan(&c.n))
	return c
}

func (l ledger) row(table string) *count {
	rows := Must(sluice.Memo(l.Context(), "rows", func() (map[string]*count, error) { return map[string]*count{}, nil }))
	if rows[table] == nil {
		rows[table] = l.read(table)
	}
	return rows[table]
}

func (l ledger) first() *count {
	return Must(sluice.Memo(l.Context(), "first", func() (*count, error) { return l.row("a"), nil }))
}

func (l ledger) add(table string, c *count, n int) {
	c.n += n
	l.run(`UPDATE `+table+` SET n = ?`, c.n)
}

// afterRollback runs a handler that has used both memos and has had a write to b undone, and returns the rows that it saves.
func afterRollback(t *testing.T, rest func(l ledger, held *count)) (saved string) {
	t.Helper()
	app := App{Migrations: []string{`CREATE TABLE a AS SELECT 0 AS n; CREATE TABLE b AS SELECT 0 AS n`}, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		l := ledger{r}
		held := l.first()
		l.run(`SAVEPOINT s`)
		l.add("b", l.row("b"), 500)
		l.run(`ROLLBACK TO s; RELEASE s`)
		rest(l, held)
		saved = fmt.Sprintf("a=%d b=%d", l.read("a").n, l.read("b").n)
	})}
	InWorld(t, app, func(_ *testing.T, w *World) { w.Expect(w.Request("a", "/"), "200") })
	return saved
}

func TestDATA6AMemoAndItsSourceShareTheirRowsAfterARollback(t *testing.T) {
	saved := afterRollback(t, func(l ledger, _ *count) {
		first := l.first()
		l.add("a", l.row("a"), -1)
		l.add("a", first, 10)
	})
	testkit.KnownIssue(t, saved != "a=9 b=0", "a fee of 1 and a deposit of 10 left %s", saved)
}

func TestARollbackLeavesAHeldMemoWhoseSourceReadNoTable(t *testing.T) {
	saved := afterRollback(t, func(l ledger, held *count) {
		l.add("a", l.first(), -1)
		l.add("a", held, 10)
	})
	if saved != "a=9 b=0" {
		t.Errorf("a fee of 1 and a deposit of 10 left %s", saved)
	}
}

func TestARollbackReloadsASourceThatReadNoTable(t *testing.T) {
	if saved := afterRollback(t, func(l ledger, _ *count) { l.add("b", l.row("b"), 1) }); saved != "a=0 b=1" {
		t.Errorf("a deposit of 1, after one that was undone, left %s", saved)
	}
}
