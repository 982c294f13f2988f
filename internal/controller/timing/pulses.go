package timing

import (
	"time"

	"sluice.dev/sluice/internal/base/backoff"
)

const (
	// Pulse is the time between two pulses to a host. A suspect gets them PulseClosely apart. PulsePerHost bounds the cost of many of either.
	Pulse, PulseClosely, PulsePerHost = 250 * ms, 25 * ms, 4 * ms
	// A pulse is overdue once it has taken twice as long as the last, and PulseOverdue more. That only has the host's nodes asked for reports.
	PulseOverdue = 50 * ms
	// HoldsUp is how long a host's nodes must close the gate for it to be in the way. It takes as long to name a slow host.
	HoldsUp = 3 * time.Second
	// StakeLife is how long the judge of hosts goes by a fleet's last plan.
	StakeLife = 30 * time.Second
	// A standby times up to SoundedHosts for Sounding, to tell whether it would do better than the leader.
	SoundedHosts, Sounding = 8, time.Second
	// QuickSoundings is how often it is asked before the wait of Resound doubles.
	QuickSoundings = 10
	// Abdication is the least time between two steps down of one controller for slowness. The work of leading may be what makes each slow.
	Abdication = 10 * time.Minute
)

// Resound is the wait between two questions to the standbys.
var Resound = backoff.Policy{First: time.Second, Most: 10 * time.Second}
