package request_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/node/app"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/link"
)

const refusedWrite = "500 App.ReadOnly says that this request only reads"

func isRead(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/read") }

// reading is a Counter whose paths under /read only read. /read/slow answers with the number before and after a wait of 5 s. /slow adds and then waits.
func reading() App {
	a := Counter(RouteTable{"/slow": func(http.ResponseWriter, *http.Request) { time.Sleep(5 * time.Second) }})
	a.Migrations = append(a.Migrations, `CREATE TABLE copy (n); INSERT INTO copy VALUES (0);
		CREATE TRIGGER copies AFTER UPDATE ON counter BEGIN UPDATE copy SET n = new.n; END`)
	mux := http.NewServeMux()
	mux.Handle("/", a.Handler)
	mux.HandleFunc("/read/slow", func(w http.ResponseWriter, r *http.Request) {
		before := RunScript(From(r.Context()).Tx, `SELECT n FROM counter`)
		time.Sleep(5 * time.Second)
		fmt.Fprintf(w, "%s then %s.", before, RunScript(From(r.Context()).Tx, `SELECT n FROM copy`))
	})
	mux.HandleFunc("/read/stuck", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	mux.HandleFunc("/purge", func(_ http.ResponseWriter, r *http.Request) { Check(From(r.Context()).Delete(true)) })
	a.Handler, a.ReadOnly = mux, isRead
	return a
}

// begin returns once the request is waiting for something.
func begin(w *World, cell, path string) <-chan *link.Response {
	defer synctest.Wait()
	return w.Attempt(w.Request(cell, path))
}

func TestReadsRunBesideEachOtherAndTheWriter(t *testing.T) {
	InWorld(t, reading(), func(t *testing.T, w *World) {
		began := time.Now()
		var reads []<-chan *link.Response
		for n := 1; n <= 50; n++ {
			w.Expect(w.Request("a", "/"), fmt.Sprintf("200 n=%d.", n))
			reads = append(reads, begin(w, "a", "/read/slow"))
		}
		write := begin(w, "a", "/slow")
		w.Expect(w.Request("a", "/read"), "200 n=50.")
		Check(w.Split(t.Context(), control.SplitOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: EveryCell}))
		for i, read := range reads {
			w.ExpectFrom(read, fmt.Sprintf("200 %d then %[1]d.", i+1))
		}
		if took := time.Since(began); took >= 10*time.Second {
			t.Errorf("on the fake clock, the reads took %v", took)
		}
		w.ExpectFrom(write, "200 n=51.")
	})
}

func TestAReadShowsNoCommitBeforeThatIsSaved(t *testing.T) {
	InWorld(t, reading(), func(t *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		w.Store.Stalled.Store(true)
		write, read, query := begin(w, "a", "/"), begin(w, "a", "/read"), make(chan cellops.Result, 1)
		go func() {
			query <- Must(w.Operator.Query(t.Context(), cellops.Target{Cell: "a", SQL: `SELECT n FROM counter`}))
		}()
		time.Sleep(100 * time.Millisecond)
		if len(read) > 0 || len(query) > 0 {
			t.Error("a read was answered while the store lacked what it had seen")
		}
		w.Store.Stalled.Store(false)
		w.ExpectFrom(write, "200 n=2.")
		w.ExpectFrom(read, "200 n=2.")
		<-query
	})
}

func TestAReadGoesOnThroughARestoreButNotAPurgeOrAMove(t *testing.T) {
	InWorld(t, reading(), func(t *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		first := Moment()
		w.Expect(w.Request("a", "/"), "200 n=2.")
		read := begin(w, "a", "/read/slow")
		w.RestoreCell("a", first)
		w.Expect(w.Request("a", "/read"), "200 n=1.")
		w.ExpectFrom(read, "200 2 then 2.")

		read = begin(w, "a", "/read/slow")
		w.RollOut()
		w.ExpectFrom(read, "moved")

		read = begin(w, "a", "/read/slow")
		w.Expect(w.Request("a", "/purge"), "200")
		w.ExpectFrom(read, "200 0 then 0.")
	})
}

func TestAReadMakesAndMigratesItsCell(t *testing.T) {
	InWorld(t, reading(), func(_ *testing.T, w *World) {
		w.Expect(w.Request("a", "/read"), "200 n=0.")
		w.App.Migrations = append(w.App.Migrations, `UPDATE counter SET n = random()`)
		w.RollOut()
		migrated := Describe(w.Expect(w.Request("a", "/read"), "200 n="))
		w.Crash()
		w.Expect(w.Request("a", "/read"), migrated)
	})
}

func TestAReadThatWritesFails(t *testing.T) {
	a := Scripted(`CREATE TABLE t (v); INSERT INTO t VALUES (1); CREATE VIRTUAL TABLE words USING fts5(v); CREATE VIRTUAL TABLE boxes USING rtree(id, x, y)`)
	mux := http.NewServeMux()
	mux.Handle("/", a.Handler)
	for name, write := range map[string]func(Call) error{
		"script": func(c Call) error { return Second(c.Tx.Exec(`SELECT 1; DELETE FROM t`)) },
		"mail":   func(c Call) error { return c.Mail("b", nil) },
		"stream": func(c Call) error { return Second(c.Stream()) },
		"delete": func(c Call) error { return c.Delete(false) },
	} {
		mux.HandleFunc("/read/"+name, func(_ http.ResponseWriter, r *http.Request) {
			if err := write(From(r.Context())); !errors.Is(err, app.ErrReadOnly) {
				t.Errorf("%s: the handler got %v", name, err)
			}
		})
	}
	a.Handler, a.ReadOnly = mux, isRead
	w := NewWorld(t, a)
	w.Expect(w.Script("made", `SELECT 1`), "200")
	for _, cell := range []string{"new", "made"} { // The first is read in its turn.
		for _, write := range []string{`UPDATE t SET v = 2`, `DELETE FROM t WHERE 0`, `CREATE TABLE u (v)`, `CREATE TEMP TABLE u (v)`, `INSERT INTO words VALUES ('w')`, `ANALYZE`} {
			w.Expect(w.ScriptAt(cell, "/read", write, `SELECT 1`), refusedWrite)
		}
		for _, name := range []string{"script", "mail", "stream", "delete"} {
			w.Expect(w.Request(cell, "/read/"+name), refusedWrite)
		}
		w.Expect(w.ScriptAt(cell, "/read", `SAVEPOINT s`, `SELECT * FROM words('w')`, `SELECT * FROM boxes`, `ROLLBACK TO s`, `SELECT v FROM t`), "200 1.")
	}
	if commits := w.Commits("made"); commits != 1 {
		t.Errorf("the cell has had %d commits", commits)
	}
}

func TestARepeatGetsItsRecordedAnswerThoughItIsNowReadOnly(t *testing.T) {
	w := NewWorld(t, reading())
	plain, keyed := w.Request("a", "/"), Keyed(w.Request("a", "/read"), "k")
	w.Expect(plain, "200 n=1.")
	w.Expect(keyed, "200 n=1.")
	w.Expect(w.Request("a", "/"), "200 n=2.")
	w.App.ReadOnly = func(*http.Request) bool { return true }
	w.RollOut()
	w.Expect(Retried(plain), "200 n=1.")
	w.Expect(Keyed(w.Request("a", "/read"), "k"), "200 n=1.")
}

func TestReadOnlyIsSupervisedAndFollowsAdmit(t *testing.T) {
	a := Admitting(reading(), func(_ http.ResponseWriter, r *http.Request) (string, bool) {
		return "ann", r.URL.RawQuery != "stranger"
	})
	a.ReadOnly = func(r *http.Request) bool {
		if r.URL.Path == "/panic" {
			panic("in ReadOnly")
		}
		return isRead(r)
	}
	InWorld(t, a, func(_ *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		w.Expect(w.Request("a", "/panic?stranger"), "403")
		w.Expect(w.Request("a", "/panic"), "500 the handler panicked")
		w.Expect(w.Request("a", "/read/stuck"), "500 the handler ran out of time")
		w.Expect(w.Request("a", "/read"), "200 n=1.")
	})
}

func TestAHandshakeIsNeverReadOnly(t *testing.T) {
	a := Chat()
	a.ReadOnly = func(*http.Request) bool { return true }
	NewWorld(t, a).Open("a", "s")
}
