package restore_test

import (
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
)

func TestANodeSaysHowFarItsClockIsBehindARestore(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		w.RollOut()
		for i, c := range []struct{ lag, want time.Duration }{{-time.Hour, 0}, {time.Minute, 0}, {2 * time.Hour, 2 * time.Hour}} {
			w.Expect(w.Request("a", "/"), "200 n=1.")
			plan := w.Plan(i+1, OfReleaseTwo)
			plan.Began = time.Now().Add(c.lag)
			if got := restoreAll(w, plan); got.Restored != 1 || got.ClockLag.Round(time.Minute) != c.want {
				t.Errorf("%v behind, it says %+v", c.lag, got)
			}
		}
	})
}

func TestOneWriteUnderAWrongClockHidesNoOther(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		for cell, wrong := range map[string]time.Duration{"ahead": 24 * time.Hour, "behind": -2 * time.Hour} {
			writeWrongly := func(want string) {
				w.StampsAhead.Store(int64(wrong))
				w.Expect(w.Request(cell, "/"), want)
				w.StampsAhead.Store(0)
			}
			w.Expect(w.Request(cell, "/"), "200 n=1.")
			writeWrongly("200 n=2.")
			Moment()
			w.Expect(w.Request(cell, "/"), "200 n=3.")
			then := Moment()
			w.Expect(w.Request(cell, "/"), "200 n=4.")
			writeWrongly("200 n=5.")
			Moment()
			shown := Must(w.Restorer.PointShown(t.Context(), cellops.Target{Cell: cell, Past: then}))
			read := Must(w.Kernel.Engine.Past(t.Context(), cell, shown)).Info().Commit
			if found := w.RestoreCell(cell, then); found.To.Commit != read {
				t.Errorf("%s is read at commit %d, and restored to %d", cell, read, found.To.Commit)
			}
			w.Expect(w.Request(cell, "/"), "200 n=4.")
		}
	})
}
