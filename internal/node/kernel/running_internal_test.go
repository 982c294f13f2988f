package kernel

import (
	"testing"

	"sluice.dev/sluice/internal/node/blackbox"
	"sluice.dev/sluice/internal/testkit"
)

func TestAHandlerThatRanOutOfTimeIsBlamedUntilItReturns(t *testing.T) {
	dir := t.TempDir()
	r := newRunning(1, blackbox.Open(dir, 1, slotsFor(1)))
	expectBlamed := func(want int) {
		t.Helper()
		if blamed := blackbox.Read(dir, 1, blackbox.ReadDeath(dir, false)); len(blamed) != want {
			t.Errorf("a death would blame %d cells, want %d", len(blamed), want)
		}
	}
	for range 2 {
		views := []*View{{Cell: "a", ctx: t.Context()}, {Cell: "b", ctx: t.Context()}}
		for _, v := range views {
			testkit.Must(0, r.add(v, Event{ID: 1}))
			r.abandon(v, true, false)
		}
		for i, v := range views {
			expectBlamed(len(views) - i)
			r.returned(v)
		}
		expectBlamed(0)
	}
}
