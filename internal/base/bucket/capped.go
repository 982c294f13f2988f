package bucket

import (
	"context"
	"fmt"
)

// Capped returns b with a Get and a List that end where those of a client with the cap do. It lets a bucket in memory stand in for one.
func Capped(b Bucket, limit Cap) Bucket { return capped{b, limit} }

type capped struct {
	Bucket
	limit Cap
}

func (c capped) Get(ctx context.Context, key string) (Object, error) {
	object, err := c.Bucket.Get(ctx, key)
	if c.limit.bindsRead(ctx, key) && int64(len(object.Data)) > c.limit.Bytes {
		return Object{}, c.limit.tooLarge(key)
	}
	return object, err
}

func (c capped) List(ctx context.Context, prefix, after string) ([]Info, error) {
	listed, err := c.Bucket.List(ctx, prefix, after)
	if err != nil {
		return listed, err
	}
	return c.limit.cut(listed, prefix)
}

// cut returns the first keys of a listing of prefix, with ErrTooLarge if those are not all.
func (c Cap) cut(listed []Info, prefix string) ([]Info, error) {
	if most := c.mostKeys(prefix); len(listed) > most {
		return listed[:most], fmt.Errorf("%w: %s has over %d keys", ErrTooLarge, prefix, most)
	}
	return listed, nil
}
