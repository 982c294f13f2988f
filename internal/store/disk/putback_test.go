package disk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice.dev/sluice/internal/testkit"
)

// flip closes a store, and changes a bit of some bytes in each table of its index that has them.
func flip(t *testing.T, s *Store, dir string, marked []byte) {
	check(t, errors.Join(s.db.Flush(), s.Close()))
	for _, name := range testkit.Must(filepath.Glob(filepath.Join(dir, "index", "*.sst"))) {
		data := testkit.Must(os.ReadFile(name))
		if at := bytes.Index(data, marked); at >= 0 {
			data[at] ^= 1
			check(t, os.WriteFile(name, data, 0o600))
		}
	}
}

func TestTheIndexIsRidOfADamagedBodyAndItsObjectCanBePutBack(t *testing.T) {
	for _, damaged := range []string{"k000", "k050", "k098", "k099"} {
		dir, objects := t.TempDir(), map[string][]byte{}
		s := open(t, vfs.Default, dir)
		for i := range 100 {
			key, body := fmt.Sprintf("k%03d", i), make([]byte, 20_000)
			rand.Read(body)
			objects[key] = body
			check(t, put(s, Write{Key: key}, body))
		}
		flip(t, s, dir, objects[damaged][:64])
		s = open(t, vfs.Default, dir)
		for range 2 {
			if _, _, err := get(s, damaged); !errors.Is(err, ErrDamaged) {
				t.Fatalf("%s gives %v", damaged, err)
			}
			s.mend()
			wantSound(t, s)
		}
		check(t, errors.Join(put(s, Write{Key: damaged}, objects[damaged]), s.Delete("", "k070")))
		delete(objects, "k070")
		s.mend()
		wantSound(t, s)
		check(t, s.Close())

		s = open(t, vfs.Default, dir)
		for key, want := range objects {
			if _, got, err := get(s, key); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%s has %d bytes, %v", key, len(got), err)
			}
		}
		if _, _, err := get(s, "k070"); !errors.Is(err, ErrNotFound) {
			t.Errorf("a deleted object gives %v", err)
		}
		check(t, s.Close())
	}
}

func TestWritesBesideARewriteOfTheIndexAreKept(t *testing.T) {
	dir := t.TempDir()
	s := open(t, vfs.Default, dir)
	body := func(writer, i int) []byte { return bytes.Repeat([]byte(fmt.Sprint(writer, i)), 1+i%3*15_000) }
	var writers sync.WaitGroup
	const keys = 30
	for writer := range 4 {
		writers.Go(func() {
			for i := range keys {
				key := fmt.Sprint(writer, "/", i)
				if err := errors.Join(put(s, Write{Key: key}, []byte("first")), put(s, Write{Key: key}, body(writer, i))); err != nil {
					t.Error(err)
				}
				if i%10 == writer {
					s.mender.needed.Store(true)
					s.mend()
				}
			}
		})
	}
	writers.Wait()
	reached := s.Position()
	check(t, s.Close())
	s = open(t, vfs.Default, dir)
	defer s.Close()
	for n := range 4 * keys {
		if _, got, err := get(s, fmt.Sprint(n/keys, "/", n%keys)); err != nil || !bytes.Equal(got, body(n/keys, n%keys)) {
			t.Errorf("%d/%d has %d bytes, %v", n/keys, n%keys, len(got), err)
		}
	}
	if !s.Reached(reached) || s.Summary().Objects != 4*keys {
		t.Errorf("the store has lost its history, or counts %+v", s.Summary())
	}
}

func TestBodiesAndTheTwoCopiesOfEntriesShareNoTable(t *testing.T) {
	s := open(t, vfs.Default, t.TempDir())
	defer s.Close()
	check(t, errors.Join(put(s, Write{Key: "k"}, []byte("a body")), s.db.Flush()))
	tables := slices.Concat(testkit.Must(s.db.SSTables())...)
	if len(tables) == 0 {
		t.Fatal("there is no table")
	}
	for _, table := range tables {
		if first, last := table.Smallest.UserKey, table.Largest.UserKey; (first[0] == inlineSpace) != (last[0] == inlineSpace) || (first[0] == mirrorSpace) != (last[0] == mirrorSpace) {
			t.Errorf("a table runs from %q to %q", first, last)
		}
	}
}
