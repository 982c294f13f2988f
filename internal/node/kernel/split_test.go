package kernel_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

func TestARequestOutlastsSplitsButNotAMove(t *testing.T) {
	handlers := map[string]http.HandlerFunc{}
	InWorld(t, Counter(handlers), func(t *testing.T, w *World) {
		kept, moved := NewHoldUp(t), NewHoldUp(t)
		handlers["/kept"], handlers["/moved"] = kept.Serve, moved.Serve
		w.Expect(w.Request("old", "/"), "200 n=1.")
		old, fresh, leaving := w.Attempt(w.Request("old", "/kept")), w.Attempt(w.Request("new", "/kept")), w.Attempt(w.Request("leaving", "/moved"))
		kept.Await(t, 2)
		moved.Await(t, 1)
		order, ranges := control.Order{Target: w.Kernel.Name}, EveryCell
		for range 2 {
			Check(w.Split(t.Context(), control.SplitOrder{Order: order, Ranges: ranges}))
			synctest.Wait()
			var halves []keyspace.Range
			for _, r := range ranges {
				halves = append(halves, r.Halves()[0], r.Halves()[1])
			}
			ranges = halves
		}
		kept.Release()
		w.ExpectFrom(old, "200 n=2.")
		w.ExpectFrom(fresh, "200 n=1.")
		if runs := kept.Entered.Load() + moved.Entered.Load(); runs != 3 {
			t.Errorf("three handlers ran %d times", runs)
		}

		giver := w.Node
		taker := w.Start(1)[0].To
		Check(giver.Handoff(t.Context(), control.HandoffOrder{Order: order, Moves: []control.Move{{To: taker, Ranges: ranges}}}))
		w.ExpectFrom(leaving, "moved")
		for cell, want := range map[string]string{"old": "200 n=2.", "new": "200 n=1.", "leaving": "200 n=0."} {
			w.Expect(w.Request(cell, "/read"), want)
		}
	})
}

func TestATimerOutlastsASplit(t *testing.T) {
	var held *HoldUp
	app := Counter(map[string]http.HandlerFunc{"/set": func(_ http.ResponseWriter, r *http.Request) { SetTimer(r.Context(), 0) }})
	app.OnTimer = func(ctx context.Context, _ string, _ []byte) error {
		held.Serve(nil, nil)
		Add(ctx)
		return nil
	}
	InWorld(t, app, func(t *testing.T, w *World) {
		held = NewHoldUp(t)
		w.Expect(w.Request("a", "/set"), "200 n=1.")
		held.Await(t, 1)
		Check(w.Split(t.Context(), control.SplitOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: EveryCell}))
		synctest.Wait()
		held.Release()
		w.Expect(w.Request("a", "/read"), "200 n=2.")
		if runs := held.Entered.Load(); runs != 1 {
			t.Errorf("the timer ran %d times", runs)
		}
	})
}
