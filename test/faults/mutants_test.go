//go:build linux

package faults

import (
	"flag"
	"os/exec"
	"regexp"
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

var without = flag.String("without", "", "build the system without this safeguard")

// safeguard says how to take one out, and what a scenario must then complain of.
type safeguard struct {
	name, scenario, complaint string
	removals                  []mutant.Removal
}

var safeguards = []safeguard{
	{"the restore gate", "TestRestoreStorm", "a step began while cells were restoring", []mutant.Removal{
		{Safeguard: "the restore gate", Old: "case n.Report.Storage.Restoring > 0:", New: "case false:"},
	}},
	{"the byte budget", "TestRestoreStorm", "the restore went over its budget", []mutant.Removal{
		{Safeguard: "the byte budget, for each chunk", Old: "c.budget.Spend(ctx, len(chunk)/int(factor))", New: "ctx.Err()"},
		{Safeguard: "the byte budget, for a first chunk", Old: "c.budget.Spend(ctx, int(min(max(p.Size, 0), copyChunk)/factor))", New: "ctx.Err()"},
	}},
	{"a cell's memory of its restore", "TestRestoresOnMixedWork", "nothing explains", []mutant.Removal{
		{Safeguard: "a cell's own record of its restore", Old: "overwrite.LastRestore(c) == int64(order.ID)", New: "false"},
		{Safeguard: "a cell's history shows that it has had a restore", Old: "return HadIt, cellops.Origin{}", New: "return Restored, cellops.Origin{Maker: cellops.ByRestore, Impact: cellops.Replaced, Restore: o.ID, Undoes: 1}"},
	}},
	{"what a snapshot keeps", "TestReadsOnSnapshotsThroughFaults", "wrong answer: ", []mutant.Removal{
		{Safeguard: "a snapshot keeps what a commit overwrites", Old: "b.preserve(c, d.Patch, true)", New: ""},
	}},
	{"a memo for each commit", "TestReadsOnSnapshotsThroughFaults", "(not linearizable|wrong answer): ", []mutant.Removal{
		{Safeguard: "readers do not share the writer's memos", Old: "c.Cell, v.Info().Commit", New: `c.Cell+"/", 0`},
	}},
	{"the end of a memo at a restore", "TestReadsOnSnapshotsThroughRestores", "nothing explains", []mutant.Removal{
		{Safeguard: "a change from outside drops a memo", Old: "c.Foreign,", New: ""},
	}},
	{"a fresh snapshot for each question", "TestQuestionsAndTheFeedNoticeNoRollout", "(a removed member wrote|a stale answer): ", []mutant.Removal{
		// The preview is spared. It would keep its first answer, that there is no such cell, and the scenario would get no further.
		{Safeguard: "a real question is put each time", Old: "n.Questions.Put",
			New: "map[bool]question.Source{true: n.Questions.Put, false: question.NewTranscript(nil, n.Questions.Put).Put}[config.Confined]"},
	}},
	{"the consumer's word", "TestQuestionsAndTheFeedThroughFaults", "a gap: ", []mutant.Removal{
		{Safeguard: "only a 2xx takes entries", Old: "answer.StatusCode/100 != 2", New: "false"},
	}},
	{"the entries that a replaced cell inherits", "TestQuestionsAndTheFeedThroughFaults", "a lost entry: ", []mutant.Removal{
		{Safeguard: "only a purge drops the entries that wait", Old: `next.Purge == ""`, New: `next.Purge != ""`},
	}},
	{"fresh evidence", "TestStaleObservation", "the rollout went on while the reports", []mutant.Removal{
		{Safeguard: "evidence that is newer than the last move", Old: "n.Answers && v.HeardSinceBarrier(n.Node) && v.Since(n.Asked) < timing.Evidence", New: "n.Report != nil && timing.Evidence > 0"},
	}},
	{"the waiting shrink", "TestFightingControllers", "the fleet shrank in mid-rollout", []mutant.Removal{
		{Safeguard: "a shrink that waits for the rollout", Old: "s.nodes < saved.nodes && r.Ended.IsZero()", New: "false"},
		{Safeguard: "no shrinking step in a rollout", Old: "case len(steps) > 0, roll.Open() && !roll.Bakes():", New: "case len(f.Holders) <= size.Nodes && (len(steps) > 0 || roll.Open()):"},
	}},
	{"the epoch at hosts", "TestFightingControllers", "a deposed leader were obeyed.*/host/start", []mutant.Removal{
		{Safeguard: "the epoch at hosts", Old: "o.LeaderEpoch < s.leaderEpoch", New: "false"},
	}},
	{"the epoch at nodes", "TestFightingControllers", "a deposed leader were obeyed.*/control/", []mutant.Removal{
		{Safeguard: "the epoch at nodes", Old: "o.LeaderEpoch < b.epoch", New: "false"},
	}},
	{"quick refusals", "TestRequestsAreRefusedWhileTheStoreIsLongAway", "requests failed with", []mutant.Removal{
		{Safeguard: "refusing requests while the store is away", Old: "s.StoreAway != nil && s.StoreAway(ctx)", New: "false"},
	}},
	{"the read lease", "TestFightingControllers", "(not linearizable|acknowledged write lost): ", []mutant.Removal{
		{Safeguard: "the read lease", Old: "if at < w.leaseEnd() {", New: "if true {"},
	}},
	{"the seal", "TestFightingControllers", "(not linearizable|acknowledged write lost): ", []mutant.Removal{
		{Safeguard: "reading back after a 412", Old: "case bytes.Equal(found.Data, data):", New: "case bytes.Equal(found.Data, data) || true:"},
		// A node also stops once it reads that its record is not open, which would hide the loss of the first safeguard.
		{Safeguard: "stopping on a record that is not open", Old: "state.Value.Phase != Open:", New: "false:"},
		// On a lane it is the relay that refuses the node.
		{Safeguard: "lanes for all but small fleets", Old: "LeastNodes = 4", New: "LeastNodes = 40"},
	}},
}

// safeguardEdits returns the edits that -without calls for.
func safeguardEdits(t *testing.T) []mutant.Edit {
	for _, s := range safeguards {
		if s.name == *without {
			return mutant.Edits(t, s.removals...)
		}
	}
	return nil
}

// Without -mutants, this checks only that each edit still applies and compiles.
func TestEachScenarioFailsWithoutItsSafeguard(t *testing.T) {
	for _, s := range mutant.Share(safeguards, func(s safeguard) string { return s.name }) {
		t.Run(s.name, func(t *testing.T) {
			mutant.Compile(t, mutant.Edits(t, s.removals...)...)
			if !mutant.Wanted() {
				return
			}
			t.Parallel()
			scenario := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-run=^"+s.scenario+"$", ".", "-without="+s.name)
			scenario.Env = append(scenario.Environ(), "TMPDIR="+t.TempDir())
			output, err := scenario.CombinedOutput()
			complaint := regexp.MustCompile(s.complaint + ".{0,150}").Find(output)
			if err == nil || complaint == nil {
				t.Fatalf("%s did not miss it:\n%s", s.scenario, output)
			}
			t.Logf("%s", complaint)
		})
	}
}
