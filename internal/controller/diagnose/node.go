package diagnose

import (
	"cmp"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
)

// State says how far a node can be relied on.
//
//	Unwell ⇄ Well → Retiring
//	  ⇅                ↓
//	Suspect → Lost ←───┘
//
// A node begins Unwell, since it has yet to report. It turns Suspect and then Lost as a symptom
// lasts, and goes back if the symptom ends before the planner has given it up. Lost is only a
// diagnosis: plan/repair gives up a holder once it has a taker, and any other node at once. One that never started is only removed.
type State int

// The states of a node.
const (
	Well     State = iota // It answers and saves, and can be given ranges.
	Retiring              // It was told to exit.
	Unwell                // It does not answer or does not save. Nothing is done yet.
	Suspect               // Its time is nearly up. A holder gets a replacement started, which disturbs nobody.
	Lost                  // Its time is up, or it is gone.
)

// Node is a node with its diagnosis.
type Node struct {
	*observe.Node
	On *Host
	// Answers says that its reports are good and prompt.
	Answers bool
	// CannotSave says that its log is further behind than the store's latency explains.
	CannotSave bool
	State      State
	Symptom    Symptom
	// Evicted says that it is to hand its cells to a node of its own release, on a host that is not slow.
	Evicted bool
	// Vacating says the same of one that leaves as it would in a drain, except that it waits for a rollout which is on its way.
	Vacating bool
	// ShutOut says that it is to leave a host that some gateway cannot reach, as it would in a drain: after a copy, in its turn, and with the rollout if there is one.
	ShutOut bool
	Grouping
	// namedForTasks says that it has never reported to this leader, and that a holder's cells have lately had tasks on it.
	namedForTasks bool
}

// Symptom is the case against a node, which is lost once that has Lasted for its Limit.
type Symptom struct {
	Why           string
	Cause         blame.Cause
	Lasted, Limit time.Duration
	// Proof is how long a replacement must have worked, to show that the node could have too.
	Proof time.Duration
}

func (d *Fleet) state(n *Node) (State, Symptom) {
	var s Symptom
	switch {
	case n.Exited != 0:
		s.Why = "it exited"
	case n.Condemned != 0:
		s.Why = "it was given up for lost"
	case n.Holds():
		s = d.holderSymptom(n)
	case !n.Launching:
		s = d.emptySymptom(n)
	case n.On.State == Silent && !n.On.Allowance.Short:
		s.Why = "its host fell silent while starting it"
	}
	switch {
	case s.Why != "" && s.Lasted >= s.Limit:
		return Lost, s
	case s.Lasted >= max(s.Limit-timing.Replacement, timing.Suspect):
		return Suspect, s
	case n.Retiring != 0:
		return Retiring, s
	case !n.Answers || n.CannotSave:
		return Unwell, s
	}
	return Well, s
}

// fair is the part of a wait in which the store is known to have worked. Only that counts against a node.
func (d *Fleet) fair(wait time.Duration) time.Duration { return min(wait, d.StoreSteady) }

// shared reports whether most holders are in trouble, or just were.
func (d *Fleet) shared() bool { return d.Widespread != 0 && d.Since(d.Widespread) < timing.Straggling }

// holderSymptom goes by the node's log, which a node that can serve keeps growing.
func (d *Fleet) holderSymptom(n *Node) Symptom {
	log := n.Log
	if n.Answers && !n.CannotSave {
		return d.readingSymptom(n)
	} else if log.Looked == 0 {
		return Symptom{}
	}
	still, silent := d.fair(log.Looked-log.Seen), d.fair(d.Since(n.SilentSince))
	// A slow store delays a heartbeat, and both of the sights that would show it.
	beat := timing.Heartbeat + max(3*log.Pace, d.Trips(timing.LagTrips))
	dead, grows := max(timing.Dead, beat), log.Moved && still < max(timing.CutOff, beat)
	if d.LeaderInDoubt { // Silence is then no reason to start a replacement ahead of time.
		dead += timing.Replacement
	}
	shared, hostSilent := d.shared(), n.On.State == Silent && n.Host != ""

	cause := blame.Blameless
	if n.CannotSave {
		cause = blame.Storeless
	} else if n.On.State != Silent && n.Report != nil {
		cause = blame.Hung
	}
	const storeless, outOfReach = "it cannot reach the store", "it reaches the store but cannot be reached"
	switch {
	// It answers, and says that it cannot save.
	// Safeguard: no holder is blamed for a key that the leader cannot get either.
	case n.Answers && d.Excused(n.Node):
		return Symptom{}
	case n.Answers && shared: // It tries the store only once in a heartbeat, so the last one of its replacement's proves nothing.
		return Symptom{storeless, cause, still, timing.Straggling, timing.Straggling + timing.Heartbeat}
	case n.Answers:
		return Symptom{storeless, cause, still, dead, 0}

	// It is silent, and its log stands still.
	case !grows && hostSilent && !shared: // It would be given up as soon if its log grew.
		return Symptom{"it and its host are silent", cause, silent, timing.CutOff, 0}
	case !grows:
		return Symptom{"it is silent and its log stands still", cause, min(still, silent), dead, 0}

	// It is silent, and saves.
	case shared, n.Garbled: // Clients may well reach it.
		return Symptom{}
	case hostSilent:
		return Symptom{outOfReach, cause, silent, timing.CutOff, 0}
	}
	return Symptom{outOfReach, cause, silent, timing.Wedged, 0}
}

// emptySymptom is for a node that holds nothing, and so costs little to give up.
func (d *Fleet) emptySymptom(n *Node) Symptom {
	const silent = "it is silent, and holds nothing"
	switch {
	case n.Retiring != 0:
		return Symptom{"it hangs while stopping", blame.Blameless, d.Since(n.Retiring), d.graceLeft(n) + timing.Exit + d.Trips(timing.OrderTrips), 0}
	// Safeguard: no successor is thrown away for its silence on a busy host.
	case d.waitsForCore(n):
		return Symptom{silent, blame.Blameless, d.fair(n.silentFor(d)), timing.BusySilence, 0}
	// Its supervisor waits for a core too, and another start would make that worse.
	// Safeguard: no start is thrown away for the silence of a host that is short of cores.
	case n.On.Allowance.Short && (n.Report == nil && n.On.State == Silent || n.Report != nil && !n.Answers):
		return Symptom{silent, blame.Blameless, d.fair(n.silentFor(d)), timing.StarvedSilence, 0}
	case n.Report == nil && n.On.State == Silent:
		return Symptom{silent, blame.Blameless, d.Since(n.Born), timing.Dead, 0}
	// Safeguard: no new node is blamed for a key that the leader cannot get either.
	case (n.Report == nil || n.Answers) && d.Excused(n.Node):
		return Symptom{}
	case n.Report == nil:
		cause := blame.Unready
		if d.StoreInDoubt {
			cause = blame.Storeless
		}
		return Symptom{"it did not become ready", cause, d.fair(d.StartTime(n.Node, n.On.Allowance)), d.Record.Spec.Rollout.Thresholds.ReadyTimeout + d.Trips(timing.OrderTrips), 0}
	case !n.Answers:
		return Symptom{silent, blame.Blameless, d.fair(d.Since(n.SilentSince)), timing.Dead, 0}
	case n.CannotSave:
		tries := 1
		if source := d.Node(n.For); source != nil {
			tries += source.Orders[action.Recover].Failures
		}
		limit := timing.Taker.After(tries) + d.Trips(2*timing.LagTrips)
		if d.shared() {
			limit = max(limit, timing.Straggling)
		}
		if d.StoreInDoubt {
			limit = max(limit, timing.Taker.Most)
		}
		return Symptom{"it cannot reach the store, and holds nothing", blame.Storeless, d.fair(n.Report.Storage.LogLag), limit, 0}
	case !n.Current():
		return Symptom{}
	case d.longUnreached(n) && !n.Moved():
		return Symptom{Why: d.Gateways.Complainer(n.Node) + " cannot reach it", Cause: blame.Unreachable}
	}
	for _, giver := range d.givers[n.Name] {
		if from := d.Node(giver); from != nil && from.cannotHand() {
			return Symptom{Why: giver + " cannot hand its cells to it", Cause: blame.Isolated}
		}
	}
	for _, c := range n.Copies {
		if c.Failures >= timing.CopyTries {
			return Symptom{Why: "it cannot copy from other nodes", Cause: blame.Isolated}
		}
	}
	return Symptom{}
}

// waitsForCore reports whether a silent successor is more likely late than lost, and nobody's requests wait for it. Another would have to do all its work again.
func (d *Fleet) waitsForCore(n *Node) bool {
	isSilent := n.Report == nil && n.On.State == Silent || n.Report != nil && !n.Answers
	if !isSilent || !n.Planned || n.Moved() || n.On.Busy < timing.Overloaded {
		return false
	}
	source := d.Node(n.For)
	if source == nil || !source.Holds() {
		return true
	}
	state, _ := d.state(source)
	return state != Lost
}

// silentFor is how long the node has not answered, or its host if it never has.
func (n *Node) silentFor(d *Fleet) time.Duration {
	if n.Report == nil {
		return n.On.Away
	}
	return d.Since(n.SilentSince)
}

// SilentWithTasks reports whether a node had tasks when it last answered, or may have if it never did, and its host has not seen it end.
func (n *Node) SilentWithTasks() bool {
	return !n.Answers && (n.Said().Traffic.OldestTask > 0 || n.namedForTasks) && n.On.State != Silent
}

// AwaitsTasks reports whether a node that was told to retire stays for its tasks, or may.
func (n *Node) AwaitsTasks() bool { return n.Finishing != 0 || n.Retiring != 0 && n.SilentWithTasks() }

// graceLeft is how long past Retiring a node's tasks may run. Silence does not shorten that, until their cells say that they do not hear them either.
// Nothing waits for a node on a silent host, which nobody can kill either.
func (d *Fleet) graceLeft(n *Node) time.Duration {
	// Safeguard: no grace for tasks that their cells have given up.
	if !n.AwaitsTasks() || n.TasksLost || d.Confined || n.On.State == Silent {
		return 0
	}
	release, _ := d.Record.Release(n.Release)
	return max(cmp.Or(n.Finishing, n.Retiring)+release.Config.Limits.Grace-n.Retiring, 0)
}

func (n *Node) cannotHand() bool {
	return n.Orders[action.Handoff].Failures >= timing.HandoffTries && n.AtRest() && n.Serving()
}

// AtRest reports whether no move of the node's ranges may be going on. One that is finishing its tasks reports nothing else.
func (n *Node) AtRest() bool {
	still := n.Report != nil && n.Report.Storage.Moving == 0 && n.Report.Storage.Abandoned == 0
	return n.Current() && still || n.Finishing != 0
}
