package timing

import (
	"time"

	"sluice.dev/sluice/internal/base/backoff"
)

// LateSweeps is how often a deleted fleet's objects are looked for. Together they span about five minutes.
const LateSweeps = 14

// LateSweep is the wait before each.
var LateSweep = backoff.Policy{First: 2 * time.Second, Most: 25 * time.Second}
