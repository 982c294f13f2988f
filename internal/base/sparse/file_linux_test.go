package sparse

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"testing"
)

func TestAFileKnowsItsHoles(t *testing.T) {
	const unit = 16 * PageSize
	file, err := Create(filepath.Join(t.TempDir(), "new", "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	_, writing := file.WriteAt(bytes.Repeat([]byte{1}, 4*unit+10), unit)
	punching := file.Punch(Span{2 * unit, 3 * unit})
	pages, err := file.Pages(5*unit + 10)
	got := slices.Collect(pages.Spans(5*unit + 10))
	if err := errors.Join(writing, punching, err); err != nil || !slices.Equal(got, []Span{{unit, 2 * unit}, {3 * unit, 5*unit + 10}}) {
		t.Errorf("it has %v (%v)", got, err)
	}
}
