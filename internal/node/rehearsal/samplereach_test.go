package rehearsal_test

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/hostcpu"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
)

func TestIdleHostsTryEveryNewCellOnASmallBudget(t *testing.T) {
	t.Run("unpaced", func(t *testing.T) { tryEveryNewCell(t, 0) })
	t.Run("paced", func(t *testing.T) { tryEveryNewCell(t, 1) })
}

func tryEveryNewCell(t *testing.T, cores float64) {
	const cells = 100
	th := NewTheatre(t, Notebook(nil))
	th.Fill(cells)
	next := th.Start(2, Notebook(nil))
	onHost(hostcpu.Idle, th.Old, next)
	order := control.RehearsalOrder{To: next.Identity, Requests: time.Hour, Budget: 1, Cores: cores}
	th.Await(order, func(*control.Rehearsal) bool { return th.Old.Rehearsal.Sampling() })
	for i := range cells {
		th.Must("GET", CellName(i), "/notes", "")
	}
	th.Await(order, func(r *control.Rehearsal) bool { return trialsOf(r) == cells })
}

// packlessBucket reads no part of an object, and so no block of a pack.
type packlessBucket struct{ bucket.Bucket }

func (packlessBucket) Open(context.Context, string, int64, int64) (io.ReadCloser, error) {
	return nil, fmt.Errorf("the successor has read the store: %w", bucket.ErrNotFound)
}

func TestASuccessorNeedsNoStoreForASampleOfASmallCell(t *testing.T) {
	th := NewTheatre(t, Notebook(nil))
	th.Fill(2)
	th.Pack()
	th.Must("POST", "cell-1", "/notes", "second") // This one is in a pack and a tail.
	th.Store = packlessBucket{th.Store}
	order := control.RehearsalOrder{To: th.Start(2, Notebook(nil)).Identity, Requests: time.Hour}
	th.Await(order, func(*control.Rehearsal) bool { return th.Old.Rehearsal.Sampling() })
	for i := range 2 {
		th.Must("GET", CellName(i), "/notes", "")
	}
	report := th.Await(order, func(r *control.Rehearsal) bool { return trialsOf(r) == 2 || r.Obstacle != "" })
	if TallyOf(report, "GET /notes") != (control.Tally{Tried: 2}) {
		t.Errorf("the report is %+v", report)
	}
}
