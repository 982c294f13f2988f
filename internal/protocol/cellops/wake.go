package cellops

// A cell's next holder must learn that it has sockets without reading it, and a wake time is all that it has of each cell.
// So the wake time of a cell whose app is owed a call when its sockets end has a mark in its last digits. An older program takes
// that for a plain wake time.
const (
	markPeriod, mark = 8192, 4097

	// NoWakeButMarked is the wake time of a marked cell that has no other. It is in the year 2200.
	NoWakeButMarked int64 = 7_258_204_800_000/markPeriod*markPeriod + mark
)

// MarkWake marks a wake time, which brings it forward by some seconds at most. It leaves one that is so near that the cell is about to be looked at.
func MarkWake(wake, now int64) int64 {
	switch {
	case wake == 0 || wake > NoWakeButMarked:
		return NoWakeButMarked
	case wake < now+2*markPeriod:
		return wake
	}
	return wake - (wake-mark)%markPeriod
}

// UnmarkWake is for any other cell, whose wake time may have the mark by chance. That then comes a millisecond later.
func UnmarkWake(wake int64) int64 {
	switch {
	case wake == NoWakeButMarked:
		return 0
	case IsMarked(wake):
		return wake + 1
	}
	return wake
}

// IsMarked reports whether a wake time has the mark.
func IsMarked(wake int64) bool { return wake%markPeriod == mark }
