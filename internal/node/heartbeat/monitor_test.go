package heartbeat

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlySilenceWhileThisNodeListensCountsAgainstATask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Monitor
		tenure := t.Context()
		expect := func(after time.Duration, want bool, what string) {
			t.Helper()
			time.Sleep(after)
			if _, alive := m.Check("task", tenure, 0); alive != want {
				t.Errorf("%s: alive is %t", what, alive)
			}
		}
		expect(time.Hour, true, "at the first check")
		expect(CheckInterval-time.Millisecond, true, "while the node listens")
		expect(time.Millisecond, false, "never heard from")

		answered := m.Arrived("task")
		expect(time.Hour, true, "while its message waits")
		answered()
		expect(timeout-time.Millisecond, true, "just before the timeout")
		expect(time.Millisecond, false, "at the timeout")

		tenure = context.WithoutCancel(tenure)
		expect(time.Minute, true, "after its cell has been away")
		expect(CheckInterval, false, "silent in the new tenure")

		time.Sleep(2 * retention)
		m.Arrived("other")()
		if len(m.tasks) != 1 {
			t.Errorf("%d tasks are remembered", len(m.tasks))
		}
	})
}
