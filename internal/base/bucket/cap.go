package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
)

// Cap bounds every read and listing under a prefix, where code that is not trusted may
// write. Whatever is larger is ErrTooLarge. The zero Cap bounds nothing.
type Cap struct {
	Prefix string
	// Bytes is the most that one Get or Open returns, unless it is made through Whole, and Keys the most that one List does.
	Bytes int64
	Keys  int
}

// bindsRead reports whether a read of key must keep to Bytes.
func (c Cap) bindsRead(ctx context.Context, key string) bool {
	return c.Bytes > 0 && strings.HasPrefix(key, c.Prefix) && ctx.Value(wholeKey{}) == nil
}

func (c Cap) tooLarge(key string) error {
	return fmt.Errorf("%w: %s has over %d bytes", ErrTooLarge, key, c.Bytes)
}

// capReply fails if the reply to a read of key says that it is over the cap, and else makes it keep to that.
func (c *client) capReply(ctx context.Context, key string, reply *http.Response) error {
	limit := c.wholeCap()
	if !limit.bindsRead(ctx, key) {
		return nil
	}
	if 0 <= reply.ContentLength && reply.ContentLength <= limit.Bytes {
		return nil // No more than that is read.
	}
	tooLarge := limit.tooLarge(key)
	if reply.ContentLength > limit.Bytes {
		reply.Body.Close()
		return tooLarge
	}
	reply.Body = cappedBody{http.MaxBytesReader(nil, reply.Body, limit.Bytes), tooLarge}
	return nil
}

type cappedBody struct {
	io.ReadCloser
	tooLarge error
}

func (b cappedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		err = b.tooLarge
	}
	return n, err
}

// mostKeys is the length of the longest listing of prefix.
func (c Cap) mostKeys(prefix string) int {
	if c.Keys == 0 || !strings.HasPrefix(prefix, c.Prefix) && !strings.HasPrefix(c.Prefix, prefix) {
		return math.MaxInt
	}
	return c.Keys
}

// wholeCap is the client's cap, for keys that have its own prefix.
func (c *client) wholeCap() Cap {
	limit := c.config.Cap
	limit.Prefix = c.config.Prefix + limit.Prefix
	return limit
}
