package disk

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice.dev/sluice/internal/testkit"
)

func TestAFlippedBitAnywhereInATableIsPutRightAndOtherDamageIsLeft(t *testing.T) {
	t.Parallel()
	l, random := newLayered(t), rand.New(rand.NewPCG(11, 11))
	sound, path := testkit.Must(os.ReadFile(filepath.Join(l.dir, l.upper[summarySpace]))), filepath.Join(t.TempDir(), "1.sst")
	options := indexOptions(vfs.Default, slog.New(slog.DiscardHandler), &mender{}).MakeReaderOptions()
	for trial := range 300 {
		// The table's index, its properties and its footer are at its end.
		at := len(sound) - 1 - random.IntN([]int{len(sound), 1500, 70}[trial%3])
		spoilt, want := bytes.Clone(sound), sound
		if trial%5 == 0 {
			spoilt[at] ^= 0x11
			want = spoilt
		} else {
			spoilt[at] ^= 1 << random.IntN(8)
		}
		check(t, os.WriteFile(path, spoilt, 0o600))
		testkit.Must(mendTable(vfs.Default, path, options))
		if !bytes.Equal(testkit.Must(os.ReadFile(path)), want) {
			t.Errorf("trial %d, with damage at %d of %d, leaves other bytes", trial, at, len(sound))
		}
	}
}

func TestAFlippedBitInBothCopiesOfTheIndexLosesNothing(t *testing.T) {
	t.Parallel()
	l := newLayered(t)
	for _, mille := range []int{0, 400, 1000} {
		dir := l.spoil(t, map[byte]int{summarySpace: mille, mirrorSpace: mille})
		wantStopped(t, dir)
		if !testkit.Must(MendBits(vfs.Default, dir, slog.New(slog.DiscardHandler))) {
			t.Fatalf("nothing is mended at %d per mille", mille)
		}
		s := open(t, vfs.Default, dir)
		l.wantAll(t, s)
		wantSound(t, s)
		check(t, s.Close())
	}
}
