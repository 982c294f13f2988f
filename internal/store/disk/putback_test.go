package disk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice.dev/sluice/internal/testkit"
)

func TestObjectsWhoseEntriesAreDamagedCanBePutBack(t *testing.T) {
	const marked = "the ETag in which a bit flips"
	dir, objects := t.TempDir(), map[string][]byte{}
	s := open(t, vfs.Default, dir)
	for i := range 300 {
		w, body := Write{Key: fmt.Sprintf("k%03d", i), ETag: rand.Text()}, []byte(rand.Text())
		if objects[w.Key] = body; i == 150 {
			w.ETag = marked
		}
		check(t, put(s, w, body))
	}
	check(t, errors.Join(s.db.Flush(), s.Close()))
	for _, name := range testkit.Must(filepath.Glob(filepath.Join(dir, "index", "*.sst"))) {
		data := testkit.Must(os.ReadFile(name))
		if at := bytes.Index(data, []byte(marked)); at >= 0 {
			data[at] ^= 1
			check(t, os.WriteFile(name, data, 0o600))
		}
	}
	s = open(t, vfs.Default, dir)
	defer s.Close()
	if err := put(s, Write{Key: "k150", IfAbsent: true}, nil); !errors.Is(err, ErrDamaged) {
		t.Errorf("a write on a condition got %v", err)
	}
	for key, want := range objects {
		if _, _, err := get(s, key); errors.Is(err, ErrDamaged) {
			check(t, put(s, Write{Key: key}, want))
		}
		if _, got, err := get(s, key); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%s has %q, %v", key, got, err)
		}
	}
}
