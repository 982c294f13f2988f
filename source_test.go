package sluice_test

import (
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice"
)

func TestTheEmbeddedSourceHasEveryFileButTheTests(t *testing.T) {
	for _, pattern := range []string{"*.go", "sluice*/*.go", "examples/*/*.go", "internal/*/*.go", "internal/*/*/*.go", "internal/*/*/*/*.go"} {
		names, err := filepath.Glob(pattern)
		if err != nil || len(names) == 0 {
			t.Fatalf("%s matches nothing: %v", pattern, err)
		}
		for _, name := range names {
			_, err := fs.Stat(sluice.Source(), filepath.ToSlash(name))
			if embedded, want := err == nil, !strings.HasSuffix(name, "_test.go"); embedded != want {
				t.Errorf("%s: embedded is %t, want %t: see the patterns in source.go", name, embedded, want)
			}
		}
	}
}
