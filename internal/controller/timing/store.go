package timing

import "time"

// On a slow store, waits grow by so many of its round trips.
const (
	// LagTrips is for a commit, which may wait for one append before its own begins.
	LagTrips = 3
	// LookTrips is for a sight of a log in a lane.
	LookTrips = 6
	// OrderTrips is for a recovery, which takes more than any other order, or than a node's start or exit.
	OrderTrips = 20
)

// quickStore is the latency that the fixed waits allow for.
const quickStore = 200 * ms

// Trips returns how much longer so many round trips take than on a quick store.
func Trips(trips int, latency time.Duration) time.Duration {
	return time.Duration(trips) * max(latency-quickStore, 0)
}
