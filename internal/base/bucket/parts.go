package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"sluice.dev/sluice/internal/base/bucket/wire"
)

// A store of several processes has an object on each, which shows when one of them has started without its disk. A witness that
// is new has no other way to tell. The objects are first all made empty, and only then filled: so if one is filled, all must exist.
const partsPrefix = wire.PartsPrefix

// partKey is a key whose home is e.
func (c *client) partKey(e *endpoint) string {
	for n := 0; ; n++ {
		if key := c.config.Prefix + partsPrefix + strconv.Itoa(n); c.home(key) == e {
			return key
		}
	}
}

// markParts may be repeated, or cut short.
func (c *client) markParts(ctx context.Context) error {
	for _, data := range []string{"", "whole"} {
		if _, err := fanOut(c.endpoints, func(e *endpoint) (string, error) {
			etag, err := c.Put(ctx, c.partKey(e), []byte(data), Condition{IfAbsent: data == ""})
			if errors.Is(err, ErrPrecondition) {
				err = nil
			}
			return etag, err
		}); err != nil {
			return err
		}
	}
	return nil
}

// checkParts fails with ErrBehind if some of the store's processes have lost their data, and others have not.
func (c *client) checkParts(ctx context.Context) error {
	listed, err := c.List(ctx, c.config.Prefix+partsPrefix, "")
	if err != nil || !slices.ContainsFunc(listed, func(part Info) bool { return part.Size > 0 }) {
		return err
	}
	// They are read afresh, since the listing may have reached one process before it was marked.
	_, err = fanOut(c.endpoints, func(e *endpoint) (Object, error) {
		part, err := c.Get(ctx, c.partKey(e))
		if errors.Is(err, ErrNotFound) {
			err = fmt.Errorf("%w: %s lacks its part of the data, as the others' objects under %s show. %s",
				ErrBehind, e.url.Host, c.config.Prefix+partsPrefix, AcceptLoss)
		} else if errors.Is(err, ErrDamaged) {
			err = nil
		}
		return part, err
	})
	return err
}
