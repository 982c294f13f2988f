// Package observe keeps what a leader knows about one fleet. It takes in what the runner
// hears and does, and neither does I/O nor judges. Every instant is on the clock of
// Fleet.Now, and zero stands for never.
package observe

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/copies"
	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Policy is all that sets a preview apart. The zero Policy is an ordinary fleet's.
type Policy struct {
	// Confined code is not trusted. It needs a host that can confine it, and reaches no other node or its files.
	Confined bool
	// Sleeps says that the fleet has a process only while it is used, and takes turns with its siblings.
	Sleeps bool
	// Lifetime, unless zero, is the uptime at which a node is succeeded, because its credentials will lapse.
	Lifetime time.Duration
}

// Moment is the leader's own state. The runner sets it before it passes on anything else.
type Moment struct {
	Now   time.Duration
	Wall  time.Time
	Epoch uint64
	// Jumps are those that have led to Wall.
	Jumps *clock.Jumps
	// StoreSteady is how long the store has been answering without a break.
	StoreSteady time.Duration
	// Store is what the leader's own calls show of the store.
	Store bucket.Health
}

// Trips is timing.Trips for the store as the leader finds it.
func (m *Moment) Trips(trips int) time.Duration { return timing.Trips(trips, m.Store.Latency) }

// Since returns the time that has passed from an instant, or zero if that never came.
func (m *Moment) Since(instant time.Duration) time.Duration {
	if instant == 0 {
		return 0
	}
	return m.Now - instant
}

// Fleet is all that is known.
type Fleet struct {
	Moment
	Policy
	Record fleet.Fleet
	// Saving is the progress that is on its way to the store, if any is. It may be there already.
	Saving *fleet.Progress
	// Deployed is when the newest release appeared, and Woke when the fleet last stopped sleeping.
	Deployed, Woke time.Duration
	// Surveyed says that every host and node has had its chance to answer this leader.
	Surveyed bool
	// LeaderInDoubt says that most hosts answer this leader so late that a node's silence proves little.
	LeaderInDoubt bool
	// Restoring says that a restore of the fleet, not of a single cell, is under way.
	Restoring bool
	// Hosts and Nodes are in order of name.
	Hosts []Host
	Nodes []*Node
	Coverage
	// Named has the cells of all groups, in the groups' order.
	Named []Named
	// Copies says which hosts have warm copies of ranges. A node's own files are on its Host.
	Copies   copies.Index
	Gateways Gateways
	Turn     Turn
	DryRun   DryRun
	Sealing  Sealing

	// Moving counts the orders under way that move or split ranges. The last of them
	// ended at Settled, and only a report or a roll call with a nonce above Barrier was asked for since.
	Moving  int
	Settled time.Duration
	Barrier uint64
	Step    Step
	// Disturbed is Settled without the steps that only rebalance.
	Disturbed time.Duration
	// Orders covers the actions that concern no node. Trouble is the last failure of any action.
	Orders    Attempts
	Trouble   string
	TroubleAt time.Duration

	// Tallies has each release's requests, and Ready when one of its nodes last gave a first report.
	Tallies map[int]judge.Tally
	Ready   map[int]time.Duration
	// Lagged has when a node that serves each release's cells last said that it was far behind with saving.
	// Flooded is the same, if the cause was that too much was written to it.
	Lagged, Flooded map[int]time.Duration
	Losses          blame.Record
	// These concern the newest release. Rehearsed keeps each holder's last findings, since its reports stop giving them.
	Trial     *judge.Trial
	Checks    Checks
	Rehearsed map[string]*control.Rehearsal
	// EarlierCrashes counts those that earlier leaders held against it.
	EarlierCrashes int
	// Incumbent compares the last release that has reached every cell with the record's baseline, while there is one. It is often Trial itself.
	Incumbent *judge.Trial
	// Mask hides the fleet's secrets in what nodes say. The runner keeps it up to date.
	Mask func(string) string

	// Hearings is what the record is to keep of the two trials, as of hearingsNoted.
	Hearings      []fleet.Hearing
	hearingsNoted time.Duration
	minute        minute
	// trialJudged is how much of its minute Trial has had under earlier leaders.
	trialJudged time.Duration

	// datedPacks says when nodes of protocol 6 first reported each damaged pack.
	datedPacks map[string]time.Time
	deaths     []death
	ledger     *ledger
	ahead      ahead
	nonce      uint64
	givenUp    map[string]givenUp
	readyOn    map[int]map[string]time.Duration
	// workFailed has when a timer, mail or task last failed under each release, for as long as that may be waiting.
	workFailed map[int]time.Duration
	// unseenFailuresUntil is for how long work may be waiting that failed before this leader took the fleet over.
	unseenFailuresUntil time.Duration
	// unheard has the nodes whose answers the next step waits for.
	unheard map[*Node]bool
	// gathering is when they were first asked, if that was since the last Survey.
	gathering time.Duration
	// planned is the time of that Survey, and allHeard says that the last of them has answered since.
	planned  time.Duration
	allHeard bool
	news     News
}

// News is what the runner has to pass on.
type News struct {
	// Ask has the nodes whose reports are wanted at once, and Ended those that need no more asking.
	Ask, Ended []*Node
	// Call has those for which a roll call will do.
	Call   []*Node
	Routes []lease.Route
	Events []fleet.Event
}

// New returns what is known of a fleet from its record alone.
func New(f fleet.Fleet, policy Policy, now time.Duration) *Fleet {
	o := &Fleet{
		Policy: policy, Record: f, Settled: now, Disturbed: now, Tallies: map[int]judge.Tally{}, Ready: map[int]time.Duration{}, Lagged: map[int]time.Duration{},
		Flooded:   map[int]time.Duration{},
		Rehearsed: map[string]*control.Rehearsal{}, ledger: newLedger(f.Depth), unheard: map[*Node]bool{}, givenUp: map[string]givenUp{}, Mask: strings.Clone,
		readyOn: map[int]map[string]time.Duration{},
	}
	if len(f.Releases) > 0 {
		o.unseenFailuresUntil = now + timing.Retried
	}
	return o
}

// News returns what has come up since it was last called.
func (o *Fleet) News() (news News) {
	news, o.news = o.news, News{}
	for _, n := range news.Ended {
		for _, t := range []*judge.Trial{o.Trial, o.Incumbent} {
			if t != nil {
				t.Forget(n.Name)
			}
		}
	}
	return news
}

func (o *Fleet) tell(n *Node, kind, message string) {
	event := fleet.Event{Kind: kind, Node: n.Name, Host: n.Host, Message: message}
	if !n.OnDryRun() {
		event.Release = n.Release
	}
	o.news.Events = append(o.news.Events, event)
}

func (o *Fleet) find(name string) (int, bool) {
	return slices.BinarySearchFunc(o.Nodes, name, func(n *Node, name string) int { return cmp.Compare(n.Name, name) })
}

// Node returns the named node, or nil.
func (o *Fleet) Node(name string) *Node {
	if i, found := o.find(name); found {
		return o.Nodes[i]
	}
	return nil
}

// Awake reports whether the fleet should have processes.
func (o *Fleet) Awake() bool { return !o.Record.Deleted && !o.Record.Progress.Asleep }

// Recorded takes in a revision of the fleet's record.
func (o *Fleet) Recorded(after fleet.Fleet) {
	after.Progress = o.ahead.over(after.Progress)
	before, was, is := o.Record, o.Record.Progress, after.Progress
	o.Record, o.news.Events = after, append(o.news.Events, Narrate(before, after)...)
	o.followTrial()
	if after.Newest().Number != before.Newest().Number {
		o.Deployed = o.Now
		maps.DeleteFunc(o.Tallies, func(release int, _ judge.Tally) bool { return release < after.Releases[0].Number })
		maps.DeleteFunc(o.Ready, func(release int, _ time.Duration) bool { return release < after.Releases[0].Number })
		maps.DeleteFunc(o.readyOn, func(release int, _ map[string]time.Duration) bool { return release < after.Releases[0].Number })
		maps.DeleteFunc(o.Lagged, func(release int, _ time.Duration) bool { return release < after.Releases[0].Number })
		maps.DeleteFunc(o.Flooded, func(release int, _ time.Duration) bool { return release < after.Releases[0].Number })
		for release, t := range o.Tallies {
			o.Tallies[release] = judge.Tally{All: t.All}
		}
	}
	if release := is.Rollout.Release; release == was.Rollout.Release && is.Rollout.Pardons != was.Rollout.Pardons {
		o.Losses = o.Losses.Pardon(release)
		delete(o.Tallies, release)
	}
	if is.Claim != nil && !reflect.DeepEqual(is.Claim, was.Claim) {
		for _, t := range is.Claim.Transfers {
			if from := o.Node(t.From); from != nil {
				from.Orders[action.Handoff].Failures = 0
			}
		}
	}
	if is.Asleep && !was.Asleep {
		o.ledger.doubtUnserved(slices.Collect(maps.Keys(o.ledger.leaves)), 0) // The leases are read at the next waking.
	} else if was.Asleep && !is.Asleep {
		o.Woke = o.Now
	}
	o.Turn.Wanted = o.Turn.Wanted && is.Asleep
}

// Survey takes in the hosts, and whether all have had their chance to answer. It ends a round of observing.
func (o *Fleet) Survey(hosts []Host, allTried bool) {
	o.Hosts, o.Coverage, o.gathering = hosts, o.ledger.describe(), 0
	o.planned, o.allHeard = o.Now, false
	if !o.Surveyed {
		o.minute.began = o.Wall
	}
	o.noteHearings()
	o.noteStarved()
	o.locateNamed()
	o.Surveyed = o.Surveyed || allTried && !slices.ContainsFunc(o.Nodes, func(n *Node) bool {
		return !n.Gone() && n.Report == nil && o.Since(n.Born) < timing.Survey
	})
}

// Host is a machine. What it has free is less the starts that are under way there, for any fleet.
type Host struct {
	Name, Addr, Zone string
	Drained          bool
	Slow             slowhost.Verdict
	// Late says that its answer is overdue, though it may not count as silent yet.
	Late bool
	// Silent is how long it has not answered, or zero if it does. Arrived is when it last began to.
	Silent, Arrived time.Duration
	// Nodes counts every fleet's nodes, and Trusted those that are not confined.
	Nodes, Trusted, MaxNodes          int
	MemoryBytes, MemoryFree, DiskFree int64
	CannotConfine                     string
	Cores                             int
	// Busy is the share of its processor time that has lately been in use, or zero if that is not known.
	Busy      float64
	Allowance Allowance
	// Starved is as in host.State.
	Starved map[string]time.Duration
}

// NodeMemory is what an empty node is taken to need.
const NodeMemory = 64 << 20

// Debit counts a node that is starting. Its process is counted already if the host lists it.
func (h *Host) Debit(confined, listed bool) {
	h.MemoryFree -= NodeMemory
	if listed {
		return
	}
	h.Nodes++
	if !confined {
		h.Trusted++
	}
}
