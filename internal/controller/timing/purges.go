package timing

import (
	"time"

	"sluice.dev/sluice/internal/base/backoff"
)

const (
	// PurgePace is the least time between two flushes of one node, or two scrubs of one host. A flush delays the node's
	// requests, so the purges that come meanwhile share the next. In a stream of purges, each may wait for that three times.
	PurgePace = 2 * time.Second
	// SlowFlush is how long a purge's other steps wait for a flush, before they are done without it.
	SlowFlush = 5 * time.Second
	// TidyPace is the least time between two searches for dead relays' lanes.
	TidyPace = 5 * time.Second
)

// PreviewPurgeRetry takes the place of Retry for a preview's purges. Its code can make their orders fail for as long as it likes.
var PreviewPurgeRetry = backoff.Policy{First: 250 * ms, Most: 30 * time.Second}
