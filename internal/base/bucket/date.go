package bucket

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"
)

type dateKey struct{}

// Time returns the time on the store's clock, to a second, at the cost of reading key. It is zero for a store that tells none.
func Time(ctx context.Context, b Bucket, key string) (time.Time, error) {
	var date atomic.Pointer[time.Time]
	date.Store(new(time.Time))
	if _, err := b.Get(context.WithValue(ctx, dateKey{}, &date), key); err != nil && !errors.Is(err, ErrNotFound) {
		return time.Time{}, err
	}
	return *date.Load(), nil
}

// noteDate passes a response's date to Time, through whatever wraps the client.
func noteDate(ctx context.Context, response *http.Response) {
	if wanted, ok := ctx.Value(dateKey{}).(*atomic.Pointer[time.Time]); ok {
		if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
			wanted.Store(&date)
		}
	}
}
