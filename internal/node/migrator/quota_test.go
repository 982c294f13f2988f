package migrator_test

import (
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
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
