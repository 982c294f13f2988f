// Package bench measures a cluster from outside: through the command line, the
// gateways and the store's counters. It can therefore measure any commit.
package bench

import (
	"time"

	"sluice.dev/sluice/internal/bench/traffic"
)

// Workload is a fleet, its traffic, and the steps that it is put through.
type Workload struct {
	Name  string `json:"name"`
	About string `json:"-"`
	// Steps are keys of Steps.
	Steps []string `json:"steps"`

	Hosts int `json:"hosts"`
	// Zones, unless zero, is how many the hosts are in, if this program runs the cluster.
	Zones int `json:"zones,omitempty"`
	Nodes int `json:"nodes"`
	// MaxNodes, if it is above Nodes, lets the fleet grow.
	MaxNodes int `json:"maxNodes,omitempty"`
	// Limits, Autoscale and NoWarmCopies are the values of those keys of the fleet file.
	Limits       string `json:"limits,omitempty"`
	Autoscale    string `json:"autoscale,omitempty"`
	NoWarmCopies bool   `json:"noWarmCopies,omitempty"`

	// Agents says that the fleet runs the agents app in place of the notes example. Sizes then follow from Cells, and so do Limits unless they are given.
	Agents bool `json:"agents,omitempty"`
	// TypeScript says that the fleet runs the notes example's twin.
	TypeScript bool `json:"typescript,omitempty"`
	// Turnover is the time in which the agents' working set is replaced, or zero if it stands still.
	Turnover time.Duration `json:"turnover,omitempty"`

	Cells int           `json:"cells"`
	Sizes traffic.Sizes `json:"sizes"`
	// Width is how many cells each worker seeds or reads back at once.
	Width int `json:"width"`
	// Victims is how many further cells the step restore seeds, for a release to harm.
	Victims int `json:"victims"`
	// Previews are deployed and written to, and Awake of them get traffic.
	Previews int `json:"previews,omitempty"`
	Awake    int `json:"awake,omitempty"`

	Rate        float64 `json:"rate"`
	Writes      float64 `json:"writes"`
	Subscribers bool    `json:"subscribers"`
	// CellsPerSubscriber is how many cells there are for each one that has a subscriber.
	CellsPerSubscriber int `json:"cellsPerSubscriber"`
	// HTTPS says that clients use it. A cluster that is started for it has TLS between its processes too.
	HTTPS bool `json:"https,omitempty"`
	// HTTP2, which needs HTTPS, says that their requests use it in place of HTTP/1.1.
	HTTP2 bool `json:"http2,omitempty"`
	// Gateways, unless zero, is how many of the cluster's get the traffic.
	Gateways int `json:"gateways,omitempty"`
	// Failover says that a gateway gets no requests while it fails its health check.
	Failover bool `json:"failover,omitempty"`
	// Settle is how long traffic runs after the seeding. A fleet in service does not have all its data in its logs, as a new one may.
	Settle time.Duration `json:"settle"`
	// Warmup is how long traffic runs before anything is measured. Its second half gives the steady rates.
	Warmup time.Duration `json:"warmup"`
	// Hold is the least time for which a step is measured.
	Hold time.Duration `json:"hold,omitempty"`
	// BillOver takes the place of Hold in the step bill. It should take in several checkpoints.
	BillOver time.Duration `json:"billOver"`
	// Faults says that someone is injecting them, so that failed requests and long waits are expected.
	Faults bool `json:"faults,omitempty"`

	StoreLatency time.Duration `json:"storeLatency"`
	LongTail     bool          `json:"longTail,omitempty"`
	S3Like       bool          `json:"s3Like,omitempty"`
	// S3Share is as in store.Faults. It holds from the end of the seeding.
	S3Share float64 `json:"s3Share,omitempty"`
	// Stores is how many processes a store that the benchmark starts has. Zero is one.
	Stores int `json:"stores,omitempty"`
	// Contended has the machines lose time, as rig.Cluster's Contend says.
	Contended bool `json:"contended,omitempty"`

	Watch time.Duration `json:"watch"`
	// Grouped counts the cells in a group that goes first.
	Grouped      int    `json:"grouped,omitempty"`
	StepWidth    string `json:"stepWidth"`
	ReplaceHosts bool   `json:"replaceHosts,omitempty"`
	// CopyBudget is the fleet file's rollout.bytesPerSecond, unless it is empty.
	CopyBudget string `json:"copyBudget,omitempty"`
}

// Workloads returns the named workloads, with their defaults.
func Workloads() []Workload {
	oneMachine := Workload{
		Steps: []string{"seed", "rollout", "wipe", "read-back"},
		Hosts: 6, Nodes: 6, Cells: 100_000, Victims: 100_000, Width: 1024,
		Sizes: traffic.Sizes{{Every: 200, Bytes: 300_000}, {Every: 1, Bytes: 3000}},
		Rate:  5000, Writes: 0.25, Subscribers: true, CellsPerSubscriber: traffic.OnePercent, Settle: 25 * time.Second, Warmup: 10 * time.Second,
		StoreLatency: 20 * time.Millisecond, BillOver: 2 * time.Minute,
	}
	like := func(name, about string, change func(*Workload)) Workload {
		w := oneMachine
		w.Name, w.About = name, about
		change(&w)
		return w
	}
	between := func(steps ...string) []string { return append(append([]string{"seed"}, steps...), "wipe", "read-back") }
	return []Workload{
		like("one-machine", "Roll a release over 100,000 small cells on 6 nodes", func(*Workload) {}),
		like("heavy", "Roll a release over 12 GB of large cells on 3 nodes", func(w *Workload) {
			w.Hosts, w.Nodes, w.Cells, w.Width, w.Rate = 3, 3, 7600, 64, 700
			w.Sizes = traffic.Sizes{{Every: 1250, Bytes: 100_000_000}, {Every: 1, Bytes: 1_500_000}}
		}),
		like("agents", "Roll out, add a column and roll back, on cells of 10 kB to 10 GB that fill ten times the nodes' disks", func(w *Workload) {
			w.Agents, w.Turnover, w.Cells, w.Sizes, w.Width, w.Rate, w.Subscribers = true, 2*time.Minute, 1_000_000, nil, 256, 1000, false
			w.Steps = between("rollout", "migration", "rollback")
		}),
		like("quillwell", "Roll a release over 3 million cells on 180 machines, with 300 previews open", func(w *Workload) {
			w.Hosts, w.Nodes, w.Cells, w.Rate, w.Previews, w.Awake = 180, 180, 3_000_000, 40_000, 300, 30
			w.Steps = []string{"seed", "rollout"}
		}),
		like("many-nodes", "Roll a release over 180 small nodes on this machine", func(w *Workload) {
			w.Hosts, w.Nodes, w.Cells, w.Rate, w.Limits = 10, 180, 30_000, 2000, "{memory: 64MiB, cores: 1}"
		}),
		like("failover", "Kill a node, pause one, lose a host and kill the leader, at full traffic", func(w *Workload) {
			w.Steps = between("kill-node", "pause-node", "lose-host", "kill-leader")
		}),
		like("slow-host", "Make one host slow, and time how soon it is named and emptied", func(w *Workload) {
			w.Steps = between("slow-host")
		}),
		like("relays", "Kill the relay, pause it and lose its host, at full traffic", func(w *Workload) {
			w.Steps = between("kill-relay", "pause-relay", "lose-relay-host")
		}),
		like("storm", "Roll a release over 48 nodes that stand for 180, and back, on contended machines and an S3-like store", func(w *Workload) {
			w.Hosts, w.Nodes, w.Stores, w.Contended, w.Steps = 8, 48, 4, true, between("rollout", "rollback", "slowdown-reads", "slowdown-writes")
			w.StoreLatency, w.S3Like, w.S3Share = 0, true, 0.27
		}),
		like("sick-store", "Slow the store to 2 s and to 5 s, throttle it and take it away, for 30 s each", func(w *Workload) {
			w.Cells, w.Rate, w.Steps = 20_000, 2000, between("slow-store", "slower-store", "throttle-store", "store-away")
		}),
		like("zone", "Lose 7 of 20 hosts in mid-rollout, and then every host with its disk", func(w *Workload) {
			w.Hosts, w.Zones, w.Nodes, w.Limits = 20, 3, 40, "{memory: 256MiB, cores: 1}"
			w.Steps = between("lose-zone", "lose-all-hosts")
		}),
		like("bad-release", "Deploy releases that fail, crash, fail on writes and damage data, and roll each back", func(w *Workload) {
			w.Steps = between("failing-release", "crashing-release", "failing-writes", "damaging-writes")
		}),
		like("restore", "Undo what a release wrote to 100,000 cells, and check each", func(w *Workload) {
			w.Cells, w.Steps = 10_000, between("restore")
		}),
		like("latency", "Time reads and writes, and count their store requests", func(w *Workload) {
			w.Steps, w.Hold = between("steady", "reads"), 10*time.Second
		}),
		like("cost", "Count the processor time of a request, with each node as lightly loaded as in quillwell", func(w *Workload) {
			w.Hosts, w.Nodes, w.Cells, w.Rate, w.HTTPS = 2, 18, 300_000, 4000, true
			w.Steps, w.Hold = []string{"seed", "steady"}, 65*time.Second
		}),
		like("idle-sockets", "Send light traffic through a gateway that has 11,000 quiet WebSockets", func(w *Workload) {
			w.Hosts, w.Nodes, w.Cells, w.CellsPerSubscriber, w.Rate, w.HTTPS = 2, 4, 11_000, 1, 500, true
			w.Steps, w.Settle, w.Hold = []string{"seed", "steady"}, 0, 45*time.Second
		}),
		like("one-node", "Load one node of one core with 100,000 cells", func(w *Workload) {
			w.Hosts, w.Nodes, w.Rate, w.Limits = 1, 1, 10_000, "{cores: 1}"
			w.Steps, w.Hold = between("steady"), 10*time.Second
		}),
		like("one-core", "Find the highest rate that a gateway and a node carry on one core together", func(w *Workload) {
			w.Hosts, w.Nodes, w.Rate, w.Limits = 1, 1, 4000, "{cores: 1}"
			w.Steps, w.Warmup, w.Hold = between("one-core"), 3*time.Second, 10*time.Second
		}),
		like("one-cell", "Send nothing but writes to one cell", func(w *Workload) {
			w.Hosts, w.Nodes, w.Cells, w.Rate, w.Writes, w.Settle = 1, 1, 1, 2000, 1, 0
			w.Steps, w.Hold = between("steady"), 10*time.Second
		}),
		like("one-socket", "Send messages and signals from one WebSocket", func(w *Workload) {
			w.Hosts, w.Nodes, w.Cells, w.Rate, w.Settle, w.StoreLatency = 1, 1, 1, 2000, 0, 30*time.Millisecond
			w.Steps, w.Hold = []string{"seed", "messages", "signals"}, 5*time.Second
		}),
		like("audience", "Broadcast ten times a second to 7,500 WebSockets on one cell", func(w *Workload) {
			w.Hosts, w.Nodes, w.Cells, w.Rate, w.Settle = 1, 1, 1, 75_000, 0
			w.Steps, w.Hold = []string{"seed", "broadcasts"}, 10*time.Second
		}),
		like("preview", "Create a preview, let it fall asleep and wake it", func(w *Workload) {
			w.Hosts, w.Nodes, w.Cells, w.Settle, w.Steps = 1, 1, 100, 0, []string{"seed", "preview"}
		}),
		like("previews", "Roll a release over a loaded fleet that has 300 previews", func(w *Workload) {
			w.Previews, w.Awake = 300, 30
		}),
		like("day", "Follow a day-shaped load with the autoscaler, and deploy at noon", func(w *Workload) {
			w.Nodes, w.MaxNodes, w.Cells, w.Rate, w.Hold = 1, 6, 5000, 8000, 3*time.Minute
			w.Width = 16 // Faster seeding would grow the fleet before dawn.
			w.Settle, w.Limits, w.Autoscale, w.Steps = 0, "{cores: 1}", "{cpu: 30%, shrinkAfter: 15s}", between("day")
		}),
	}
}

// Demo is small enough for two cores.
func Demo() Workload {
	w := Workloads()[0]
	w.Name, w.Hosts, w.Nodes, w.Cells, w.Width, w.Rate = "demo", 3, 3, 2000, 128, 300
	w.Settle, w.Warmup, w.Watch = 0, 2*time.Second, 2*time.Second
	return w
}
