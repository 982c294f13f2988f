package timing

import (
	"time"

	"sluice.dev/sluice/internal/base/backoff"
)

const (
	// NotifyPatience is how long a receiver has to answer. The events tell of one that has failed NotifyTries times in a row.
	NotifyPatience, NotifyTries = 10 * time.Second, 3
	// Held is how long a rollout may be paused for lack of evidence before its receivers are told. A change of leader takes less.
	Held = 10 * time.Second
)

// Renotify paces the tries of one notice.
var Renotify = backoff.Policy{First: 500 * ms, Most: 30 * time.Second}
