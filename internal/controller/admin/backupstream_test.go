package admin

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

// An HTTP body can return its last bytes and its failure together. A buffer above it then never reads again.
func TestAStreamHasFailedThoughBytesCameWithTheError(t *testing.T) {
	for end, want := range map[error]bool{io.ErrUnexpectedEOF: true, io.EOF: false} {
		stream := &watchedReader{Reader: iotest.DataErrReader(io.MultiReader(strings.NewReader("some"), iotest.ErrReader(end)))}
		if n, _ := stream.Read(make([]byte, 64)); n == 0 || stream.failed != want {
			t.Errorf("after %d bytes and %v, failed is %v", n, end, stream.failed)
		}
	}
}
