package kernel_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/link"
)

// starred is counter, whose path /starred reads the column that AddColumn adds.
func starred() App {
	app := Counter(nil)
	counts := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/starred" {
			counts.ServeHTTP(w, r)
			return
		}
		var n, stars int
		Check(From(r.Context()).Tx.QueryRow(`SELECT n, starred FROM counter`).Scan(&n, &stars))
		fmt.Fprintf(w, "n=%d, starred=%d.", n, stars)
	})
	return app
}

// expectWait checks that a request is answered only once the stalled store takes writes again.
func expectWait(w *World, done <-chan *link.Response, want string) {
	w.T.Helper()
	select {
	case response := <-done:
		w.T.Fatalf("the answer %q left while the store took no writes", Describe(response))
	case <-time.After(300 * time.Millisecond):
	}
	w.Store.Stalled.Store(false)
	w.ExpectFrom(done, want)
}

func TestAReadDoesNotWaitForASimpleMigrationToBeSaved(t *testing.T) {
	w := NewWorld(t, starred())
	w.Expect(w.Request("a", "/"), "200 n=1.")
	w.MigrateTo(AddColumn, `CREATE TABLE tags (name); CREATE INDEX by_name ON tags (name)`)
	w.StallStore()
	for range 3 {
		w.ExpectNoWait(w.Request("a", "/starred"), "200 n=1, starred=7.")
	}
	if commits := w.Commits("a"); commits != 2 {
		t.Errorf("the cell has %d commits, so it was not migrated exactly once", commits)
	}

	// The migration is lost with the node, and nobody can tell.
	w.Kill()
	time.AfterFunc(100*time.Millisecond, func() { w.Store.Stalled.Store(false) })
	w.Crash()
	w.AwaitCensus(map[cellops.Schema]int{cellops.SchemaAfter(1): 1, cellops.SchemaAfter(3): 1})
	w.Expect(w.Request("a", "/starred"), "200 n=1, starred=7.")
}

func TestAReadWaitsForAMigrationThatMightNotBeRepeatedExactly(t *testing.T) {
	for name, script := range map[string]string{
		"a backfill":           AddColumn + `; UPDATE counter SET starred = random()`,
		"a seeded table":       `CREATE TABLE salt (s); INSERT INTO salt VALUES (random())`,
		"a copied table":       `CREATE TABLE salt AS SELECT random()`,
		"a dropped table":      `CREATE TABLE t (a); DROP TABLE t` + "\n-- migrate:down",
		"an index of old rows": `CREATE INDEX by_n ON counter (n)`,
	} {
		t.Run(name, func(t *testing.T) {
			w := NewWorld(t, starred())
			w.Expect(w.Request("a", "/"), "200 n=1.")
			w.MigrateTo(script, `CREATE TABLE later (a)`)
			w.StallStore()
			expectWait(w, w.Attempt(w.Request("a", "/read")), "200 n=1.")
		})
	}
}

func TestASimpleMigrationSparesNoOtherWait(t *testing.T) {
	migrated := func(t *testing.T) *World {
		w := NewWorld(t, starred())
		w.Expect(w.Request("a", "/"), "200 n=1.")
		w.MigrateTo(AddColumn)
		w.StallStore()
		return w
	}
	awaitCommits := func(w *World, commits uint64) {
		Eventually(w.T, "the cell has committed", func() bool { return w.Commits("a") == commits })
	}
	t.Run("a write that migrates", func(t *testing.T) {
		w := migrated(t)
		expectWait(w, w.Attempt(w.Request("a", "/")), "200 n=2.")
	})
	t.Run("a read whose key is recorded", func(t *testing.T) {
		w := migrated(t)
		read := w.Request("a", "/read")
		read.Header.Set("Idempotency-Key", "k")
		expectWait(w, w.Attempt(read), "200 n=1.")
	})
	t.Run("a read of a later write", func(t *testing.T) {
		w := migrated(t)
		w.ExpectNoWait(w.Request("a", "/read"), "200 n=1.")
		w.Attempt(w.Request("a", "/"))
		awaitCommits(w, 3)
		expectWait(w, w.Attempt(w.Request("a", "/read")), "200 n=2.")
	})
	t.Run("a read that migrates after an operator's statement", func(t *testing.T) {
		w := migrated(t)
		go func() { _, _ = w.Statement("a", `UPDATE counter SET n = 9`, "k") }() // The read below shows its outcome.
		awaitCommits(w, 2)
		expectWait(w, w.Attempt(w.Request("a", "/read")), "200 n=9.")
	})
	t.Run("an operator's query, which does not migrate", func(t *testing.T) {
		w := migrated(t)
		w.ExpectNoWait(w.Request("a", "/read"), "200 n=1.")
		done := make(chan *link.Response, 1)
		go func() {
			result := Must(w.Operator.Query(t.Context(), cellops.Target{Cell: "a", SQL: `SELECT starred FROM counter`}))
			done <- &link.Response{Outcome: link.Answered, Status: len(result.Rows)}
		}()
		expectWait(w, done, "1 ")
	})
	t.Run("a read that makes its cell", func(t *testing.T) {
		app := App{Migrations: []string{`CREATE TABLE t (a)`}, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
		w := NewWorld(t, app)
		w.StallStore()
		expectWait(w, w.Attempt(w.Request("a", "/")), "200 ")
	})
}

// BenchmarkRead gives the cost of a read of a cell that is up to date, and of one that has a column added first.
func BenchmarkRead(b *testing.B) {
	for _, c := range []struct {
		name    string
		scripts []string
	}{{"up to date", nil}, {"migrating", []string{AddColumn}}} {
		b.Run(c.name, func(b *testing.B) {
			w := NewWorld(b, starred())
			const cells = 3000
			for i := range cells {
				w.Expect(w.Request(fmt.Sprint(i), "/"), "200 ")
			}
			w.MigrateTo(c.scripts...)
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if i == cells {
					b.Skipf("only the first %d reads migrate: set -benchtime", cells)
				}
				w.Expect(w.Request(fmt.Sprint(i), "/read"), "200 ")
			}
		})
	}
}
