package control

import (
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/build"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/migration"
	"sluice.dev/sluice/internal/protocol/samples"
)

// Report is a node's account of itself. Counters run from the node's start. A
// node answers only once it is ready to take ranges.
type Report struct {
	Node string `json:"node"`
	// Release is the number that it answers with. Its host and its leases may name an earlier one.
	Release int `json:"release"`
	// Protocol is the newest that the node speaks.
	Protocol int           `json:"protocol,omitempty"`
	Nonce    uint64        `json:"nonce"`
	Uptime   time.Duration `json:"uptime"`
	Storage  Storage       `json:"storage"`
	Traffic  Traffic       `json:"traffic"`
	Usage    Usage         `json:"usage"`
	// Build is the version of Sluice that the program was built with.
	Build string `json:"build,omitempty"`
	// Evidence is there if the order asked for it.
	Evidence *evidence.Report `json:"evidence,omitempty"`
	// Suspended names, in order, the cells that have been refused work for killing their nodes and still would be, and then those whose handlers run on.
	Suspended  []Suspension `json:"suspended,omitempty"`
	Schema     Schema       `json:"schema,omitzero"`
	Migrations Migrations   `json:"migrations,omitzero"`
	// Statements has those that the app has run, as far as the order asked for them.
	Statements migration.Statements `json:"statements,omitempty"`
	// Feed is zero if no entry waits.
	Feed Feed `json:"feed,omitzero"`
	// Purges rises whenever the node has filed the intent of one, or finds it still waiting.
	Purges uint64 `json:"purges,omitempty"`
	// LeaseReads counts the leases that the node has read to find other nodes' cells. When it rises, the leader sends ReportOrder.Atlas.
	LeaseReads uint64 `json:"leaseReads,omitempty"`
	// Spent asks for the node to be replaced, since it has temporary files that it cannot remove while it runs.
	Spent bool `json:"spent,omitempty"`
	// Finishing counts the tasks that a retired node waits for. Such a node reports only its name and the nonce besides.
	Finishing int `json:"finishing,omitempty"`
	// TaskNodes names the other nodes on which the node's cells have tasks. The next order says which of them are alive.
	TaskNodes []string `json:"taskNodes,omitempty"`
	// DeadTaskNodes has those whose tasks it has just given up, because neither they, the controller nor the store showed them to be alive.
	DeadTaskNodes []string `json:"deadTaskNodes,omitempty"`
	// Migrate is set if the order had one.
	Migrate *MigrateProgress `json:"migrate,omitempty"`
	// Rehearsal is set if the order had one.
	Rehearsal *Rehearsal `json:"rehearsal,omitempty"`
	// Comparison is set if the order had one.
	Comparison *Comparison `json:"comparison,omitempty"`
	// Offers has the samples that the node would store, if the order asked for them.
	Offers []samples.Offer `json:"offers,omitempty"`
}

// StatedBuild names the node's version of Sluice, or is empty if there has been no report.
func (r Report) StatedBuild() string {
	if r.Node == "" {
		return ""
	}
	return build.Of(r.Build)
}

// Suspension keeps the app from running in a cell for a while longer. With no Deaths, it lasts until handlers that ran out of time return.
type Suspension struct {
	Cell   string        `json:"cell"`
	Deaths int           `json:"deaths"`
	Left   time.Duration `json:"left"`
}

// Storage describes a node's leases, log and local files.
type Storage struct {
	// RangesVersion is above zero and changes whenever Ranges does. Ranges is
	// left out if the caller knows this version.
	RangesVersion uint64      `json:"rangesVersion"`
	Ranges        []Held      `json:"ranges,omitempty"`
	Loads         []RangeLoad `json:"loads,omitempty"`
	// Moving counts ranges that are closed for a handoff or split whose outcome is not yet known.
	Moving int `json:"moving,omitempty"`
	// Abandoned counts the running orders that may still move or split ranges, although they have been withdrawn or their leader deposed.
	Abandoned int `json:"abandoned,omitempty"`
	// Handoff is the node's last. It comes with Ranges.
	Handoff *HandoffTimes `json:"handoff,omitempty"`
	// Unsettled counts the ranges that the node has handed on, and whose leases it has yet to move.
	Unsettled int `json:"unsettled,omitempty"`
	// Willed counts the held ranges whose stored leases name the node only through wills.
	Willed int `json:"willed,omitempty"`
	// LeaseLag is the longest that a range which a mark gave to the node has waited for its lease, or a will, to say so.
	LeaseLag time.Duration `json:"leaseLag,omitempty"`
	Cells    int           `json:"cells"`
	// Schemas counts those of the cells whose ranges' indexes have been read.
	Schemas cellops.Census `json:"schemas,omitempty"`
	// Restoring counts cells that came by a move or a failure and have yet to
	// become resident, started or not. Cells that do not fit on the disk are not counted.
	Restoring int `json:"restoring,omitempty"`
	// LogNext is the first slot that is not yet saved. LogLag is how long the
	// oldest unsaved commit or heartbeat has waited.
	LogNext uint64        `json:"logNext"`
	LogLag  time.Duration `json:"logLag,omitempty"`
	// LogChecking, unless zero, says that the node must read slot LogChecking-1 before LogNext counts as saved.
	LogChecking uint64 `json:"logChecking,omitempty"`
	// FallenBehind says that the node is written more than it can save or pack.
	FallenBehind bool `json:"fallenBehind,omitempty"`
	// Store is what the node's own calls show of the store. It is left out while they show no trouble.
	Store bucket.Health `json:"store,omitzero"`
	// StrictReads says that it answers no read on its lease. A leader of protocol 7 gives a strict release no cell without it.
	StrictReads bool `json:"strictReads,omitempty"`
	// MayBeFenced says that its read lease has lapsed, so that others may hold its Ranges.
	MayBeFenced bool `json:"mayBeFenced,omitempty"`
	// WithoutRelay says that the node can use none of the relays that it was given.
	WithoutRelay bool `json:"withoutRelay,omitempty"`
	// StoredBytes is the size of the held ranges' data in the store.
	StoredBytes int64 `json:"storedBytes"`
	DiskBytes   int64 `json:"diskBytes"`
	// CachedBytes is memory that the node could drop without loss: blocks of cells, and tails that another node's log has.
	CachedBytes int64 `json:"cachedBytes"`
	// RestoredBytes came from the store, and CopiedBytes from other nodes.
	RestoredBytes int64 `json:"restoredBytes,omitempty"`
	CopiedBytes   int64 `json:"copiedBytes,omitempty"`
	// RecoverySteps counts the slots that it has read for lost nodes, and the tails that it has saved and the leases that it has moved for them.
	RecoverySteps int64 `json:"recoverySteps,omitempty"`
	// NextWake is the time of the earliest timer in Unix milliseconds, or zero.
	NextWake int64 `json:"nextWake,omitempty"`
	// NextExpiry is when a preview's one range next has history to delete, in the same way.
	NextExpiry int64 `json:"nextExpiry,omitempty"`
	// Stuck has ranges whose packs or leases the store has long failed to take.
	Stuck []keyspace.Range `json:"stuck,omitempty"`
	// UnreadPack is the key of a pack whose reads the store has long left unanswered.
	UnreadPack string `json:"unreadPack,omitempty"`
	// Damage describes stored data that the node found missing or corrupt.
	Damage string `json:"damage,omitempty"`
	// DamageMet is when any node first found that, by the cluster's clock. Of several, they are about the newest.
	DamageMet time.Time `json:"damageMet,omitzero"`
	// DamagedPast describes damage that harms only the history, and keeps its range from being merged.
	DamagedPast string `json:"damagedPast,omitempty"`
}

// NextDuty is when a preview next needs a process, although nobody calls it, or zero for never.
func (s Storage) NextDuty() int64 {
	if s.NextWake == 0 || s.NextExpiry == 0 {
		return s.NextWake + s.NextExpiry
	}
	return min(s.NextWake, s.NextExpiry)
}

// HandoffTimes says how long the parts of a handoff took.
type HandoffTimes struct {
	// CatchUp lasted until the ranges closed, Append until their mark was saved, and Inherit until the heir served them.
	CatchUp time.Duration `json:"catchUp"`
	Append  time.Duration `json:"append"`
	Inherit time.Duration `json:"inherit"`
}

// Held is a range that a node serves.
type Held struct {
	Range keyspace.Range `json:"r"`
	Epoch uint64         `json:"e"`
}

// RangeLoad is the weight of a range. Requests counts from when the node began to serve it.
type RangeLoad struct {
	Range    keyspace.Range `json:"r"`
	Cells    int            `json:"c"`
	Bytes    int64          `json:"b"`
	Requests uint64         `json:"q"`
	// Only is the hash of its cell, if it has just one. A program of 0.5.0 does not say.
	Only keyspace.Hash `json:"o,omitempty,string"`
	// Busy adds up the time that its transactions took, without their waits for the store.
	Busy time.Duration `json:"t,omitempty"`
	// Revision is that of its lease.
	Revision uint64 `json:"v,omitempty"`
	// WorkingSet is zero if the node keeps all of the range on its disk. Otherwise it changes
	// whenever the node has saved another lease.WorkingSet, and DiskBytes is the size of that.
	WorkingSet uint64 `json:"w,omitempty"`
	DiskBytes  int64  `json:"d,omitempty"`
}

// LatencyBuckets is the length of Traffic.Latency.
const LatencyBuckets = evidence.Buckets

// LatencyBound is the longest time counted in bucket i. The last bucket also has all longer ones.
func LatencyBound(i int) time.Duration { return evidence.Bound(i) }

// Traffic describes how the app has behaved.
type Traffic struct {
	// Requests counts handlers that ended or timed out. Errors counts those among
	// them that answered 5xx, panicked, timed out or failed to migrate.
	Requests          uint64 `json:"requests"`
	Errors            uint64 `json:"errors,omitempty"`
	MigrationFailures uint64 `json:"migrationFailures,omitempty"`
	// Users counts those that a user waited for: requests and sockets' messages, but no timer, mail or task. Its hits
	// are the errors.
	Users evidence.Share `json:"users"`
	// Arrived counts the requests of users as they come, before any wait.
	Arrived uint64 `json:"arrived,omitempty"`
	// Refused counts the requests of users for which the node or the store had no capacity.
	Refused uint64 `json:"refused,omitempty"`
	// Unserved counts those that the node refused for any reason, such as a quota or a cell that it could not read.
	Unserved uint64 `json:"unserved,omitempty"`
	// Invalid counts those that got a 4xx of the node's own, such as 422. They are their clients' faults, so only charts show them.
	Invalid uint64 `json:"invalid,omitempty"`
	// Latency counts requests by their time in the app, without waits for the store.
	Latency evidence.Histogram `json:"latency"`
	// Stuck counts handlers that have been running for over two seconds.
	Stuck   int `json:"stuck,omitempty"`
	Sockets int `json:"sockets,omitempty"`
	// OldestTask is how long the oldest task from sluice.Start has been running, or zero if none is.
	OldestTask time.Duration `json:"oldestTask,omitempty"`
	// MailStalled is for how long some of the node's mail has got no answer from its recipient's holder, or zero.
	MailStalled time.Duration `json:"mailStalled,omitempty"`
	// TimersOverQuota says that the storage quota has just refused what a timer wrote, so that the timer stays due.
	TimersOverQuota bool `json:"timersOverQuota,omitempty"`
	// StoppedRuns counts those of the node's cells.
	StoppedRuns StoppedRuns `json:"stoppedRuns,omitzero"`
	// Idle is the time since the last request or timer.
	Idle time.Duration `json:"idle"`
	// Unvisited is the time since the last request or socket message, whatever timers and tasks have done.
	Unvisited time.Duration `json:"unvisited,omitempty"`
}

// WorkErrors counts the errors that no user waited for.
func (t Traffic) WorkErrors() uint64 { return t.Errors - min(t.Errors, t.Users.Hits) }

// Refusals counts the requests that users have made of a node. Its hits are those that it had no capacity for.
func (r *Report) Refusals() evidence.Share {
	return evidence.Share{Hits: r.Traffic.Refused, Of: r.Traffic.Refused + r.Traffic.Users.Of}
}

// Unserved is Refusals, with those that had any other reason. They say nothing of a release, but users feel them as much.
func (r *Report) Unserved() evidence.Share {
	unserved := max(r.Refusals().Hits, r.Traffic.Unserved)
	return evidence.Share{Hits: unserved, Of: unserved + r.Traffic.Users.Of}
}

// Answered counts the requests of users that the node has answered. Its hits are those that failed or were invalid.
func (t Traffic) Answered() evidence.Share {
	return evidence.Share{Hits: t.Users.Hits + t.Invalid, Of: t.Users.Of + t.Invalid}
}

// Usage describes what a node consumes.
type Usage struct {
	CPU   time.Duration `json:"cpu"`
	Cores float64       `json:"cores"`
	// MemoryBytes is memory that the node cannot shed by dropping cached data.
	MemoryBytes int64 `json:"memoryBytes"`
	MemoryLimit int64 `json:"memoryLimit"`
	// ProgramBytes is the part of MemoryBytes that the program held when it started. Every node holds it, whatever its load.
	ProgramBytes int64 `json:"programBytes,omitempty"`
	// SocketsNeed is the least MemoryLimit that admits the node's sockets.
	SocketsNeed int64 `json:"socketsNeed,omitempty"`
	// Outgrown counts the guests that have been replaced for their memory.
	Outgrown int `json:"outgrown,omitempty"`
	// QueueTime adds up requests' waits for the node's capacity, and Shed counts
	// those refused for lack of it. Waits behind the same cell are in neither.
	QueueTime time.Duration `json:"queueTime,omitempty"`
	Shed      uint64        `json:"shed,omitempty"`
}

// MemoryForLoad is what the program leaves of the limit. It is at least an eighth, since a node needs some memory even when idle.
func (u Usage) MemoryForLoad() int64 { return max(u.MemoryLimit-u.ProgramBytes, u.MemoryLimit/8) }
