package bench_test

import (
	"context"
	"testing"

	"sluice.dev/sluice/internal/bench"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestTheAgentsWorkloadRunsAtATinySize(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 4*testcluster.Patience) // It builds the app several times.
	defer cancel()
	report, err := rig.JSON[bench.Report](ctx, c.Rig.CLI, "bench", "agents", "--existing", "--programs", t.TempDir(), "--steps", "seed,migration,read-back",
		"--nodes", "2", "--cells", "600", "--width", "16", "--rate", "100", "--turnover", "5s", "--settle", "0s", "--warmup", "100ms")
	c.Must(err)
	if data, disks := report.Figure("text_mb"), report.Figure("disks_mb"); disks == 0 || data < 8*disks {
		t.Errorf("the cells have %v MB, and the disks %v MB", data, disks)
	}
	if report.Figure("cold_requests") == 0 || report.Verdict.Cells != 600 {
		t.Errorf("%+v", report)
	}
}
