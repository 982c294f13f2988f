package bench_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench"
	"sluice.dev/sluice/internal/bench/corpus"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/compare"
)

// The shop dials a service as it starts, and its Admit fetches keys. Both releases answer every request with a success.
func TestAComparisonHoldsAWrongAnswerAndNotAnAddedField(t *testing.T) {
	t.Parallel()
	testcluster.SkipIfShort(t)
	w := bench.DefaultReleases()
	w.Steps, w.Sets, w.Only = []string{"corpus"}, []string{"develop"}, []string{"shared-cache", "item-count"}
	w.Nodes, w.Cells, w.Rate, w.Warmup, w.Parallel, w.Settings = 2, 30, 100, 2*time.Second, 1, "rollout: {watch: 1s, rehearse: 15s}"
	w.Builds.Dir = t.TempDir() // Otherwise the clusters would run this program, which is not Sluice.
	var report bench.ReleasesReport
	err := testcluster.AwaitTurn(t)(func() (err error) {
		report, err = w.Run(t.Context(), io.Discard)
		return err
	})
	if err != nil || len(report.Trials) != 2 {
		t.Fatalf("%v: %+v", err, report)
	}
	inSummary := func(d compare.Difference) bool { return d.Route == "GET /summary" }
	if o := report.Trials[0]; o.Ending != corpus.Held || o.Moved+o.Seen != 0 || !slices.ContainsFunc(o.Comparison.Differences, inSummary) {
		t.Errorf("a release that shows one customer's summary to another: %+v, %+v", o, o.Comparison)
	}
	if o := report.Trials[1]; o.Comparison == nil || o.Comparison.Samples == 0 || o.Comparison.Differences != nil {
		t.Errorf("a release that adds a field: %+v, %+v", o, o.Comparison)
	}
}
