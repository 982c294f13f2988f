package owner

import (
	"time"

	"sluice.dev/sluice/internal/base/threads"
	"sluice.dev/sluice/internal/engine/governor"
)

// Tuning trades memory, disk, store requests and recovery time. None of it affects safety.
type Tuning struct {
	CacheBytes int64
	DiskBytes  int64
	// StoredBytes, unless zero, limits the size of all held cells together.
	StoredBytes int64
	// HistoryBytes, unless zero, limits the size of each range's volumes. The oldest go first.
	HistoryBytes int64
	// A checkpoint begins once the log has grown by this many slots or bytes.
	CheckpointSlots uint64
	CheckpointBytes int64
	// At a checkpoint a range's tail becomes a pack if it is larger than PackBytes or older than PackAge, or among the
	// largest while all tails together pass KeptBytes. The rest go in a tail object, which a recovery must read.
	PackBytes, KeptBytes int64
	PackAge              time.Duration
	// LaneTrim is how often a log in lanes is trimmed. A lane that has lost its relay is read whole, so this bounds a recovery.
	LaneTrim time.Duration
	// TailBytes is how much may wait for a checkpoint before writes are refused. Heavy ones wait from half of it on.
	TailBytes int64
	// LoggedBytes, unless zero, is the weight of the largest commit that goes through the log. A larger one is saved as a pack.
	LoggedBytes int64
	// MergedBytes, unless zero, is about the most that a compaction or a large commit puts in one pack. An upload that fails repeats no more than that.
	MergedBytes int64
	// ReadAheadBytes, unless zero, lowers how much a compaction keeps of the packs that it reads from the store.
	ReadAheadBytes int64
	// ExpiryLag is history.Retention's Lag, and PartBytes the size of a volume's parts.
	ExpiryLag time.Duration
	PartBytes int
	// SweepGrace is how long a replaced pack stays in the store for its readers.
	SweepGrace time.Duration
	// ShortTail is as much as an heir takes in while a mark is being saved. More than that is streamed ahead.
	ShortTail int64
	// SwapGap is the time between starting on one lease of a handoff and the next.
	SwapGap time.Duration
	// RewriteGap is the time between the swaps of leases that only lag wills.
	RewriteGap time.Duration
	// UpkeepPace is the pause for each byte that a checkpoint or compaction works through, unless it
	// is falling behind. On few cores, all ranges at once would keep requests waiting for a second.
	UpkeepPace time.Duration
	// CompactGap is the pause after merging a range that has only a pack or two too many. Each rollout
	// adds one to every range, so a whole fleet's come due together.
	CompactGap time.Duration
	// CopiesAhead is how many packs are fetched at once ahead of a move.
	CopiesAhead int
	// SendRate is how many bytes of packs go to all peers in a second however busy the node is. More go as requests leave
	// time on SendCores cores. On few cores, a copy at full speed keeps requests waiting for half a second.
	SendRate, SendCores int
}

// DefaultTuning suits a node with the given budgets.
func DefaultTuning(memoryBytes, diskBytes int64) Tuning {
	cores := threads.Cores()
	return Tuning{
		CacheBytes:      memoryBytes / 3,
		DiskBytes:       diskBytes,
		CheckpointSlots: 1000,
		CheckpointBytes: min(memoryBytes/16, 128<<20),
		PackBytes:       1 << 20,
		KeptBytes:       min(memoryBytes/32, 16<<20),
		PackAge:         time.Hour,
		LaneTrim:        15 * time.Second,
		TailBytes:       min(memoryBytes/4, 512<<20),
		LoggedBytes:     2 << 20,
		MergedBytes:     1 << 30,
		ReadAheadBytes:  min(memoryBytes/64, readAheadBytes),
		ExpiryLag:       12 * time.Hour,
		PartBytes:       int(min(memoryBytes/128, 16<<20)),
		SweepGrace:      15 * time.Second,
		ShortTail:       256 << 10,
		SwapGap:         2500 * time.Microsecond / time.Duration(cores),
		RewriteGap:      10 * time.Second,
		UpkeepPace:      200 * time.Nanosecond / time.Duration(cores*cores),
		CompactGap:      time.Second,
		CopiesAhead:     min(cores, governor.MostCopies),
		SendRate:        cores * cores * (8 << 20),
		SendCores:       cores,
	}
}
