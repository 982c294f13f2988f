package kernel

import (
	"bytes"
	"io"
	"runtime"
)

// Body is a request's body, as the app reads it. It lets a multipart form see ReadForm spill into a temporary file.
type Body struct {
	all    []byte
	unread *bytes.Reader
	// form is set before the app runs, if the body is multipart.
	form *form
	// partEnd, unless zero, is where the next delimiter begins, while ReadForm reads and has not spilled.
	partEnd int
	parts   int
}

const (
	readForm = "mime/multipart.(*Reader).readForm"
	// mostParts is ReadForm's own limit. It bounds the work on a file that is full of what look like delimiters.
	mostParts = 1000
)

// NewBody does not copy its argument.
func NewBody(all []byte) *Body { return &Body{all: all, unread: bytes.NewReader(all)} }

// Read stops at each part's end while ReadForm is the reader. That must then ask for more while it is still copying the part.
func (b *Body) Read(p []byte) (int, error) {
	at := len(b.all) - b.unread.Len()
	if b.form != nil && at == b.partEnd && b.unread.Len() > 0 {
		b.partEnd = 0
		if isCalledBy("io.CopyBuffer", readForm) {
			b.form.noteSpill(b.all[:at])
		} else if b.parts++; b.parts <= mostParts && isCalledBy(readForm) {
			if length := bytes.Index(b.all[at+1:], b.form.delimiter); length >= 0 {
				b.partEnd = at + 1 + length
			}
		}
	}
	if b.partEnd > at {
		p = p[:min(len(p), b.partEnd-at)]
	}
	return b.unread.Read(p)
}

// WriteTo implements io.WriterTo.
func (b *Body) WriteTo(w io.Writer) (int64, error) { return b.unread.WriteTo(w) }

// Close does nothing.
func (*Body) Close() error { return nil }

// isCalledBy reports whether the functions are among the nearest callers, from the innermost outwards.
func isCalledBy(functions ...string) bool {
	var stack [32]uintptr
	return hasFrames(stack[:runtime.Callers(2, stack[:])], functions...)
}
