package compare

// Leftovers compares how many of a route's trials have left a goroutine running for long, in each of the three processes.
func Leftovers(was, now, again int) Route {
	return Route{Counts: []Count{{Spot: Spot{"goroutines", LeftBehind}, Samples: min(now, 1), Differed: now, Noisy: was + again}}}
}

// Weight is what a process holds, or what an event has added to that.
type Weight struct {
	Bytes      int64
	Goroutines int
}

// Since returns what has been added.
func (w Weight) Since(before Weight) Weight {
	return Weight{w.Bytes - before.Bytes, w.Goroutines - before.Goroutines}
}

// leakBytes is more than an event adds to a buffer of logs or traces, which a sealed process can never send.
const leakBytes = 64 << 10

// MayLeak reports whether an event has kept much memory. A goroutine that it has started may yet give that back.
func (w Weight) MayLeak() bool { return w.Bytes >= leakBytes && w.Goroutines <= 0 }

// OnlyNewLeaks compares what three runs of an event have kept.
func OnlyNewLeaks(was, now, again Weight) bool {
	return now.MayLeak() && now.Bytes > workFactor*max(was.Bytes, again.Bytes)
}

// Leak is the finding on a sample for which OnlyNewLeaks has held Repeats times in a row. A cache would have kept its answer only once.
func Leak() Route {
	return Route{Counts: []Count{{Spot: Spot{"memory", LeftBehind}, Samples: 1, Differed: Repeats}}}
}
