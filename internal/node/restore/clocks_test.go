package restore_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/store/storetest"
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

// The store's clock and the second write's stamp are right. The node's clock is an hour behind them.
func TestASlowClockTakesNoRightStampForMisdated(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Date", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat))
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}))
	defer store.Close()
	w := NewWorld(t, Counter(nil))
	w.Purger.Store.Bucket = storetest.Open(t, bucket.Config{Endpoints: []string{store.URL}, Region: "local", Bucket: "sluice", AccessKey: "key", SecretKey: "secret"})
	w.Expect(w.Request("a", "/"), "200 n=1.")
	then := Moment()
	w.StampsAhead.Store(int64(time.Hour))
	w.Expect(w.Request("a", "/"), "200 n=2.")
	w.StampsAhead.Store(int64(-time.Hour))
	w.Expect(w.Request("a", "/"), "200 n=3.")
	w.StampsAhead.Store(0)
	if shown := Must(w.Restorer.PointShown(t.Context(), cellops.Target{Cell: "a", Past: then})); shown != then {
		t.Errorf("it is read at %v", shown)
	}
	w.RestoreCell("a", then)
	w.Expect(w.Request("a", "/"), "200 n=2.")
}

// Another node's clock was two hours behind during the restore.
func TestAnUndoMayLookForItsRestoreFromBeforeTheHistory(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		Must(w.Report(t.Context(), control.ReportOrder{Order: control.Order{Target: w.Kernel.Name, History: new(30 * time.Minute)}}))
		w.Expect(w.Request("a", "/"), "200 n=1.")
		then := Moment()
		w.Expect(w.Request("a", "/"), "200 n=2.")
		undo := w.PlanMail(BackTo(then)).Run()
		undo.At = then.At.Add(-2 * time.Hour)
		w.PlanMail(undo).Run()
		w.Expect(w.Request("a", "/"), "200 n=3.")
	})
}
