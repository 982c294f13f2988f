package backup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// restoredFleet has a restore that begins at one of the backup's calls, and takes ten cells back at each call from then on.
type restoredFleet struct {
	*fakeFleet
	beginsIn int
	left     []string
	mark     fleet.RestoreMark
}

func (f *restoredFleet) step() {
	if f.beginsIn--; f.beginsIn == 0 {
		f.left, f.mark.Many = slices.Sorted(maps.Keys(f.cells)), 1
	}
	taken := min(len(f.left), 10)
	for _, cell := range f.left[:taken] {
		f.cells[cell] = []byte("restored")
	}
	if f.left, f.mark.UnderWay = f.left[taken:], ""; len(f.left) > 0 {
		f.mark.UnderWay = fmt.Sprint(len(f.left), " cells")
	}
}

func (f *restoredFleet) Read(ctx context.Context, q cellops.RangeQuery, see func(io.Reader) error) error {
	f.step()
	return f.fakeFleet.Read(ctx, q, see)
}

func (f *restoredFleet) RestoreMark(context.Context) (fleet.RestoreMark, error) {
	f.step()
	return f.mark, nil
}

// inVirtualTime first uses the compressor, whose channels are made once and must not belong to one bubble.
func inVirtualTime(t *testing.T, test func(*testing.T)) {
	testkit.Must(cellops.Chunk{Sum: sha256.Sum256([]byte("x")), Packed: cellops.Pack([]byte("x"))}.Unpack())
	synctest.Test(t, test)
}

func TestABackupHasAllOfARestoreOrNoneOfIt(t *testing.T) {
	for begins := 1; begins < 18; begins++ {
		inVirtualTime(t, func(t *testing.T) {
			a, f := Archive{Bucket{bucket.NewMemory()}}, &restoredFleet{fakeFleet: newFleet(3, 100), beginsIn: begins}
			made := testkit.Must(a.Create(t.Context(), "notes", layoutAt(2), f, unseen))
			if len(f.left) > 0 || made.Cells != 100 || made.ChangedCells != 100 {
				t.Errorf("the backup has %d cells, of which %d are new, and the restore has %d left", made.Cells, made.ChangedCells, len(f.left))
			}
			wantRestored(t, a, "", f.cells)
		})
	}
}

// markedFleet makes up a mark for each call.
type markedFleet struct {
	*fakeFleet
	calls, reads int
	markAt       func(call int) fleet.RestoreMark
}

func (f *markedFleet) Read(ctx context.Context, q cellops.RangeQuery, see func(io.Reader) error) error {
	f.reads++
	return f.fakeFleet.Read(ctx, q, see)
}

func (f *markedFleet) RestoreMark(context.Context) (fleet.RestoreMark, error) {
	f.calls++
	return f.markAt(f.calls), nil
}

func TestHowLongABackupBearsWithRestores(t *testing.T) {
	const hour = int(time.Hour / restorePoll)
	for name, c := range map[string]struct {
		markAt  func(call int) fleet.RestoreMark
		failure string
	}{
		"a few single cells cost no second reading": {func(call int) fleet.RestoreMark { return fleet.RestoreMark{Single: min(call, 6)} }, ""},
		"a long restore that moves": {func(call int) fleet.RestoreMark {
			return fleet.RestoreMark{UnderWay: strings.Repeat(".", max(hour-call, 0)/1000)}
		}, ""},
		"one that is stuck":       {func(int) fleet.RestoreMark { return fleet.RestoreMark{UnderWay: "restore 3"} }, "waited 10m0s for restore 3"},
		"single cells in a row":   {func(call int) fleet.RestoreMark { return fleet.RestoreMark{Single: call, UnderWay: "a cell"} }, "waited 10m0s"},
		"one in each cut of mail": {func(call int) fleet.RestoreMark { return fleet.RestoreMark{Single: call} }, "kept changing"},
	} {
		inVirtualTime(t, func(t *testing.T) {
			a, f := Archive{Bucket{bucket.NewMemory()}}, &markedFleet{fakeFleet: newFleet(2, 10), markAt: c.markAt}
			_, err := a.Create(t.Context(), "notes", layoutAt(2), f, unseen)
			saved := testkit.Must(a.IDs(t.Context()))
			if (err == nil) != (c.failure == "") || (err == nil) != (len(saved) == 1) || !strings.Contains(fmt.Sprint(err), c.failure) || f.reads > 4 {
				t.Errorf("%s: it read %d ranges, saved %v, and ended with %v", name, f.reads, saved, err)
			}
		})
	}
}
