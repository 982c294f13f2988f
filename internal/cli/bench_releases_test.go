package cli

import (
	"errors"
	"path/filepath"
	"testing"

	"sluice.dev/sluice/internal/bench"
	"sluice.dev/sluice/internal/bench/corpus"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestTheBenchmarkTellsWhatEachReleaseDid(t *testing.T) {
	t.Parallel()
	testcluster.SkipIfShort(t)
	cli := rig.CLI{Sluice: testcluster.Sluice(t), Context: filepath.Join(t.TempDir(), "none.json")}
	var report bench.ReleasesReport
	err := testcluster.AwaitTurn(t)(func() (err error) {
		report, err = rig.JSON[bench.ReleasesReport](t.Context(), cli, "bench", "releases", "--only", "exits-at-start,migration-blanks-text",
			"--nodes", "2", "--cells", "100", "--rate", "100", "--warmup", "1s", "--settings", "rollout: {watch: 1s, compare: report}")
		return err
	})
	if err != nil || len(report.Trials) != 2 || len(report.Rollback) != 1 {
		t.Fatalf("%v: %+v", err, report)
	}
	if o := report.Trials[0]; !o.Caught() || o.Verdict == "" || o.Moved+o.Seen != 0 || o.Failed.Requests+o.LockedOut+o.Damaged != 0 {
		t.Errorf("a release that cannot start: %+v", o)
	}
	// Its differences are only reported, so it shows whether harm is seen.
	if o := report.Trials[1]; o.Ending != corpus.Passed || o.Met() || o.Seen != 1 || o.Failed.Requests == 0 || o.Damaged != 100 {
		t.Errorf("a release that blanks text: %+v", o)
	}
	if o := report.Rollback[0]; !o.Met() || o.Moved != 1 || o.Rollback == 0 || o.Background == 0 || o.Messages == 0 || o.Failed.Requests+o.Failed.Messages+o.Damaged != 0 {
		t.Errorf("a healthy release: %+v", o)
	}

	for _, args := range [][]string{{"--only", "nothing"}, {"--set", "nothing"}, {"--settings", "rollout: {nothing: 1}"}, {"--cells", "1"}} {
		_, err := cli.Run(t.Context(), append([]string{"bench", "releases"}, args...)...)
		if exit, ok := errors.AsType[*rig.ExitError](err); !ok || exit.Code != 2 {
			t.Errorf("%v: %v", args, err)
		}
	}
}
