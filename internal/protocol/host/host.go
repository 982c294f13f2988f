// Package host is a machine as the controller sees it. A supervisor fills this
// interface, and so could an orchestrator.
package host

import (
	"cmp"
	"context"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/outbound"
	"sluice.dev/sluice/internal/protocol/rollcall"
)

// Host runs nodes. Every order is safe to repeat.
type Host interface {
	// Watch returns the host's state once its Version differs from Known, or after Wait.
	Watch(context.Context, WatchOrder) (State, error)
	// CallRoll asks some of the host's nodes, after the call began. A node that the host does not run is missing.
	CallRoll(context.Context, RollOrder) (rollcall.Answers, error)
	// Fetch returns once the host has a verified copy of a program.
	Fetch(context.Context, FetchOrder) error
	// Start fetches the program if need be, and runs it. A name is started at most once.
	Start(context.Context, StartOrder) (Process, error)
	// Kill ends a node at once, and returns when it has exited. It also succeeds for a
	// node that the host does not know, so only Process.Exited is evidence of an exit.
	Kill(context.Context, NodeOrder) error
	// Remove deletes an exited node's files and forgets it. Its log is kept for a while.
	Remove(context.Context, NodeOrder) error
	// KeepCopies says what the host has of a fleet's warm copies. It fetches the rest afterwards.
	KeepCopies(context.Context, CopyOrder) (Copies, error)
}

// Order heads every command. A host refuses one that is meant for another host,
// or that comes from an older leader than it has heard from.
type Order struct {
	LeaderEpoch uint64 `json:"leaderEpoch"`
	Target      string `json:"target"`
}

// WatchOrder asks for a host's state.
type WatchOrder struct {
	Order
	Known uint64        `json:"known"`
	Wait  time.Duration `json:"wait"`
	// Clock is the cluster's time, which the host carries on for the next leader.
	Clock clock.Reading `json:"clock,omitzero"`
}

// RollOrder names the nodes of a roll call.
type RollOrder struct {
	Order
	Nonce uint64   `json:"nonce"`
	Nodes []string `json:"nodes"`
}

// Question returns what each node is asked.
func (o RollOrder) Question() rollcall.Question {
	return rollcall.Question{LeaderEpoch: o.LeaderEpoch, Nonce: o.Nonce}
}

// FetchOrder names a program by its SHA-256, in hex.
type FetchOrder struct {
	Order
	Digest string `json:"digest"`
	// Sources are addresses of hosts that have the program. They are tried before the store.
	// A host that is still fetching passes on what it has so far.
	Sources []string `json:"sources,omitempty"`
}

// StartOrder describes a node to run.
type StartOrder struct {
	FetchOrder
	Config launch.Config     `json:"config"`
	Env    map[string]string `json:"env,omitempty"`
	// Format is the leader's record.CommitFormat. A program that writes a newer one does not start.
	Format int `json:"format,omitempty"`
	// Confined programs are untrusted. A host that cannot confine one refuses it.
	Confined bool `json:"confined,omitempty"`
	// Outbound is what a confined program may call, besides the store.
	Outbound outbound.List `json:"outbound,omitempty"`
	// ParentNames are the host names of a preview's parent, first the one under the cluster's domain. It may call no address that one of them leads to.
	ParentNames []string `json:"parentNames,omitempty"`
}

// NodeOrder names a node on the host.
type NodeOrder struct {
	Order
	Node string `json:"node"`
	// Stacks, in Kill, first gives the node up to a second to write its goroutines' stacks to its log.
	Stacks bool `json:"stacks,omitempty"`
	// Purge, in Remove, is the ID of a deleted fleet, whose warm copies and removed nodes' logs go too. Node may then be empty.
	Purge string `json:"purge,omitempty"`
}

// State describes a host.
type State struct {
	Name string `json:"name"`
	// Version is above zero and changes with Processes and Programs, also across restarts.
	Version uint64 `json:"version"`
	PID     int    `json:"pid"`
	Dir     string `json:"dir"`
	Cores   int    `json:"cores"`
	// Quota, unless zero, is how many cores' time a control group allows the host. It changes without Version.
	Quota float64 `json:"quota,omitempty"`
	// MemoryBytes is the memory that nodes may use in all, and MemoryFree what is not in use.
	MemoryBytes int64 `json:"memoryBytes"`
	MemoryFree  int64 `json:"memoryFree"`
	DiskFree    int64 `json:"diskFree"`
	// MaxNodes, unless zero, limits the running nodes that are not confined.
	MaxNodes int `json:"maxNodes,omitempty"`
	// Leaving asks for the host to be drained, for as long as it is set.
	Leaving bool `json:"leaving,omitempty"`
	// Copies is nil if the host keeps no warm copies, and does not know KeepCopies.
	Copies *CopySpace `json:"copies,omitempty"`
	// StrictReads is always set. A leader of protocol 7 starts no strict node without it.
	StrictReads bool `json:"strictReads,omitempty"`
	// CallsRoll is always set. A leader of protocol 6 takes no roll call without it.
	CallsRoll bool `json:"callsRoll,omitempty"`
	// CannotConfine says why the host refuses confined programs, if it does.
	CannotConfine string    `json:"cannotConfine,omitempty"`
	Programs      []string  `json:"programs"`
	Processes     []Process `json:"processes"`
	// LogNext has, by a node's name, a slot below which its black box says that its log was saved. It changes without Version.
	LogNext map[string]uint64 `json:"logNext,omitempty"`
	// Starved has, by a node's name, how long it has waited for a core early in its life. It changes without Version, and a host of protocol 6 never tells.
	Starved map[string]time.Duration `json:"starved,omitempty"`
}

// Capacity returns how many cores' time a host may use, given a Quota as in State.
func Capacity(cores int, quota float64) float64 {
	all := float64(max(cores, 1))
	return min(all, cmp.Or(quota, all))
}

// Process is a node on a host.
type Process struct {
	Node lease.Node `json:"node"`
	// FleetID says whose the process is. Fleet is only for people: a later fleet may have that name.
	// FleetID is empty while the host has yet to find it out, and the process must then be left alone.
	FleetID string `json:"fleetId"`
	Fleet   string `json:"fleet"`
	PID     int    `json:"pid"`
	Dir     string `json:"dir"`
	// Exited is set only once the process is known to have ended. Exit then says how.
	Exited bool   `json:"exited,omitempty"`
	Exit   string `json:"exit,omitempty"`
	// Witnessed says that the kernel told a supervisor of the exit, through a handle on the running process. Any other exit
	// is inferred from a record, which may be that of another machine.
	Witnessed bool `json:"witnessed,omitempty"`
	// LastWords is the line of its log that best says why it crashed, if it did. It may hold anything, secrets too.
	LastWords string `json:"lastWords,omitempty"`
	// Remains are for a successor that cannot read the node's files. Those of a confined node are left out if they are large.
	Remains launch.PackedRemains `json:"remains,omitempty"`
	// Killed says that the exit is not known to be the program's own doing: a
	// signal from outside ended it, or the host restarted, or nobody saw how it ended.
	Killed bool `json:"killed,omitempty"`
	// OutOfMemory says that it was probably the kernel that Killed it, for lack of memory. A cell may have caused that.
	OutOfMemory bool `json:"outOfMemory,omitempty"`
}
