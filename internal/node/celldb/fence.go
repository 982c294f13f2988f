package celldb

import (
	"context"
	"io"
)

// FenceTable is that of a cell which is moving to or from another fleet, or has moved. The header shows that a file has it by
// fencedFormat, so a transaction needs no SQL to tell, and a library that knows no fences cannot open the cell.
const FenceTable = "_sluice_fence"

// BeganFenced reports whether the cell had a FenceTable when the session began.
func (s *Session) BeganFenced() bool { return s.found.stamp().fenced }

// IsFenced reads only a file's header.
func IsFenced(file io.ReaderAt) (bool, error) {
	var h header
	_, err := file.ReadAt(h[:], 0)
	return h.stamp().fenced, err
}

// Edit runs one transaction on a copy of a cell's file, and returns its new size. What that changes must fit in memory.
func (p *Pool) Edit(ctx context.Context, file Spool, size int64, work func(*Session) error) (int64, error) {
	edited := fileCopy{p, file, size}
	err := edited.edit(ctx, work)
	return edited.size, err
}
