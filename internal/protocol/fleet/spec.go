// Package fleet is the record of one fleet: what its operators want, how far the
// controller has got, and the changes that the record may go through. It does no I/O.
package fleet

import (
	"cmp"
	"encoding/json"
	"math"
	"time"

	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/outbound"
)

// MaxNodes is the size of the largest fleet.
const MaxNodes = 4096

// Spec is how a fleet is run. A change takes effect at once, without a release.
// Every field holds its effective value: defaults are filled in when a file is read.
type Spec struct {
	Nodes     Nodes      `json:"nodes" yaml:"nodes"`
	Rollout   Policy     `json:"rollout" yaml:"rollout"`
	Autoscale Autoscale  `json:"autoscale" yaml:"autoscale"`
	Previews  Previews   `json:"previews" yaml:"previews"`
	Team      TeamPolicy `json:"policy,omitzero" yaml:"policy"`
	Groups    Groups     `json:"groups,omitempty" yaml:"groups"`
	// Domains are the fleet's host names, besides the one under the cluster's domain. A preview has none.
	Domains []string `json:"domains,omitempty" yaml:"domains"`
	Feed    Feed     `json:"feed,omitzero" yaml:"feed"`
	// Assets takes effect with the next deploy.
	Assets Assets `json:"assets,omitzero" yaml:"assets"`
	// Notify has those who are told of its rollouts. A preview has none.
	Notify []Receiver `json:"notify,omitempty" yaml:"notify"`
	// History is how far back a cell can be restored.
	History time.Duration `json:"history" yaml:"history"`
	// NoWarmCopies saves the disk that those take. A node that is replaced on another host then reads its cells from the store.
	NoWarmCopies bool `json:"noWarmCopies,omitempty" yaml:"noWarmCopies"`
}

const (
	defaultHistory = 7 * 24 * time.Hour
	maxHistory     = 366 * 24 * time.Hour
)

// Nodes bounds the size of a fleet, not counting the surge of a rollout.
type Nodes struct {
	Min int `json:"min" yaml:"min"`
	Max int `json:"max" yaml:"max"`
}

// Policy says how a release spreads.
type Policy struct {
	// Rehearse is how long requests are rehearsed before any cell moves. Migrations always are.
	Rehearse    time.Duration `json:"rehearse" yaml:"rehearse"`
	WriteTrials `yaml:"rehearseWrites"`
	// Compare says what a difference from the old release does.
	Compare OnDifference `json:"compare,omitempty" yaml:"compare"`
	// KeepSamples says how long the samples last that are stored for comparisons.
	KeepSamples KeepSamples `json:"keepSamples,omitzero" yaml:"keepSamples"`
	// Canary is the most cells that a release reaches before it has passed its watch.
	Canary Share `json:"canary" yaml:"canary"`
	// Watch is how long the rollout stops after the canary.
	Watch time.Duration `json:"watch" yaml:"watch"`
	// Stages has those of groups, which come before the canary, and then the later stops, in rising order.
	Stages []Stage `json:"stages,omitempty" yaml:"stages"`
	// Checks are asked at each stop.
	Checks []Check `json:"checks,omitempty" yaml:"checks"`
	Pace   `yaml:"step"`
	// Surge is how many nodes may be started ahead of their step. Zero lets the controller choose.
	Surge int `json:"surge,omitempty" yaml:"surge"`
	// BytesPerSecond is the whole fleet's budget for copying and warming cells. Zero leaves that to ByteBudget.
	BytesPerSecond Bytes      `json:"bytesPerSecond" yaml:"bytesPerSecond"`
	Thresholds     Thresholds `json:"thresholds" yaml:"thresholds"`
}

// UnmarshalJSON gives a policy that was stored before it had some setting that setting's default.
func (p *Policy) UnmarshalJSON(data []byte) error {
	type plain Policy
	const unset = -1
	*p = Policy{Rehearse: unset, Canary: defaultCanary}
	err := json.Unmarshal(data, (*plain)(p))
	if p.Rehearse == unset {
		p.Rehearse = defaultRehearsal(p.Watch)
	}
	return err
}

const (
	defaultCanary Share = 0.02
	defaultWatch        = 10 * time.Second
)

func defaultRehearsal(watch time.Duration) time.Duration { return min(5*time.Second, watch) }

// Pace says how wide a rollout's steps are. A fleet file writes it as a number of nodes, as a share of them, or as auto.
type Pace struct {
	// Width is how many nodes' cells one step moves. It is 1 if Widens or Share is set.
	Width int `json:"step"`
	// Widens lets steps grow as evidence builds, for as long as users hardly wait.
	Widens bool `json:"widens,omitempty"`
	// Share is the part of the fleet's nodes that one step moves. A record of 0.3.0 has none, and keeps its Width.
	Share Share `json:"stepShare,omitempty"`
}

// StepNodes returns how many nodes one step moves in a fleet of some size, unless steps widen. A share is rounded up,
// so that it bounds the number of steps, but it never comes to more than Surge.
func (p Policy) StepNodes(size int) int {
	const roundingError = 1e-9 // In floating point, 7% of 100 is just over 7.
	nodes := int(math.Ceil(float64(p.Share)*float64(size) - roundingError))
	return max(p.Width, min(nodes, cmp.Or(p.Surge, nodes)))
}

// Stage is a stop of a rollout, once Percent of the fleet is on the release, or else just the cells of Group.
type Stage struct {
	Group   string        `json:"group,omitempty" yaml:"group"`
	Percent int           `json:"percent" yaml:"percent"`
	Watch   time.Duration `json:"watch" yaml:"watch"`
	// Manual holds the rollout after the watch, until an operator promotes it.
	Manual bool `json:"manual,omitempty" yaml:"manual"`
}

// Thresholds say how much worse than the old release a new one may be.
type Thresholds struct {
	// ErrorRate is how far the share of failed requests may exceed the old release's.
	ErrorRate Share `json:"errorRate" yaml:"errorRate"`
	// A release is too slow if it takes both LatencyRatio times as long as the old one, and LatencySlack more.
	LatencyRatio float64       `json:"latencyRatio" yaml:"latencyRatio"`
	LatencySlack time.Duration `json:"latencySlack" yaml:"latencySlack"`
	// Crashes is how many exits of the release's nodes are put up with.
	Crashes int `json:"crashes" yaml:"crashes"`
	// MinRequests is how many requests prove a release.
	MinRequests int `json:"minRequests" yaml:"minRequests"`
	// ReadyTimeout is how long a node may take from its start to its first report.
	ReadyTimeout time.Duration `json:"readyTimeout" yaml:"readyTimeout"`
}

// Autoscale holds what the autoscaler aims for on the average node.
type Autoscale struct {
	CPU    Share `json:"cpu" yaml:"cpu"`
	Memory Share `json:"memory" yaml:"memory"`
	Cells  int   `json:"cells" yaml:"cells"`
	// Queue is a request's mean wait for its node's capacity.
	Queue time.Duration `json:"queue" yaml:"queue"`
	// ShrinkAfter is how long a smaller size must have been enough before the fleet shrinks.
	ShrinkAfter time.Duration `json:"shrinkAfter" yaml:"shrinkAfter"`
}

// Previews holds the quotas of a fleet's previews.
type Previews struct {
	// Max bounds how many exist, and MaxAwake how many have a process.
	Max      int `json:"max" yaml:"max"`
	MaxAwake int `json:"maxAwake" yaml:"maxAwake"`
	// Memory and Storage bound each preview.
	Memory  Bytes `json:"memory" yaml:"memory"`
	Storage Bytes `json:"storage" yaml:"storage"`
	// Programs bounds the compressed programs of all of them, when a preview token uploads one.
	Programs Bytes `json:"programs" yaml:"programs"`
	// Idle is how long a preview keeps its process after its last request.
	Idle   time.Duration `json:"idle" yaml:"idle"`
	MaxTTL time.Duration `json:"maxTTL" yaml:"maxTTL"`
	// Outbound is what they may call.
	Outbound outbound.List `json:"outbound,omitempty" yaml:"outbound"`
}

// Limits bound each node of a release.
type Limits struct {
	Memory Bytes `json:"memory" yaml:"memory"`
	Disk   Bytes `json:"disk" yaml:"disk"`
	// Cores is zero for all of the host's, and Storage zero for no quota.
	Cores   int           `json:"cores,omitempty" yaml:"cores"`
	Storage Bytes         `json:"storage,omitempty" yaml:"storage"`
	Cell    Bytes         `json:"cell" yaml:"cell"`
	Body    Bytes         `json:"body" yaml:"body"`
	Handler time.Duration `json:"handler" yaml:"handler"`
	Sockets int           `json:"sockets" yaml:"sockets"`
	// Grace is how long a task may go on after its cell has moved.
	Grace time.Duration `json:"grace" yaml:"grace"`
	// Message is the size of a client's largest socket message.
	Message Bytes `json:"message" yaml:"message"`
}

// UnmarshalJSON gives an older record the defaults of the limits that it lacks.
func (l *Limits) UnmarshalJSON(data []byte) error {
	type plain Limits
	l.Grace, l.Message = DefaultLimits().Grace, DefaultLimits().Message
	return json.Unmarshal(data, (*plain)(l))
}

// Launch returns the limits in the form that a node is given.
func (l Limits) Launch() launch.Limits {
	return launch.Limits{
		MemoryBytes:   int64(l.Memory),
		DiskBytes:     int64(l.Disk),
		Cores:         l.Cores,
		StoredBytes:   int64(l.Storage),
		CellBytes:     int64(l.Cell),
		BodyBytes:     int64(l.Body),
		MessageBytes:  int64(l.Message),
		HandlerMillis: l.Handler.Milliseconds(),
		GraceMillis:   l.Grace.Milliseconds(),
		Sockets:       l.Sockets,
	}
}

// DefaultSpec is the spec of a fleet file that has only a name.
func DefaultSpec() Spec {
	return Spec{
		Nodes:   Nodes{Min: 1, Max: 1},
		History: defaultHistory,
		Rollout: Policy{
			Rehearse: defaultRehearsal(defaultWatch),
			Canary:   defaultCanary,
			Watch:    defaultWatch,
			Pace:     Pace{Width: 1, Widens: true},
			Thresholds: Thresholds{
				ErrorRate:    0.05,
				LatencyRatio: 4,
				LatencySlack: 20 * time.Millisecond,
				MinRequests:  20,
				ReadyTimeout: 15 * time.Second,
			},
		},
		Autoscale: Autoscale{CPU: 0.6, Memory: 0.75, Cells: 100_000, Queue: 5 * time.Millisecond, ShrinkAfter: 5 * time.Minute},
		Previews:  Previews{Max: 500, MaxAwake: 64, Memory: 256 << 20, Storage: 1 << 30, Programs: 32 << 30, Idle: 30 * time.Second, MaxTTL: 30 * 24 * time.Hour},
	}
}

// DefaultLimits are the limits of a fleet file that sets none.
func DefaultLimits() Limits {
	return Limits{
		Memory: 2 << 30, Disk: 32 << 30, Cell: 1 << 30, Body: 64 << 20, Message: launch.DefaultMessageBytes,
		Handler: 30 * time.Second, Sockets: 100_000, Grace: 2 * time.Minute,
	}
}

// ByteBudget returns the fleet's bytes a second, and how many times as fast it may copy between nodes as from the
// store. Unless the fleet file sets one limit for both, the second grows with the hosts, whose links it uses.
func (p Policy) ByteBudget(hosts int) (bytesPerSecond int64, peerFactor int) {
	if p.BytesPerSecond != 0 {
		return int64(p.BytesPerSecond), 1
	}
	return 1e9, max(hosts, 1)
}
