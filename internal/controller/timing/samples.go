package timing

import "time"

// SampleChores is the least time between two saves of the index of a fleet's samples, or two listings of them.
const SampleChores = 500 * time.Millisecond
