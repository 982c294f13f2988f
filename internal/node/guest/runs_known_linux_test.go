package guest_test

import (
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

const racingByHand = `const race = (run) => new Promise((win) => { run.waitFor("reject").then(win); run.sleep("deadline", 1).then(win); });
export default { runs: { race }, fetch: (request, cell) => (cell.startRun("r", race, undefined), new Response()) };`

func TestFLOW5ARaceThatIsWrittenByHandIsWonOrRefused(t *testing.T) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
		dir, r := tsapp.New(t), emptyRig(t, WithGrace)
		tsapp.Write(dir, "src/index.ts", racingByHand)
		r.serving(Must(start(t, nodeJS, dir, r.Limits, &r.output)))
		r.Expect(r.Request("x", "/"), "200")
		var run cellops.Run
		Eventually(t, "the run has stopped", func() bool {
			run = Must(r.Operator.ListRuns(t.Context(), cellops.Target{Cell: "x"})).Runs[0]
			return run.State != "running"
		})
		testkit.KnownIssue(t, run.State == "waiting" && run.WaitsFor == "reject", "the run is %+v", run)
	})
}
