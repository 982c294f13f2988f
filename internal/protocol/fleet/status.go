package fleet

import (
	"errors"
	"time"
)

var (
	// ErrUnknown means that there is no such fleet or host.
	ErrUnknown = errors.New("not found")
	// ErrNotLeader means that this controller does not lead, or no longer does.
	ErrNotLeader = errors.New("this controller is not the leader")
)

// Phase sums up a fleet.
type Phase string

// The phases.
const (
	Provisioning Phase = "Provisioning"
	Ready        Phase = "Ready"
	RollingOut   Phase = "RollingOut"
	Paused       Phase = "Paused"
)

// Health says how well a fleet serves, whatever its phase.
type Health string

// The states of health, from best to worst.
const (
	Healthy Health = "Healthy"
	// HealthUnknown means that the controller has yet to hear from the nodes, or cannot reach the store.
	HealthUnknown Health = "Unknown"
	// Degraded means that some cells are not served, or are damaged, that requests fail, or that a bad release serves.
	Degraded Health = "Degraded"
	// Down means that no cell is served, or that every recent request failed.
	Down Health = "Down"
)

// Status is a fleet as its controller sees it.
type Status struct {
	Name string `json:"name"`
	// Version changes whenever the rest may have, also across changes of leader.
	Version uint64 `json:"version"`
	// Seen is what an order that rests on this status must name.
	Seen Seen `json:"seen"`
	// Release is the newest one asked for.
	Release int    `json:"release"`
	Phase   Phase  `json:"phase"`
	Reason  string `json:"reason"`
	// Nodes counts the nodes that serve cells.
	Nodes int `json:"nodes"`
	// Health is apart from the phase: a fleet that is Ready can be Down. Problems says why, in sentences, worst first.
	Health   Health   `json:"health"`
	Problems []string `json:"problems,omitempty"`
	// Done means that every cell is on Release and the old nodes are gone.
	Done bool `json:"done"`
	// Verdict says why Release was judged bad, if it was.
	Verdict string `json:"verdict,omitempty"`
	// Advice names the likely cause of a verdict on a rollback, and the ways out.
	Advice string `json:"advice,omitempty"`
	// JudgedUntil is set while a Release that is Done is still being judged.
	JudgedUntil time.Time `json:"judgedUntil,omitzero"`
	// Unproven means that Release has had too few requests to be judged, or none of some route or kind of work that the fleet has.
	Unproven bool `json:"unproven,omitempty"`
	// Paused means that an operator has paused the rollout, or holds the next one.
	Paused bool `json:"paused,omitempty"`
	// Freeze is set while one stands.
	Freeze *Freeze `json:"freeze,omitempty"`
	// AwaitsPromotion means that the rollout stands at a manual stage.
	AwaitsPromotion bool `json:"awaitsPromotion,omitempty"`
	// AwaitsAcceptance means that the rollout waits for the differences in Rollout.Comparison to be accepted.
	AwaitsAcceptance bool `json:"awaitsAcceptance,omitempty"`
	// Moved is the share of the key space that is on Release, from 0 to 1. Held groups do not count.
	Moved      float64 `json:"moved"`
	Cells      int     `json:"cells"`
	Size       int     `json:"size"`
	SizeReason string  `json:"sizeReason,omitempty"`
	// Unplaced counts the nodes that the fleet needs and that no host can take.
	Unplaced int      `json:"unplaced,omitempty"`
	ZoneRisk ZoneRisk `json:"zoneRisk,omitzero"`
	// Feed is zero if no entry waits.
	Feed FeedStatus `json:"feed,omitzero"`
	// WarmCopies is nil for a fleet that keeps none: a preview, one that has turned them off, or one with no other host for them.
	WarmCopies *WarmCopies `json:"warmCopies,omitempty"`
	Asleep     bool        `json:"asleep,omitempty"`
	Deleting   bool        `json:"deleting,omitempty"`

	Rollout Rollout `json:"rollout,omitzero"`
	Step    *Claim  `json:"step,omitempty"`
	// Stops lists, in order, those of a rollout that has not ended.
	Stops []Stop `json:"stops,omitempty"`
	// Checks has each of rollout.checks, until Release has every cell.
	Checks []CheckStatus `json:"checks,omitempty"`
	// Groups has those of the fleet file, in order.
	Groups []GroupStatus `json:"groups,omitempty"`
	// Queued is the deploy that waits, if any.
	Queued *QueueStatus `json:"queued,omitempty"`
	// Rehearsal is what this leader has seen of Release's.
	Rehearsal *Rehearsal `json:"rehearsal,omitempty"`
	// Restore is the latest of the fleet's cells, if there has been one.
	Restore *RestoreStatus `json:"restore,omitempty"`
	// Loading is set, without its key, while a backup is being restored into the fleet.
	Loading *Load `json:"loading,omitempty"`
	// Migration is the latest job that has migrated idle cells, if there has been one.
	Migration *MigrationJob `json:"migration,omitempty"`
	// Purges is set while any is under way.
	Purges *PurgeStatus `json:"purges,omitempty"`
	// Conditions is the whole gate, met or not.
	Conditions []Condition     `json:"conditions"`
	Releases   []ReleaseStatus `json:"releases"`
	NodeList   []NodeStatus    `json:"nodeList"`
	// Builds counts the nodes that have reported, by their version of Sluice.
	Builds map[string]int `json:"builds,omitempty"`
	// Schemas counts the cells at each, the newest first, and UnknownSchemas those that have yet to be looked at.
	Schemas        []SchemaStatus `json:"schemas"`
	UnknownSchemas int            `json:"unknownSchemas,omitempty"`
}

// Stop is a place at which a rollout waits: the rehearsal of requests, the canary or a stage.
type Stop struct {
	Name string `json:"name"`
	// Group is set for a group's stage, which has no Share.
	Group string `json:"group,omitempty"`
	// Share is how much of the fleet is on the release there: at most for the canary, and at least for a stage.
	Share  float64       `json:"share"`
	Watch  time.Duration `json:"watch"`
	Manual bool          `json:"manual,omitempty"`
	State  StopState     `json:"state"`
}

// StopState says where a rollout is, as seen from one of its stops.
type StopState string

// The states of a stop.
const (
	StopPassed StopState = "Passed"
	StopHere   StopState = "Here"
	StopAhead  StopState = "Ahead"
)

// SchemaStatus counts the cells that have had some number of migrations.
type SchemaStatus struct {
	Migrations int `json:"migrations"`
	Cells      int `json:"cells"`
}

// Condition is one named part of the gate.
type Condition struct {
	Name string `json:"name"`
	Met  bool   `json:"met"`
	// Detail says what an unmet condition waits for.
	Detail string `json:"detail,omitempty"`
}

func (c Condition) String() string { return c.Name + ": " + c.Detail }

// ReleaseStatus sums up what this leader has seen of one release.
type ReleaseStatus struct {
	Release  int    `json:"release"`
	Nodes    int    `json:"nodes"`
	Cells    int    `json:"cells"`
	Requests uint64 `json:"requests"`
	Errors   uint64 `json:"errors"`
	Crashes  int    `json:"crashes"`
	// P50 and P99 are upper bounds on time spent in the app.
	P50 time.Duration `json:"p50"`
	P99 time.Duration `json:"p99"`
}

// NodeState says what a node is doing.
type NodeState string

// The states of a node.
const (
	NodeStarting NodeState = "Starting"
	// NodeSpare is ready and holds nothing yet.
	NodeSpare    NodeState = "Spare"
	NodeServing  NodeState = "Serving"
	NodeSuspect  NodeState = "Suspect"
	NodeLost     NodeState = "Lost"
	NodeRetiring NodeState = "Retiring"
)

// NodeStatus describes a node.
type NodeStatus struct {
	Name      string    `json:"name"`
	Host      string    `json:"host"`
	Addr      string    `json:"addr"`
	Release   int       `json:"release"`
	State     NodeState `json:"state"`
	Ranges    int       `json:"ranges"`
	Cells     int       `json:"cells"`
	Restoring int       `json:"restoring"`
	// Build is its version of Sluice, once it has reported.
	Build string `json:"build,omitempty"`
}

// HostStatus describes a host.
type HostStatus struct {
	Name      string `json:"name"`
	Addr      string `json:"addr"`
	Reachable bool   `json:"reachable"`
	Drained   bool   `json:"drained"`
	// Slow is set while the host is far worse than its peers, and through its probation. SlowDetail says what shows that, and what is done.
	Slow       SlowCause `json:"slow,omitempty"`
	SlowDetail string    `json:"slowDetail,omitempty"`
	// Nodes counts the nodes that run there. A drain has done all it can when it is zero.
	Nodes int `json:"nodes"`
	// Unkillable names the others. They hold no cells, and still run long after they were killed.
	Unkillable []string `json:"unkillable,omitempty"`
	// CannotConfine says why the host refuses previews, if it does.
	CannotConfine string `json:"cannotConfine,omitempty"`
	// Build is its supervisor's version of Sluice.
	Build string `json:"build,omitempty"`
}

// Process is one line of the cluster's process list.
type Process struct {
	Role    string `json:"role"`
	Name    string `json:"name"`
	Host    string `json:"host"`
	PID     int    `json:"pid"`
	Addr    string `json:"addr,omitempty"`
	Fleet   string `json:"fleet,omitempty"`
	Release int    `json:"release,omitempty"`
	Cells   int    `json:"cells"`
	Dir     string `json:"dir,omitempty"`
	Leader  bool   `json:"leader,omitempty"`
	// Relay marks a supervisor that some nodes send their writes to.
	Relay bool `json:"relay,omitempty"`
	// Build is its version of Sluice. A node has none until it has reported.
	Build string `json:"build,omitempty"`
	// Zone is that of a supervisor.
	Zone string `json:"zone,omitempty"`
	// Protocol is the newest that a gateway or a controller speaks. Only the leader has it.
	Protocol int `json:"-"`
}

// WarmCopies says how much of a fleet another host could take over without reading it from the store.
type WarmCopies struct {
	// Covered is the share of the key space whose copy is whole and up to date, from 0 to 1.
	Covered float64 `json:"covered"`
	// Bytes is the size of all copies.
	Bytes int64 `json:"bytes"`
}

// ZoneRisk says that if a zone were lost, the other hosts would have no room for so many of its nodes.
type ZoneRisk struct {
	Zone  string `json:"zone"`
	Nodes int    `json:"nodes"`
}
