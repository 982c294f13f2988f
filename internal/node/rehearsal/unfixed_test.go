package rehearsal_test

import (
	"context"
	"sync/atomic"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/testkit"
)

func TestK5_19AWriteAfterTheLastLookIsTriedBeforeTheMove(t *testing.T) {
	th := NewTheatre(t, Notebook(nil))
	th.Fill(1)
	var looking atomic.Bool
	app := Notebook(nil, unique)
	app.Check = func(ctx context.Context) error {
		if From(ctx).Cell == "trigger" && !looking.Swap(true) {
			th.Must("POST", "cell-0", "/notes", "first")
		}
		return nil
	}
	next := th.Start(2, app)
	WantFailures(t, th.Scan(next, 1))
	th.Old.Rehearsal.StopLooking()
	th.Must("POST", "trigger", "/notes", "text")
	err := th.HandOff(next)
	got := th.Send("GET", "cell-0", "/notes", "")
	testkit.KnownIssue(t, got[0] != '2', "the handoff ended with %v, and the cell answers %s", err, got)
}

func TestK2_18ARollbacksTrialFindsAnIndexThatItsTargetWouldBreak(t *testing.T) {
	th := NewTheatre(t, Notebook(nil, unique))
	th.Fill(1)
	k := th.Old.Kernel
	fit := Must(k.Pool.Fitter(k.App.Migrations).Fit(t.Context(), control.FitOrder{Migrations: 1}))
	Check(th.HandOff(th.Start(2, Notebook(nil))))
	got := th.Send("POST", "cell-0", "/notes", "first")
	testkit.KnownIssue(t, len(fit.Misfits) == 0 && got[0] != '2', "the trial found %+v, and the target answers %s", fit, got)
}
