package link

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/headroom"
	"sluice.dev/sluice/internal/base/quota"
)

const (
	// LargeBytes is the size above which a request is large. Those have memory of their own, so that they keep no others out.
	LargeBytes = 1 << 20
	// memoryWait is how long a request's body waits for memory before it is refused.
	memoryWait = 10 * time.Second
)

var errNoIntake = errors.New("the node has no memory left for this cell's long requests")

// intake bounds the long bodies of the requests in progress. One that does not fit waits unread, at its gateway.
// It lets in far less than a node may hold, because a running request is held several times over. journal/upload-memory.md has the figures.
type intake struct {
	long, large *quota.Pool
	// oversize has one place, for a body that large would count as less than it is.
	oversize *semaphore.Weighted
}

func newIntake(memoryBytes int64) intake {
	return intake{long: quota.New(memoryBytes / 8), large: quota.New(memoryBytes * 3 / 8), oversize: semaphore.NewWeighted(1)}
}

// await returns once a cell's body may be read. The caller calls release when the request is over.
func (in intake) await(ctx context.Context, cell string, bytes int64) (release func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, memoryWait)
	defer cancel()
	pool, places := in.long, int64(0)
	if bytes > LargeBytes {
		pool = in.large
	}
	if bytes > max(LargeBytes, in.large.Size()/2) {
		places = 1
		if err := in.oversize.Acquire(ctx, places); err != nil {
			return nil, errNoIntake
		}
	}
	share := pool.Share(quota.Claimant{Cell: cell})
	release = func() {
		share.Release()
		in.oversize.Release(places)
	}
	if err := share.Await(ctx, bytes); err != nil {
		release()
		return nil, errNoIntake
	}
	headroom.Await(ctx)
	return release, nil
}
