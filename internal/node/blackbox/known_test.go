package blackbox_test

import (
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/testkit"
)

// A fleet takes the repair of a migration without --force only if a node has reported that migration as failed.
func TestK4_10AMigrationThatEndsItsNodesIsNotReportedAsFailed(t *testing.T) {
	w := NewWorld(t, Scripted(`CREATE TABLE t (v)`), func(l *launch.Limits) { l.HandlerMillis = 600_000 })
	w.Expect(w.Script("poison", `INSERT INTO t (v) VALUES (1)`), "200")
	w.MigrateTo(`UPDATE t SET v = (SELECT count(*) FROM generate_series(1, 1000000000000000) WHERE value > t.v)`)
	for range 2 {
		w.Attempt(w.Script("poison", `SELECT 1`))
		Eventually(t, "the migration runs", func() bool {
			running, _ := w.Kernel.Running.Count()
			return running > 0
		})
		w.Crash()
	}
	w.Expect(w.Script("poison", `SELECT 1`), "refused: the cell is suspended")
	failed := w.Kernel.Migrations.Report(control.ReportOrder{}).Failed
	testkit.KnownIssue(t, len(failed) == 0, "after two nodes have died in a migration, the third reports %v as failed", failed)
}
