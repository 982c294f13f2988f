package guest_test

import (
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

func TestATaskThatKeepsTheThreadHarmsOnlyItself(t *testing.T) {
	testkit.Slow(t)
	for _, name := range []string{"at-once", "after-await", "in-timer", "in-immediate", "with-repeats", "on-promises", "blocked", "in-pattern", "in-transaction"} {
		t.Run(name, func(t *testing.T) {
			onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) {
				const neighbours = 5
				// Only the guests' watchdog gets the short limit, so no handler runs out of time on a busy machine.
				limits := launch.Limits{MemoryBytes: 1 << 30, HandlerMillis: 4000, GraceMillis: 600_000}
				r := emptyRig(t)
				r.serving(Must(start(t, nodeJS, tsapp.Copy(t, "loops"), limits, &r.output)))
				for i := range neighbours {
					r.Expect(r.call(CellName(i), "work", r.gate), "200 ok")
					r.awaitOutput(CellName(i) + " is working")
				}
				r.Expect(r.call("bad", name, ""), "200 ok")
				r.awaitLog("bad", "[failed]")
				r.openGate()
				for i := range neighbours {
					r.awaitLog(CellName(i), "[transacted, passed]")
				}
				Eventually(t, "the guest has been replaced", func() bool { return r.count("guest_exits_total", "dismissed") > 0 })
			})
		})
	}
}
