package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// stallCheck is how often a transfer asks whether its cluster is still there.
const stallCheck = time.Second

// unlessStalled runs a transfer, whose length has no limit. It gives that up once, for the client's patience, moved has not risen and no leader has answered.
func (c *Client) unlessStalled(ctx context.Context, moved func() int64, transfer func(context.Context) error) error {
	stalled := fmt.Errorf("gave up on the controllers after %s in which no bytes moved and no leader answered", c.Patience)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for heard, had := time.Now(), moved(); clock.Sleep(ctx, clock.System(), stallCheck) == nil; {
			if _, err := c.probe(ctx, leaderAt{}); err == nil || moved() != had {
				heard, had = time.Now(), moved()
			} else if time.Since(heard) >= c.Patience {
				cancel(stalled)
			}
		}
	}()
	err := transfer(ctx)
	if err != nil && errors.Is(context.Cause(ctx), stalled) {
		return stalled
	}
	return err
}

// meteredWriter counts the bytes that pass.
type meteredWriter struct {
	io.Writer
	bytes atomic.Int64
}

func (w *meteredWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	w.bytes.Add(int64(n))
	return n, err
}

// meteredFile knows how far any attempt has read.
type meteredFile struct {
	io.ReaderAt
	furthest atomic.Int64
}

func (f *meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.ReaderAt.ReadAt(p, offset)
	f.furthest.Store(max(f.furthest.Load(), offset+int64(n)))
	return n, err
}
