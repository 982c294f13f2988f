package migrator_test

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

func TestAFullFleetReadsAndDeletesAfterAMigration(t *testing.T) {
	const row = `INSERT INTO t (v) VALUES (randomblob(500))`
	InWorld(t, Scripted(Blobs), func(_ *testing.T, w *World) {
		w.Expect(w.Script("reader", row), "200")
		for Describe(<-w.Attempt(w.Script("filler", row))) == "200 ." {
			continue
		}
		w.MigrateTo(`CREATE TABLE tags (name); CREATE TABLE more (name)`)
		w.Expect(w.Script("reader", `SELECT count(*) FROM t`), "200 1.")
		w.Expect(w.Script("filler", `INSERT INTO t (v) VALUES (randomblob(20000))`), "refused: the storage quota is used up")
		w.Expect(w.Script("newcomer", row), "refused: the storage quota is used up")
		w.Expect(w.Script("filler", `DELETE FROM t`), "200")
	}, func(l *launch.Limits) { l.StoredBytes = 64 << 10 })
}

func TestAFullFleetRecordsDeletionsAndKeyedReadsUpToAnEighthMore(t *testing.T) {
	const quota = 256 << 10
	InWorld(t, Scripted(Blobs), func(t *testing.T, w *World) {
		w.Expect(w.Script("x", `INSERT INTO t (v) SELECT 'note' FROM generate_series(1, 500)`), "200")
		for Describe(<-w.Attempt(w.Script("x", `INSERT INTO t (v) VALUES (randomblob(5000))`))) == "200 ." {
			continue
		}
		keyedRead := func(i int) *link.Request {
			r := w.Script("x", `SELECT 1`)
			r.Header = http.Header{"Idempotency-Key": {strconv.Itoa(i)}}
			return r
		}
		for i := range 50 {
			w.Expect(w.Script("x", fmt.Sprintf(`DELETE FROM t WHERE rowid = %d`, 10*i+1)), "200")
			w.Expect(keyedRead(i), "200")
		}
		w.Expect(w.Script("x", `INSERT INTO t (v) VALUES (randomblob(5000))`), "refused: the storage quota is used up")
		for i := range 1000 {
			<-w.Attempt(keyedRead(50 + i))
		}
		if bytes := w.BytesOf("x"); bytes > quota+quota/8 {
			t.Errorf("the cell has %d bytes", bytes)
		}
	}, func(l *launch.Limits) { l.StoredBytes = quota })
}
