package fleet

// SlowCause is what makes a host far worse than its peers.
type SlowCause string

// The causes.
const (
	SlowProcessor SlowCause = "processor"
	SlowDisk      SlowCause = "disk"
	SlowNetwork   SlowCause = "network"
)
