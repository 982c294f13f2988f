package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"time"
)

// A stream can outlast the token, the session or the term under which it began. So its caller is identified again for each piece.

type identifyKey struct{}

// stillKnown fails once the call's credentials would no longer be taken.
func stillKnown(ctx context.Context) error {
	identify, _ := ctx.Value(identifyKey{}).(func() error)
	return identify()
}

// checkedWriter writes only while check passes.
type checkedWriter struct {
	io.Writer
	check func() error
}

func (w checkedWriter) Write(p []byte) (int, error) {
	if err := w.check(); err != nil {
		return 0, err
	}
	return w.Writer.Write(p)
}

// How long an upload may bring no bytes.
const (
	// programPatience is short, since a program's upload has one of few slots.
	programPatience = 20 * time.Second
	// cellsPatience is longer than `backup restore` waits for its own source.
	cellsPatience = 5 * time.Minute
)

var errStalled = tryAgain("the upload was ended, since it had stalled")

// checkedBody reads a request's body while check passes and bytes keep coming.
type checkedBody struct {
	body     io.Reader
	conn     *http.ResponseController
	patience time.Duration
	check    func() error
}

func (b checkedBody) Read(p []byte) (int, error) {
	if err := b.conn.SetReadDeadline(time.Now().Add(b.patience)); err != nil {
		return 0, err
	}
	n, err := b.body.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return n, errStalled // The deadline stays, or the server would wait for the rest before it answers.
	}
	if err := errors.Join(b.check(), b.conn.SetReadDeadline(time.Time{})); err != nil {
		return 0, err
	}
	return n, err
}
