package mutant

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/base/checkout"
)

// Removal takes one safeguard out of the source.
//
// The source marks the place with a comment on a line of its own, "// Safeguard: NAME.", so the code may move to any
// file under internal. Old begins on the first line of code after that comment. It is matched by its shape, so
// names in it may change, and New is given the same changes.
type Removal struct{ Safeguard, Old, New string }

// Edits returns what makes the removals. It fails the test if one does not apply.
func Edits(t testing.TB, removals ...Removal) []Edit {
	t.Helper()
	edits := make([]Edit, len(removals))
	for i, r := range removals {
		edit, err := r.edit()
		if err != nil {
			t.Fatalf("the safeguard %q: %v", r.Safeguard, err)
		}
		edits[i] = edit
	}
	return edits
}

func (r Removal) edit() (Edit, error) {
	all, err := markers()
	if err != nil {
		return Edit{}, err
	}
	if n := len(all[r.Safeguard]); n != 1 {
		return Edit{}, fmt.Errorf("the source must have the comment \"// Safeguard: %s.\" once, and has it %d times", r.Safeguard, n)
	}
	m := all[r.Safeguard][0]
	end, edited, err := rewrite(m.rest, r.Old, r.New)
	if err != nil {
		return Edit{}, fmt.Errorf("%s: %w", m.file, err)
	}
	// The comment makes the text unique in its file.
	return Edit{File: m.file, Old: m.comment + m.rest[:end], New: m.comment + edited}, nil
}

// marker is a safeguard's comment, and the rest of its file.
type marker struct{ file, comment, rest string }

var markerPattern = regexp.MustCompile(`(?m)^\t*// Safeguard: (.+)\.$`)

// markers reads every comment that names a safeguard.
var markers = sync.OnceValues(func() (map[string][]marker, error) {
	root, err := checkout.Find()
	if err != nil {
		return nil, err
	}
	found := map[string][]marker{}
	err = filepath.WalkDir(filepath.Join(root, "internal"), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		data, err := os.ReadFile(path)
		source := string(data)
		for _, at := range markerPattern.FindAllStringSubmatchIndex(source, -1) {
			name := source[at[2]:at[3]]
			found[name] = append(found[name], marker{path, source[at[0]:at[1]], source[at[1]:]})
		}
		return err
	})
	return found, err
})
