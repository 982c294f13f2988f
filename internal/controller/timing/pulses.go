package timing

import "time"

const (
	// Pulse is the time between two pulses to a host. A suspect gets them PulseClosely apart. PulsePerHost bounds the cost of many of either.
	Pulse, PulseClosely, PulsePerHost = 250 * ms, 25 * ms, 4 * ms
	// A standby times up to SoundedHosts for Sounding, to tell whether it would do better than the leader. It is asked at most every Resound.
	SoundedHosts      = 8
	Sounding, Resound = time.Second, 5 * time.Second
	// Abdication is the least time between two steps down of one controller for slowness. The work of leading may be what makes each slow.
	Abdication = 10 * time.Minute
)
