package timing

import (
	"time"

	"sluice.dev/sluice/internal/base/backoff"
)

// LateSweeps is how often a deleted fleet's objects are looked for. Together they span about five minutes.
const LateSweeps = 14

// RetellDeletion is how often a fleet's deletion is offered to the hosts that have yet to take it.
const RetellDeletion = 3 * time.Second

// LateSweep is the wait before each.
var LateSweep = backoff.Policy{First: 2 * time.Second, Most: 25 * time.Second}
