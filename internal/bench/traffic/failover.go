package traffic

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"
)

// healthEvery and healthTimeout together are well within the time for which a stopping gateway serves on.
const healthEvery, healthTimeout = time.Second, 5 * time.Second

// checkHealth keeps c.well up to date until stop is called.
func (c *Client) checkHealth(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	fails := func(p *pool) bool {
		response, _, err := p.exchange(ctx, []byte("GET /healthz HTTP/1.1\r\nHost: gateway\r\n\r\n"), healthTimeout, new(time.Duration))
		return err != nil || response.StatusCode != http.StatusOK
	}
	check := func() {
		well := slices.DeleteFunc(slices.Clone(c.pools[:cmp.Or(int(c.inUse.Load()), len(c.pools))]), fails)
		c.well.Store(&well)
	}
	check()
	var checks sync.WaitGroup
	checks.Go(func() {
		for sleep(ctx, healthEvery) {
			check()
		}
	})
	return func() {
		cancel()
		checks.Wait()
		c.well.Store(nil)
	}
}
