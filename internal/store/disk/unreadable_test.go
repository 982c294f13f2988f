package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/testkit"
)

// wantStopped demands that a store either does not open, or gives up once it meets its damage.
func wantStopped(t *testing.T, dir string) {
	t.Helper()
	s, err := Open(vfs.Default, dir, 10, slog.New(slog.DiscardHandler))
	if err == nil {
		s.mender.needed.Store(true)
		s.mend()
		err = context.Cause(s.Sound())
		check(t, s.Close())
	}
	if !errors.Is(err, ErrUnreadable) {
		t.Fatalf("the store goes on, with %v", err)
	}
}

// The corrupt tables lie above older ones, which have replaced and deleted values of the same keys.
func TestDroppingAnUnreadableSpanKeepsTheRestAndBringsNothingBack(t *testing.T) {
	t.Parallel()
	l, quiet := newLayered(t), slog.New(slog.DiscardHandler)
	for _, mille := range []int{0, 400, 850, 1000} {
		t.Run(fmt.Sprint(mille), func(t *testing.T) {
			dir := l.spoil(t, map[byte]int{summarySpace: mille, mirrorSpace: mille})
			wantStopped(t, dir)
			check(t, DropUnreadable(vfs.Default, dir, quiet, func([]wire.Span) bool { return false }))
			wantStopped(t, dir)
			var lost []wire.Span
			check(t, DropUnreadable(vfs.Default, dir, quiet, func(spans []wire.Span) bool { lost = spans; return true }))

			s, kept := open(t, vfs.Default, dir), 0
			defer s.Close()
			wantSound(t, s)
			for i := range 200 {
				key := fmt.Sprintf("k%03d", i)
				want, exists := l.objects[key]
				_, _, err := get(s, key)
				if err != nil && slices.ContainsFunc(lost, func(s wire.Span) bool { return s.Of == "objects" && s.From <= key && (key < s.To || s.To == "") }) {
					want, exists = nil, false
				} else if exists {
					kept++
				}
				if _, got, err := get(s, key); !bytes.Equal(got, want) || exists && err != nil || !exists && !errors.Is(err, ErrNotFound) {
					t.Errorf("without %v, %s has %d bytes, %v", lost, key, len(got), err)
				}
			}
			// A table has four blocks of entries. The last place is its footer, without which it has none.
			if listed := len(testkit.Must(s.List(Query{Limit: 1000})).Objects); listed != kept || s.Summary().Objects != int64(kept) || mille < 1000 && kept < 175 {
				t.Errorf("without %v, it has %d objects, lists %d and counts %d", lost, kept, listed, s.Summary().Objects)
			}
			if mille == 400 && (!s.Reached(l.reached) || !s.Revoked("revoked/")) {
				t.Errorf("without %v, it has lost its history or a revocation", lost)
			}
			t.Logf("%d of %d objects are kept, without %v", kept, len(l.objects), lost)
		})
	}
}

func TestTheEndOfDamageIsFoundExactly(t *testing.T) {
	for _, c := range []struct{ bad, want string }{{"oa/5\x00", "oa/7"}, {"oa/5\x00", "ob"}, {"o", "odata/1\x00"}, {"oab", "oabc"}, {"oa", ""}} {
		got := nextReadable([]byte(c.bad), func(key []byte) bool { return string(key) < c.bad || c.want != "" && string(key) >= c.want })
		if string(got) != c.want {
			t.Errorf("after %q it goes on at %q, not %q", c.bad, got, c.want)
		}
	}
}
