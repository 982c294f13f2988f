package operator_test

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/driver"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/ext/rtree"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

// plainSQLite opens a new database that Sluice has no part in.
func plainSQLite(t testing.TB, content []byte) (*sql.DB, string) {
	path := filepath.Join(t.TempDir(), "plain.db")
	Check(os.WriteFile(path, content, 0o600))
	db := Must(driver.Open("file:"+path+"?_pragma=synchronous(0)", func(c *sqlite3.Conn) error {
		return errors.Join(fts5.Register(c), rtree.Register(c))
	}))
	t.Cleanup(func() { db.Close() })
	return db, path
}

func ordinaryFile(t testing.TB, script string) []byte {
	db, path := plainSQLite(t, nil)
	Must(db.Exec(script))
	return Must(os.ReadFile(path))
}

// The cell is five times what the node gives to requests, and takes longer to copy than a handler may run.
func TestLargeCellGoesOutAndInAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("-short goes with the race detector, under which the import can outlast the time in which a request may be retried")
	}
	const megabytes = 80
	file := ordinaryFile(t, Blobs+`; PRAGMA user_version = 1;`+strings.Repeat(Megabyte+";", megabytes))
	w, ctx := NewWorld(t, Scripted(Blobs), func(l *launch.Limits) {
		l.MemoryBytes, l.CellBytes, l.HandlerMillis = 64<<20, int64(len(file))+1<<20, 1000
	}), t.Context()
	lost := w.Script("a", Megabyte)
	w.Expect(lost, "200 ")
	Check(w.OperatorClient().Import(ctx, cellops.ImportTerms{Cell: "a", Replace: true}, bytes.NewReader(file)))
	w.Expect(w.Script("a", `UPDATE t SET v = 'first' WHERE id = 1`), "200 ")
	w.Crash()
	w.Expect(Retried(lost), "504 ")

	slowDown(w, 2*time.Second/(megabytes<<20/snapshot.Chunk))
	exported := Must(io.ReadAll(Must(w.OperatorClient().Export(ctx, "a"))))
	Check(w.OperatorClient().Import(ctx, cellops.ImportTerms{Cell: "b"}, bytes.NewReader(exported)))
	w.Limits.HandlerMillis = 60_000 // The copying is over. How fast the next node reads is not in question.
	w.RollOut()
	original, _ := plainSQLite(t, file)
	const probe = `SELECT count(*) || (SELECT hex(substr(v, -9)) FROM t WHERE id = 999) FROM t`
	var want string
	Check(original.QueryRow(probe).Scan(&want))
	w.Expect(w.Script("b", probe), "200 "+want+".")
	w.Expect(w.Script("b", `SELECT v FROM t WHERE id = 1`), "200 first.")
	tooLarge := io.MultiReader(bytes.NewReader(file), bytes.NewReader(make([]byte, 2<<20)))
	ExpectRefusal(t, w.OperatorClient().Import(ctx, cellops.ImportTerms{Cell: "c"}, tooLarge), 413, "limits.cell")
}

// heldUploads is a store at which the upload of a large pack waits until it is let go.
type heldUploads struct {
	bucket.Bucket
	waiting atomic.Int64
	letGo   chan struct{}
}

func (h *heldUploads) Upload(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	if size > overwrite.MaxLoggedFile {
		h.waiting.Add(1)
		select {
		case <-h.letGo:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return h.Bucket.Upload(ctx, key, body, size)
}

func TestInterruptedImportChangesNothing(t *testing.T) {
	file := ordinaryFile(t, Blobs+`; PRAGMA user_version = 1;`+Megabyte+";"+Megabyte)
	for name, interrupt := range map[string]func(*World, context.CancelFunc, *heldUploads){
		"handoff": func(w *World, _ context.CancelFunc, _ *heldUploads) { w.RollOut() },
		"crash":   func(w *World, _ context.CancelFunc, _ *heldUploads) { w.Crash() },
		"fenced, and the upload lands": func(w *World, _ context.CancelFunc, store *heldUploads) {
			w.Kill = func() {}
			w.Crash()
			close(store.letGo)
		},
		"the operator leaves": func(_ *World, leave context.CancelFunc, store *heldUploads) {
			leave()
			time.Sleep(time.Second)
			close(store.letGo)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := NewWorld(t, Scripted(Blobs))
				store := &heldUploads{Bucket: w.Store.Bucket, letGo: make(chan struct{})}
				synctest.Wait() // The node's first append may still be using the store.
				w.Store.Bucket = store
				w.Expect(w.Script("a", `INSERT INTO t VALUES (1, 'old')`), "200 ")
				ctx, leave := context.WithCancel(t.Context())
				defer leave()
				n, failed := w.Node, make(chan error, 1)
				go func() {
					failed <- n.Operator.ImportFile(nil, httptest.NewRequestWithContext(ctx, "POST", "/?replace=true&cell=a", bytes.NewReader(file)))
				}()
				Eventually(t, "the pack is being uploaded", func() bool { return store.waiting.Load() == 1 })
				w.Expect(w.Script("b", `INSERT INTO t VALUES (1, 'meanwhile')`), "200 ")
				interrupt(w, leave, store)
				if err := <-failed; err == nil {
					t.Error("the import succeeded")
				}
				w.RollOut()
				w.Expect(w.Script("a", `SELECT group_concat(v) FROM t`), "200 old.")
				w.Expect(w.Script("b", `SELECT group_concat(v) FROM t`), "200 meanwhile.")
			})
		})
	}
}

func TestExportUnderWritesIsOneCommit(t *testing.T) {
	w := NewWorld(t, Scripted(Blobs+`; CREATE TABLE total (n); INSERT INTO total VALUES (0)`))
	const sum = `UPDATE total SET n = (SELECT total(id * length(v)) FROM t)`
	w.Expect(w.Script("a", Megabyte, Megabyte, Megabyte, Megabyte, sum), "200 ")
	wrote := make(chan struct{}, 1)
	defer close(wrote)
	restartOn(w, pacedSnapshots{w.Kernel.Engine, wrote})
	op := w.OperatorClient()
	for range 3 {
		exporting, done := context.WithCancel(t.Context())
		var exported []byte
		go func() {
			defer done()
			exported = Must(io.ReadAll(Must(op.Export(t.Context(), "a"))))
		}()
		writes := 0
		for ; exporting.Err() == nil; writes++ {
			w.Expect(w.Script("a", `UPDATE t SET v = randomblob(60000 + abs(random() % 9000)) WHERE abs(random() % 16) = 0`, sum), "200 ")
			select {
			case wrote <- struct{}{}:
			default:
			}
		}
		db, _ := plainSQLite(t, exported)
		var verdict string
		Check(db.QueryRow(`SELECT integrity_check || (n = (SELECT total(id * length(v)) FROM t)) FROM pragma_integrity_check, total`).Scan(&verdict))
		if verdict != "ok1" || writes < 4 {
			t.Errorf("after %d writes meanwhile, the export is %q", writes, verdict)
		}
	}
}

func TestEmptiedCellShrinksAndKeepsTheRest(t *testing.T) {
	testkit.Slow(t)
	fired := make(chan struct{}, 1)
	app := Scripted(Blobs)
	app.OnTimer = func(context.Context, string, []byte) error {
		fired <- struct{}{}
		return nil
	}
	w := NewWorld(t, app)
	w.Expect(w.Script("a", Megabyte, Megabyte, Megabyte), "200 ")
	Must(kernel.Transact(t.Context(), w.Kernel, sched.Request, "a", kernel.Job[bool]{Run: func(c *kernel.Call) (bool, error) {
		return true, timerdb.Of(c.DB).Set(timerdb.Timer{Name: "t", Due: time.Now().Add(2 * time.Second).UnixMilli()})
	}}))
	emptying := Keyed(w.Script("a", `DELETE FROM t WHERE id != 7`, `SELECT changes()`), "k")
	w.Expect(emptying, "200 47.")
	Eventually(t, "the cell has shrunk", func() bool { return w.BytesOf("a") < 100<<10 })
	w.Crash()
	w.Expect(Retried(emptying), "200 47.")
	w.Expect(w.Script("a", `SELECT id || ':' || length(v) FROM t`), "200 7:65536.")
	Eventually(t, "the timer has fired", func() bool { return len(fired) == 1 })
}

func TestSocketOutlivesAShrink(t *testing.T) {
	app := Chat()
	app.Migrations = append(app.Migrations, Blobs+";"+Megabyte+"; DROP TABLE t\n-- migrate:down")
	w := NewWorld(t, app)
	w.Open("a", "s")
	w.Say("a", "before")
	Eventually(t, "the cell has shrunk", func() bool { return w.BytesOf("a") < 100<<10 })
	w.Say("a", "after")
	w.ExpectMessages("a", "s", 0, "before", "after")
}

// slowDown puts slowReads between the node and its engine.
func slowDown(w *World, each time.Duration) { restartOn(w, slowReads{w.Kernel.Engine, each}) }

// restartOn replaces the node with one that uses a wrapper of its engine.
func restartOn(w *World, wrapper engine.Engine) {
	config := launch.Config{Node: lease.Node{Name: w.Kernel.Name, Release: w.Release()}, Dir: w.T.TempDir(), Limits: w.Limits}
	w.Close() // Two nodes on one engine would not take turns in a cell.
	w.Node = Must(node.New(w.App, wrapper, config))
	w.T.Cleanup(w.Close)
}

// slowReads is an engine whose reads of a whole chunk take a while, as those from the store do.
type slowReads struct {
	engine.Engine
	each time.Duration
}

func (s slowReads) Begin(ctx context.Context, cell string) (engine.Txn, error) {
	txn, err := s.Engine.Begin(ctx, cell)
	return slowTxn{txn, s.each}, err
}

type slowTxn struct {
	engine.Txn
	each time.Duration
}

func (s slowTxn) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) >= snapshot.Chunk {
		time.Sleep(s.each * time.Duration(len(p)/snapshot.Chunk))
	}
	return s.Txn.ReadAt(p, offset)
}

// pacedSnapshots is an engine whose snapshots wait for a signal before each read of a whole chunk.
type pacedSnapshots struct {
	engine.Engine
	next <-chan struct{}
}

func (p pacedSnapshots) Snapshot(ctx context.Context, cell string) (engine.Snapshot, error) {
	s, err := p.Engine.Snapshot(ctx, cell)
	return pacedSnapshot{s, p.next}, err
}

type pacedSnapshot struct {
	engine.Snapshot
	next <-chan struct{}
}

func (s pacedSnapshot) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) >= snapshot.Chunk {
		<-s.next
	}
	return s.Snapshot.ReadAt(p, offset)
}
