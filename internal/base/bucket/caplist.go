package bucket

import (
	"context"
	"fmt"
)

// CapListings returns b with listings that end where those of a client with the cap do. It lets a bucket in memory stand in for one.
func CapListings(b Bucket, limit Cap) Bucket { return cappedListings{b, limit} }

type cappedListings struct {
	Bucket
	limit Cap
}

func (c cappedListings) List(ctx context.Context, prefix, after string) ([]Info, error) {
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
