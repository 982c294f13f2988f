package observe

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Node is a process that a host runs or ran, or that a lease names.
type Node struct {
	lease.Node
	// Host is empty if no host knows the node. Launching lasts until the host has answered the order to start it.
	// Unanswered says that the host fell silent instead, and may yet carry the order out.
	Host, Dir             string
	Launching, Unanswered bool
	// Born is when the process began, or when this leader first saw it.
	Born time.Duration
	// Starved is how long its host says that it waited for a core before its first report.
	Starved time.Duration
	// Ready is when this leader had its first report, and ReadyBefore when it last had that of another node of its release on its host.
	Ready, ReadyBefore time.Duration
	// For and Line are as in blame.Loss.
	For, Line string

	// Planned says that it was started for a step that could wait, and not for a repair.
	Planned bool

	// Report is the last good one, or nil if the node has never been ready. It was asked for at Asked.
	Report *control.Report
	Asked  time.Duration
	// SilentSince is when the first request was sent that has brought no good report.
	// Garbled says that the node answers all the same.
	SilentSince time.Duration
	Garbled     bool
	// UnreachedSince is since when some gateway has been unable to reach it, or zero.
	UnreachedSince time.Duration
	Log            LogWatch
	Probe          Probe
	PackProbe      PackProbe
	Outcomes
	// Refusals takes the requests that the node refused as its failures.
	Refusals Outcomes
	// WorkFailed is when it was last heard that a timer, mail or task had failed there.
	WorkFailed time.Duration
	// Usage spans about timing.Sample, and Loads timing.Load.
	Usage, Loads Pair
	Strain       Strain
	// Census is the last report that counted the cells of each range. It was asked for at censusAsked.
	Census      *control.Report
	censusAsked time.Duration

	// Ranges has, in order, all whose leases name the node, and Share is their part of
	// the key space. Owed has those among them that it does not serve.
	Ranges, Owed []keyspace.Range
	Share        float64
	// Involved counts the orders under way that may change Ranges. A report shows
	// what earlier ones did if its nonce is above Changed.
	Involved int
	Changed  uint64
	// Copies has its tries at copying what other nodes hold, by their names.
	Copies map[string]Copy
	Orders Attempts

	// Retiring is when the node was told to retire, Condemned when it was given up, and Exited when its host saw it end.
	Retiring, Condemned, Exited time.Duration
	// Finishing is when it was first heard to wait for its tasks. Each such report renews Retiring.
	Finishing time.Duration
	// TasksLost says that a holder has taken the node for dead since its last answer, and has given its tasks up.
	TasksLost bool
	Cause     blame.Cause
	// Killed, Witnessed and Remains are as its host said, except that a node which ran out of memory does not count as Killed.
	Killed, Witnessed bool
	Remains           launch.PackedRemains
	// Swept says that its log needs no deleting, and Damage why it could not be recovered.
	Swept  bool
	Damage string
	Stalls Stalls
	// GotOn is when it last reported progress in recovering another node.
	GotOn time.Duration

	// serves has the node's ranges, and whether it reports each. It first reported one at servingSince.
	serves       map[keyspace.Range]bool
	servingSince time.Duration
	// present is the nonce of the last roll call at which it confirmed its report.
	present uint64
	faults  faultCounts
	// testified is when it last gave evidence.
	testified time.Duration
	// ours says that this leader started the node, and listed that its host shows it.
	ours, listed bool
	// renumbered says that Release is later than the one that it started with.
	renumbered bool
	lookup     lookup
	// successor is the last node that was told to copy all of its ranges, and foretold the last that it has been told to expect.
	successor, foretold *Node
	// copiesFrom is the host of the node whose files it was last told to copy.
	copiesFrom string
	// giving says that it has been told to hand ranges over, and has yet to say how long that took.
	giving bool
	// recoveries counts those under way in which it takes ranges.
	recoveries int
	// hint goes with its next question.
	hint *lease.Node
	// explained says that the last order to change the node's ranges is known to have ended.
	explained bool
	// lostUnexplained is what isLostUnexplained said when the node was forgotten.
	lostUnexplained bool
	// unjudgedExit describes an exit that judgeExit has yet to count.
	unjudgedExit string
}

// Gone reports whether the node will never be given work again.
func (n *Node) Gone() bool { return n.Exited != 0 || n.Condemned != 0 }

// Fenced reports whether an order to recover the node has ended, however it went.
func (n *Node) Fenced() bool { return n.Orders[action.Recover].Again != 0 }

// Holds reports whether a lease names the node.
func (n *Node) Holds() bool { return len(n.Ranges) > 0 }

// reportsRanges reports whether the node has said that it serves a range. A lease may still name one that has handed over all it had.
func (n *Node) reportsRanges() bool {
	return slices.Contains(slices.Collect(maps.Values(n.serves)), true)
}

// EmptiedBy reports whether one of some transfers takes all the node's ranges.
func (n *Node) EmptiedBy(transfers []fleet.Transfer) bool {
	return slices.ContainsFunc(transfers, func(t fleet.Transfer) bool {
		return t.From == n.Name && (len(t.Ranges) == 0 || len(t.Ranges) == len(n.Ranges))
	})
}

// Serving reports whether the node holds ranges and is not gone.
func (n *Node) Serving() bool { return n.Holds() && !n.Gone() }

var nothing control.Report

// Said returns the node's last report, or an empty one if it has given none.
func (n *Node) Said() *control.Report { return cmp.Or(n.Report, &nothing) }

// Lagging reports whether the node last said that it cannot save.
func (n *Node) Lagging() bool { return n.Said().Storage.LogLag >= timing.Lag }

// LogNext is the first slot of its log that it had not saved at its last report.
func (n *Node) LogNext() uint64 { return n.Said().Storage.LogNext }

// Current reports whether the node's ranges are known to be as its report says.
func (n *Node) Current() bool {
	return n.Involved == 0 && (n.Report == nil || n.Report.Nonce > n.Changed)
}

// Moved reports whether ranges have been ordered to or from the node, so that a lease may name it though it holds none.
func (n *Node) Moved() bool { return n.Involved > 0 || n.Changed > 0 }

// Idle reports whether the node runs, holds nothing, and is not about to.
func (n *Node) Idle() bool { return !n.Gone() && !n.Holds() && n.Current() }

// givenUp is what is kept of a node that was forgotten while it may still have run: when it was given up, and when fenced.
type givenUp struct {
	at, fenced  time.Duration
	unexplained bool
}

// know returns the node of a name, which it adds if that is new. One that was given up stays so, since a fence cannot be taken back.
func (o *Fleet) know(id lease.Node) *Node {
	i, found := o.find(id.Name)
	if !found {
		n := &Node{Node: id, Born: o.Now, SilentSince: o.Now, Line: id.Name, Copies: map[string]Copy{}, serves: map[keyspace.Range]bool{}}
		if was, returns := o.givenUp[id.Name]; returns {
			n.Condemned, n.Orders[action.Recover].Again = was.at, was.fenced
			n.lostUnexplained = was.unexplained
			delete(o.givenUp, id.Name)
		}
		o.Nodes = slices.Insert(o.Nodes, i, n)
	}
	return o.Nodes[i]
}

// Forget drops a node. The leases of any ranges that it held are read again.
func (o *Fleet) Forget(n *Node) {
	if i, found := o.find(n.Name); found && o.Nodes[i] == n {
		for span := range n.serves {
			o.ledger.doubt(span, 0)
		}
		// One that has retired can serve nothing. If it was only out of reach, it gets the rest of its tasks' time.
		if n.Condemned != 0 && n.Exited == 0 && n.Finishing == 0 {
			o.givenUp[n.Name] = givenUp{n.Condemned, n.Orders[action.Recover].Again, n.isLostUnexplained()}
		}
		o.Nodes, o.news.Ended, n.Ranges = slices.Delete(o.Nodes, i, i+1), append(o.news.Ended, n), nil
	}
}

// Listed takes in all that one host says that it runs for the fleet.
func (o *Fleet) Listed(hostName string, processes []host.Process) {
	for _, p := range processes {
		n := o.know(p.Node)
		n.listed = true
		o.running(n, hostName, p)
	}
	for _, n := range slices.Clone(o.Nodes) {
		switch {
		case n.Host != hostName, !n.listed, slices.ContainsFunc(processes, func(p host.Process) bool { return p.Node.Name == n.Name }):
		case n.Exited != 0 && len(n.serves) == 0:
			o.Forget(n)
		default:
			// A host that has lost its disk, or been replaced, cannot say that the process has ended.
			n.Host, n.Dir, n.listed = "", "", false
		}
	}
}

func (o *Fleet) running(n *Node, hostName string, p host.Process) {
	if n.Launching {
		n.Launching, n.Unanswered, n.Born, n.SilentSince = false, false, o.Now, o.Now
	}
	n.Release, n.renumbered = max(n.Release, p.Node.Release), n.Release > p.Node.Release
	if n.Addr, n.Host, n.Dir = p.Node.Addr, hostName, p.Dir; !p.Exited || n.Exited != 0 {
		return
	}
	expected := n.Retiring != 0 || n.Condemned != 0 || !o.Awake()
	n.Exited, n.Killed, n.Swept = o.Now, p.Killed && !p.OutOfMemory, n.Swept || n.Retiring != 0 && !p.Killed
	n.Witnessed, n.Remains = p.Witnessed, p.Remains
	if n.Retiring == 0 || p.Killed {
		o.noteDeath(n)
	}
	o.news.Ended = append(o.news.Ended, n)
	if n.isLostUnexplained() && !p.Witnessed && !p.Killed && o.Awake() {
		o.lose(n, blame.Crashed, "exit", fmt.Sprintf("%s ended while its host had no supervisor (%.300s)", n.Name, p.Exit))
		return
	}
	// A node that was fenced, or has retired, has other last words or none.
	byApp := !p.Killed && p.LastWords != "" && !strings.HasPrefix(p.LastWords, launch.StopPrefix)
	unheard := !n.ours && n.Report == nil
	if expected || unheard && (!byApp || o.mayBeCounted(n.Release)) {
		return
	}
	what := fmt.Sprintf("%s no longer runs (%.300s)", n.Name, p.Exit)
	if unheard && !isRuntimeFailure(p.LastWords) {
		n.unjudgedExit = what
		o.judgeExit(n)
		return
	}
	cause := blame.Crashed
	// A node that cannot reach the store may well give up.
	switch outside := p.Killed || o.StoreSteady == 0 || o.storeFailed(n); {
	case unheard: // It has panicked while nobody led.
	case n.Report == nil && outside:
		cause = blame.Interrupted
	case n.Report == nil:
		cause = blame.Stillborn
	case outside:
		cause = blame.Killed
	case !n.ours && !byApp && o.Since(n.Born) < timing.Straggling: // By then, a node that the last leader fenced has ended or been given up.
		cause = blame.Quit
	}
	o.lose(n, cause, "exit", what+o.lastWords(n, p.LastWords))
}

// isLostUnexplained reports whether a working node was given up with nobody to blame, as it is when its host is silent too.
func (n *Node) isLostUnexplained() bool {
	return n.lostUnexplained || n.Condemned != 0 && n.Cause == blame.Blameless && n.Report != nil && n.Retiring == 0
}

// judgeExit takes an app's exit while nobody led for a crash, once a lease names the node. Otherwise it may only have failed to start.
func (o *Fleet) judgeExit(n *Node) {
	if n.unjudgedExit != "" && len(n.serves) > 0 {
		o.lose(n, blame.Crashed, "exit", n.unjudgedExit)
		n.unjudgedExit = ""
	}
}

// mayBeCounted reports whether an earlier leader may have dealt with a crash of a release that this one has only just heard of.
func (o *Fleet) mayBeCounted(release int) bool {
	rollout := &o.Record.Progress.Rollout
	return rollout.Release == release && rollout.Crashes+rollout.Pardons > 0
}

func (o *Fleet) lose(n *Node, cause blame.Cause, event, what string) {
	o.tell(n, event, what)
	if n.Cause = cause; cause == blame.Blameless {
		return
	}
	o.Losses = o.Losses.With(blame.Loss{
		Cause: cause, At: o.Now, Age: o.Since(n.Born), Release: n.Release, Host: n.Host, Line: n.Line, For: n.For, What: what,
	})
	if n.Report == nil {
		o.Trouble, o.TroubleAt = what, o.Now
	}
}

// LogWatch is what has been seen of a node's log, which tells a dead node from one that is out of reach.
type LogWatch struct {
	// Every slot below Next was seen to exist at Seen.
	Next uint64
	Seen time.Duration
	// The last sight was at Looked, and took the store Pace. Moved says that the log has grown since the first.
	Looked, Pace time.Duration
	Moved        bool
}

// Watched reports whether the node's log should be watched. That also lets the wait
// for its read lease begin before it is fenced.
func (o *Fleet) Watched(n *Node) bool {
	silent := o.Since(n.SilentSince)
	mayServe := n.Holds() || n.Involved > 0
	troubled := mayServe && (silent >= timing.SlowAnswer || n.Lagging())
	mayBeNamed := n.Moved() && timing.NoAnswer <= silent && silent < timing.Exit // A lease may lag its last move.
	return n.Exited == 0 && (troubled || mayBeNamed && !n.Fenced())
}

// Looked takes in one sight of the head of a node's log.
func (o *Fleet) Looked(n *Node, next uint64, asked time.Duration) {
	w := &n.Log
	if w.Looked == 0 || next > w.Next {
		w.Next, w.Seen, w.Moved = next, o.Now, w.Looked != 0
	}
	w.Looked, w.Pace = o.Now, o.Since(asked)
}
