package disk

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/testkit"
)

// wantSound demands that Pebble can read and compact all of the index.
func wantSound(t *testing.T, s *Store) {
	t.Helper()
	iter := testkit.Must(s.db.NewIter(nil))
	for valid := iter.First(); valid; {
		valid = iter.Next()
	}
	if err := iter.Close(); err != nil {
		t.Fatal(err)
	}
	check(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
}

// layered is a closed store whose index has new tables above old ones.
type layered struct {
	dir     string
	objects map[string][]byte
	reached wire.Position
	// upper has the new tables' files, by the first byte of their keys.
	upper map[byte]string
}

func newLayered(t *testing.T) layered {
	l := layered{dir: t.TempDir(), objects: map[string][]byte{}, upper: map[byte]string{}}
	s := open(t, vfs.Default, l.dir)
	write := func(from, step int, version string) {
		for i := from; i < 200; i += step {
			key := fmt.Sprintf("k%03d", i)
			l.objects[key] = bytes.Repeat([]byte(key+version), 1+i%100/99*20_000)
			check(t, put(s, Write{Key: key, ETag: version, Metadata: fmt.Sprintf("%0200d", i)}, l.objects[key]))
		}
	}
	write(0, 1, "old")
	check(t, errors.Join(s.Revoke("revoked/"), s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
	old := slices.Concat(testkit.Must(s.db.SSTables())...)
	write(0, 3, "new")
	for _, key := range []string{"k001", "k100", "k198"} {
		check(t, s.Delete("", key))
		delete(l.objects, key)
	}
	check(t, s.db.Flush())
	for _, table := range slices.Concat(testkit.Must(s.db.SSTables())...) {
		if !slices.ContainsFunc(old, func(o pebble.SSTableInfo) bool { return o.FileNum == table.FileNum }) {
			l.upper[table.Largest.UserKey[0]] = filepath.Join("index", table.BackingSSTNum.String()+".sst")
		}
	}
	l.reached = s.Position()
	check(t, s.Close())
	return l
}

// spoil makes a copy in which a bit of a table has changed, at some per mille of its length.
func (l layered) spoil(t *testing.T, at map[byte]int) string {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(l.dir)))
	for space, mille := range at {
		path := filepath.Join(dir, l.upper[space])
		data := testkit.Must(os.ReadFile(path))
		data[(len(data)-1)*mille/1000] ^= 1
		check(t, os.WriteFile(path, data, 0o600))
	}
	return dir
}

// spoilt opens such a copy.
func (l layered) spoilt(t *testing.T, at map[byte]int) *Store {
	s := open(t, vfs.Default, l.spoil(t, at))
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

func (l layered) wantAll(t *testing.T, s *Store) {
	t.Helper()
	var listed []string
	for _, o := range testkit.Must(s.List(Query{Prefix: "k", Limit: 1000})).Objects {
		listed = append(listed, o.Key)
	}
	if !slices.Equal(listed, slices.Sorted(maps.Keys(l.objects))) || !s.Reached(l.reached) || !s.Revoked("revoked/") {
		t.Fatalf("the store has lost its history or a revocation, or lists %v", listed)
	}
	for i := range 200 {
		key := fmt.Sprintf("k%03d", i)
		want, exists := l.objects[key]
		if _, got, err := get(s, key); !bytes.Equal(got, want) || exists && err != nil || !exists && !errors.Is(err, ErrNotFound) {
			t.Fatalf("%s has %d bytes, %v", key, len(got), err)
		}
	}
}

// The places are in blocks of data, and in the table's index, filter, properties and footer.
var places = []int{0, 300, 600, 900, 950, 965, 980, 990, 997, 1000}

func TestACorruptBlockOfEntriesLosesNothingAndIsMended(t *testing.T) {
	testkit.Slow(t)
	l := newLayered(t)
	for _, space := range []byte{summarySpace, mirrorSpace} {
		for _, mille := range places {
			t.Run(fmt.Sprintf("%c at %d", space, mille), func(t *testing.T) {
				s := l.spoilt(t, map[byte]int{space: mille})
				l.wantAll(t, s)
				for _, key := range []string{"k000+", "k060+", "k120+", "k197+"} {
					w := Write{Key: key, IfAbsent: true, Writer: wire.Grant{Prefix: "k", Quota: 1 << 30}}
					check(t, errors.Join(put(s, w, nil), s.Delete("", key)))
				}
				s.mender.needed.Store(true) // No read meets a corrupt second copy. A compaction would.
				s.mend()
				wantSound(t, s)
				l.wantAll(t, s)
				check(t, s.sweep(t.Context()))
				l.wantAll(t, s)
			})
		}
	}
}

func TestEachCopyMakesUpForTheOther(t *testing.T) {
	l := newLayered(t)
	s := l.spoilt(t, map[byte]int{summarySpace: 50, mirrorSpace: 650})
	s.mender.needed.Store(true)
	s.mend()
	wantSound(t, s)
	l.wantAll(t, s)
}

func TestMendingKeepsTheSoundBodiesBeneathACorruptTable(t *testing.T) {
	testkit.Slow(t)
	l := newLayered(t)
	for _, mille := range places {
		t.Run(fmt.Sprint(mille), func(t *testing.T) {
			s := l.spoilt(t, map[byte]int{inlineSpace: mille})
			s.mender.needed.Store(true)
			s.mend()
			wantSound(t, s)
			for key, want := range l.objects {
				if _, _, err := get(s, key); errors.Is(err, ErrDamaged) && bytes.HasSuffix(want, []byte("new")) {
					check(t, put(s, Write{Key: key}, want))
				}
			}
			l.wantAll(t, s)
		})
	}
}

func TestAStoreThatKeptOneCopyGetsItsSecond(t *testing.T) {
	for _, hadSecond := range []bool{false, true} {
		dir := t.TempDir()
		s := open(t, vfs.Default, dir)
		check(t, errors.Join(put(s, Write{Key: "gone"}, nil), put(s, Write{Key: "kept"}, nil)))
		if !hadSecond {
			check(t, s.db.DeleteRange([]byte{mirrorSpace}, []byte{0xff}, nil))
		}
		s.mirrored = false // It now writes as version 0.3.0 does.
		check(t, errors.Join(s.Delete("", "gone"), put(s, Write{Key: "new"}, nil), s.Close()))
		s = open(t, vfs.Default, dir)
		if got := testkit.Must(s.list(secondCopy, Query{Limit: 9})).Objects; !s.mirrored || len(got) != 2 || got[0].Key != "kept" || got[1].Key != "new" {
			t.Errorf("the second copy has %+v", got)
		}
		check(t, s.Close())
	}
}

func TestNoObjectIsAbsentWhileTheIndexIsReplaced(t *testing.T) {
	s := open(t, vfs.Default, t.TempDir())
	defer s.Close()
	check(t, put(s, Write{Key: "k"}, []byte("a body")))
	var readers sync.WaitGroup
	var done atomic.Bool
	for range 2 {
		readers.Go(func() {
			for !done.Load() {
				page, listErr := s.List(Query{Limit: 9})
				if _, _, err := get(s, "k"); err != nil || listErr != nil || len(page.Objects) != 1 {
					t.Errorf("a read gave %v, and a listing %v, %v", err, page.Objects, listErr)
					return
				}
			}
		})
	}
	for range 30 {
		s.mender.needed.Store(true)
		s.mend()
	}
	done.Store(true)
	readers.Wait()
}
