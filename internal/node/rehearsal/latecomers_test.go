package rehearsal_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// Each case writes while the handoff's last look is running App.Check, and so after that has listed the cells.
func TestAStateThatMovesUntriedIsTriedByItsTaker(t *testing.T) {
	for name, c := range map[string]struct {
		migration, note string
		want            evidence.Work
	}{
		"the migration fails":     {unique, "first", evidence.Migrations},
		"the migration does harm": {`UPDATE notes SET text = '' WHERE text = 'fragile'`, "fragile", evidence.Invariants},
	} {
		t.Run(name, func(t *testing.T) {
			th := NewTheatre(t, Notebook(nil))
			th.Fill(10)
			var looking atomic.Bool
			app := Checked(Notebook(nil, c.migration))
			check := app.Check
			app.Check = func(ctx context.Context) error {
				if From(ctx).Cell == "trigger" && !looking.Swap(true) {
					th.Must("POST", "blank-already", "/notes", "")
					th.Must("POST", "cell-3", "/notes", c.note)
				}
				return check(ctx)
			}
			next := th.Start(2, app)
			WantFailures(t, th.Scan(next, 10))
			th.Old.Rehearsal.StopLooking()
			th.Must("POST", "trigger", "/notes", "text")
			Check(th.HandOff(next))

			blamed := blamedForLatecomers(t, next)
			if len(blamed) != 1 || blamed[0].Work != c.want || !slices.Equal(blamed[0].Examples[evidence.Failed].Cells, []string{"cell-3"}) {
				t.Errorf("the evidence is %+v", blamed)
			}
		})
	}
}

// Each run of App.Check follows a run of the migrations on a copy, which no request's may overlap.
func TestALargeLatecomersCopyIsMigratedOnlyAfterTheCell(t *testing.T) {
	th := NewTheatre(t, Notebook(nil))
	for range 3 {
		th.Must("POST", "large", "/notes", strings.Repeat("x", 3<<20))
	}
	var taker atomic.Pointer[Player]
	var committed atomic.Int64
	all := func(cellops.Info) bool { return true }
	app := Notebook(nil, harmless+`; UPDATE notes SET pinned = 0`)
	app.Check = func(ctx context.Context) error {
		images, err := taker.Load().Images(ctx, EveryCell[0], all)
		if err == nil {
			count, _ := images[0].Info.Schema.Migrations()
			committed.Store(int64(count))
		}
		return nil
	}
	next := th.Start(2, app)
	taker.Store(next)
	Check(th.HandOff(next))
	next.Rehearsal.TryLatecomer(Must(next.Images(t.Context(), EveryCell[0], all))[0])
	if committed.Load() != 2 {
		t.Errorf("the cell had committed %d migrations when its copy was tried", committed.Load())
	}
}

func blamedForLatecomers(t *testing.T, next *Player) []evidence.Series {
	var blamed []evidence.Series
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		tried := next.Rehearsal.HasTriedLatecomers()
		report := Must(next.Report(t.Context(), control.ReportOrder{Order: next.Order(), WithEvidence: true}))
		blamed = slices.DeleteFunc(report.Evidence.Series, func(s evidence.Series) bool { return s.Route == "" || s.Calls == 0 })
		if tried {
			break
		}
	}
	return blamed
}

func TestALargeFileThatIsImportedDuringAHandoffIsTriedByItsTaker(t *testing.T) {
	th := NewTheatre(t, Notebook(nil))
	th.Fill(1)
	for _, note := range []string{"twice", "twice", strings.Repeat("x", 2<<20)} {
		th.Must("POST", "donor", "/notes", note)
	}
	operator := cellops.Node{Client: rpc.NewClient(TheatreCredentials), Addr: th.Old.Identity.Addr}
	file := Must(io.ReadAll(Must(operator.Export(t.Context(), "donor"))))
	Check(operator.Delete(t.Context(), cellops.Deletion{Cell: "donor"}))
	var looking atomic.Bool
	app := Notebook(nil, unique)
	app.Check = func(ctx context.Context) error {
		if From(ctx).Cell == "trigger" && !looking.Swap(true) {
			Check(operator.Import(t.Context(), cellops.ImportTerms{Cell: "late"}, bytes.NewReader(file)))
		}
		return nil
	}
	next := th.Start(2, app)
	WantFailures(t, th.Scan(next, 1))
	th.Old.Rehearsal.StopLooking()
	th.Must("POST", "trigger", "/notes", "text")
	Check(th.HandOff(next))
	if blamed := blamedForLatecomers(t, next); len(blamed) != 1 || !slices.Equal(blamed[0].Examples[evidence.Failed].Cells, []string{"late"}) {
		t.Errorf("the evidence is %+v", blamed)
	}
}
