package snapshot

import "io"

// WatchedFile tells a file's failure from a statement's.
type WatchedFile struct {
	io.ReaderAt
	Err error
}

// ReadAt keeps the error of a read that came short.
func (f *WatchedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.ReaderAt.ReadAt(p, offset)
	if n < len(p) {
		f.Err = err
	}
	return n, err
}
