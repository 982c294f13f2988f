// Package control is what a controller may ask of a node.
package control

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/samples"
)

// Node is a node as its controller sees it. Every order is safe to repeat, and
// may go on if its caller gives up. An error says nothing about how far it got:
// the next report does, and whether it is still running.
type Node interface {
	// Report describes the node as it is after the call began.
	Report(context.Context, ReportOrder) (Report, error)
	// Prepare returns once the node has local copies of what another node has of
	// some ranges. It disturbs nobody, and is only ever an optimisation.
	Prepare(context.Context, PrepareOrder) error
	// Handoff gives ranges away, and returns once the takers serve them.
	// Ranges that the node does not hold are skipped.
	Handoff(context.Context, HandoffOrder) error
	// Acquire serves the ranges whose leases are unheld or already name the node.
	Acquire(context.Context, AcquireOrder) error
	// Recover fences another node and gives its ranges to takers, which may
	// include this node. Leases that no longer name that node are skipped.
	Recover(context.Context, RecoverOrder) error
	// Split halves ranges that the node holds. It keeps both halves.
	Split(context.Context, SplitOrder) error
	// Renumber returns once the node answers with at least that release's number, and no range
	// can leave it for an older one. The release must run just what the node was started with.
	Renumber(context.Context, RenumberOrder) error
	// Retire makes the process exit with status 0 soon. A node that holds a lease refuses.
	Retire(context.Context, Order) error
}

// Server is the node's own side of Node.
type Server interface {
	Node
	// CheckOrder returns the refusal of an order that the node must not carry out. It changes nothing but the newest epoch that the node has heard.
	CheckOrder(Order) error
}

// Order heads every command. A node refuses one that is meant for another node,
// that comes from an older leader than it has heard from, or that has been withdrawn.
type Order struct {
	LeaderEpoch uint64 `json:"leaderEpoch"`
	Target      string `json:"target"`
	// Number is set in an order that may change the node's ranges, so that ReportOrder.NoneAwaited can withdraw it.
	// It is above the Nonce of every earlier ReportOrder, and not above that of any later one.
	Number uint64 `json:"number,omitempty"`
	// BytesPerSecond, unless zero, is the node's share of the fleet's budget for
	// copying and warming from now on.
	BytesPerSecond int64 `json:"bytesPerSecond,omitempty"`
	// PeerFactor goes with it: so many bytes from another node count as one.
	PeerFactor int `json:"peerFactor,omitempty"`
	// StoreRequests goes with it too. Unless zero, several nodes are taking over cells: each may have
	// so many requests under way for that, and every node puts off compaction.
	StoreRequests int `json:"storeRequests,omitempty"`
	// HostQueues says that requests wait for a core on the node's host, so the node puts off compaction for a while.
	HostQueues bool `json:"hostQueues,omitempty"`
	// History, unless nil, is the fleet's from now on. Until a node has heard it, nothing expires there.
	History *time.Duration `json:"history,omitempty"`
	// Clock is the cluster's time when the order was made.
	Clock clock.Reading `json:"clock,omitzero"`
}

// head is promoted to every type of order.
func (o Order) head() Order { return o }

// ReportOrder asks for a report.
type ReportOrder struct {
	Order
	// Nonce is echoed, which tells a fresh report from a replayed one.
	Nonce uint64 `json:"nonce"`
	// NoneAwaited says that the leader waits for none of the numbered orders that it has given the node. That withdraws them:
	// one that arrives later is refused, a handoff that has not closed its ranges is called off, and the rest are counted in Storage.Abandoned.
	NoneAwaited bool `json:"noneAwaited,omitempty"`
	// Successor, if set, is likely to be given all of the node's ranges in one of the next few steps. The node
	// gets ready for that meanwhile, in ways that disturb no cell. It is only a hint, and the report does not wait.
	Successor *lease.Node `json:"successor,omitempty"`
	// KnownRanges is the RangesVersion whose Ranges the caller has, or zero.
	KnownRanges uint64 `json:"knownRanges,omitempty"`
	// KnowsMigrations spares the node from listing them again.
	KnowsMigrations bool `json:"knowsMigrations,omitempty"`
	// KnownStatements, if set, asks for Report.Statements after the first so many.
	KnownStatements *int `json:"knownStatements,omitempty"`
	// WithLoads asks for Report.Loads.
	WithLoads bool `json:"withLoads,omitempty"`
	// WithEvidence asks for Report.Evidence. KnownEvidence is the Version of the last that the caller has, or zero.
	WithEvidence  bool   `json:"withEvidence,omitempty"`
	KnownEvidence uint64 `json:"knownEvidence,omitempty"`
	// Lowered goes with WithEvidence. It has the limits whose refusals are evidence until the next such order.
	Lowered evidence.Limits `json:"lowered,omitempty"`
	// Inspect has App.Check run on copies of the cells that the node writes to, until RehearsalLapse after the last such order.
	Inspect bool `json:"inspect,omitempty"`
	// Rehearsal, if set, asks for Report.Rehearsal.
	Rehearsal *RehearsalOrder `json:"rehearsal,omitempty"`
	// Comparison, if set, asks for Report.Comparison.
	Comparison *ComparisonOrder `json:"comparison,omitempty"`
	// Samples, if set, asks for Report.Offers.
	Samples *samples.Order `json:"samples,omitempty"`
	// Migrate, if set, asks for Report.Migrate.
	Migrate *MigrateOrder `json:"migrate,omitempty"`
	// LiveTaskNodes has those of the last Report.TaskNodes that are alive and have tasks.
	LiveTaskNodes []string `json:"liveTaskNodes,omitempty"`
	// DeadNodes has those that have lately been killed, have crashed or are being fenced. The steps that they ran are begun again at once.
	DeadNodes []string `json:"deadNodes,omitempty"`
	// RetryFailedFor, unless zero, is a release that may have mended failed timers and mail. The node tries those at once, one time for each release.
	RetryFailedFor int `json:"retryFailedFor,omitempty"`
	// ReliefExpected says that the node's host is starved or stalls, and is in a rollout or about to be emptied. The node bears a longer backlog for a while.
	ReliefExpected bool `json:"reliefExpected,omitempty"`
	// AtRest says that no rollout is open, and that no range is to move or split. A node whose packs fit on its disk then fetches all that it lacks.
	AtRest bool `json:"atRest,omitempty"`
	// RewriteLeases says that some process cannot resolve wills. The node stores all its leases that lag them.
	RewriteLeases bool `json:"rewriteLeases,omitempty"`
	// FeedURL, unless nil, is where the node is to send entries. If it is empty, they are dropped.
	FeedURL *string `json:"feedUrl,omitempty"`
	// LeastEpoch goes with FeedURL. A cell whose last entry is of a lower epoch begins a new one, with a gap.
	LeastEpoch int64 `json:"leastEpoch,omitempty"`
	// Atlas, unless nil, has the routes of all the fleet's ranges. See package routes.
	Atlas []byte `json:"atlas,omitempty"`
	// Restores, unless nil, says which are under way.
	Restores *cellops.Notice `json:"restores,omitempty"`
	// Relays has the addresses of those that the node is to use, the best first. Nil changes nothing.
	Relays []string `json:"relays,omitzero"`
}

// Move sends ranges to a node. In a handoff, a zero To leaves them unheld.
type Move struct {
	To     lease.Node       `json:"to"`
	Ranges []keyspace.Range `json:"ranges"`
	// OnDemand has a handoff wait for no copy. The taker reads what requests need from the store, as it does after a failover.
	OnDemand bool `json:"onDemand,omitempty"`
}

// PrepareOrder goes to the node that will take Ranges.
type PrepareOrder struct {
	Order
	From   lease.Node       `json:"from"`
	Ranges []keyspace.Range `json:"ranges"`
	// Dir is From's directory if both nodes share a host. Otherwise it is that of the
	// host's warm copies, if it has any. The files there are linked, not copied.
	Dir string `json:"dir,omitempty"`
}

// HandoffOrder goes to the node that holds the ranges.
type HandoffOrder struct {
	Order
	Moves []Move `json:"moves"`
	// RollsBack says that a rollback is taking the ranges from the node's release.
	RollsBack bool `json:"rollsBack,omitempty"`
	// MayWill says that every process which reads the fleet's leases resolves wills.
	MayWill bool `json:"mayWill,omitempty"`
	// Purging says that no tail object may be lent. A purge does not flush the nodes that start after its erasure.
	Purging bool `json:"purging,omitempty"`
}

// AcquireOrder goes to the node that is to serve Ranges.
type AcquireOrder struct {
	Order
	Ranges []keyspace.Range `json:"ranges"`
	// Dir, if set, is the directory of an earlier node on this host or of its warm copies, whose files are linked where they fit.
	Dir string `json:"dir,omitempty"`
	// Killed says that the host of that node lists it as Killed, and not as OutOfMemory.
	Killed bool `json:"killed,omitempty"`
}

// RecoverOrder may go to any live node of the fleet. With no Moves it fences the
// node and deletes its log, if no lease needs that.
type RecoverOrder struct {
	Order
	Lost string `json:"lost"`
	// Exited says that the lost node's supervisor saw its process end. If the node's port
	// is closed too, the fencer does not wait for its read lease.
	Exited bool `json:"exited,omitempty"`
	// PortClosed says that the controller has found it closed. That is for a confined fencer, which cannot look.
	PortClosed bool `json:"portClosed,omitempty"`
	// LogNext is Storage.LogNext of the lost node's last report, or zero. A log that ends sooner has lost slots.
	LogNext uint64 `json:"logNext,omitempty"`
	// Quiet shortens the wait for the lost node's read lease.
	Quiet Quiet `json:"quiet,omitzero"`
	// SilentRelays has the addresses of those that are not worth asking. Their lanes are sealed at once, by the first of
	// Relays that answers. The receiver's own choice may date from before the loss.
	Relays       []string `json:"relays,omitempty"`
	SilentRelays []string `json:"silentRelays,omitempty"`
	// Others has the nodes that were lost too. One that has handed ranges to Lost is fenced, if their leases still name it.
	Others map[string]Quiet `json:"others,omitempty"`
	Moves  []Move           `json:"moves"`
	// Dir is the lost node's directory, if it is on the receiver's host. Otherwise it is that of the host's warm copies, if it has any.
	Dir string `json:"dir,omitempty"`
	// Remains are the lost node's, if it has ended on another host.
	Remains launch.PackedRemains `json:"remains,omitempty"`
	// Killed says that the host of the lost node lists it as Killed, and not as OutOfMemory.
	Killed bool `json:"killed,omitempty"`
}

// Quiet says that every slot of a log below Next was seen to exist at least For ago.
type Quiet struct {
	Next uint64        `json:"next"`
	For  time.Duration `json:"for"`
}

// SplitOrder goes to the node that holds Ranges.
type SplitOrder struct {
	Order
	Ranges []keyspace.Range `json:"ranges"`
}

// RenumberOrder goes to a node that is to take the number of Release where it stands.
type RenumberOrder struct {
	Order
	Release int `json:"release"`
	// Kept has the ranges that the node holds. Its evidence on any that it is given later is evidence.Returned.
	Kept []keyspace.Range `json:"kept,omitempty"`
}
