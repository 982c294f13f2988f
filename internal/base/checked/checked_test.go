package checked

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestNoFlippedBitOrCutIsBelieved(t *testing.T) {
	type note struct {
		Name  string
		Epoch uint64
	}
	path, want := filepath.Join(t.TempDir(), "note.json"), note{"<host-1>", 1234}
	if err := WriteFile(path, want, false); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadFile[note](path); got != want || err != nil {
		t.Fatalf("read back %v, %v", got, err)
	}
	whole, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(whole) {
		flipped := bytes.Clone(whole)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, whole[:bit/8]} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if got, err := ReadFile[note](path); !errors.Is(err, ErrDamaged) && (err != nil || got != want) {
				t.Fatalf("%q was read as %v, %v", damaged, got, err)
			}
		}
	}
}
