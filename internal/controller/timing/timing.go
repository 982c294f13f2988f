// Package timing is the table of the controller's waits and limits, each with its reason.
package timing

import (
	"time"

	"sluice.dev/sluice/internal/base/backoff"
)

const ms = time.Millisecond

// When a node is given up. Package diagnose applies these.
const (
	// Dead is for a log that stands still, and for an empty node's silence. A live node appends at every Heartbeat.
	Dead      = 2500 * ms
	Heartbeat = time.Second
	// CutOff is for a node that is silent together with its host. Even if its log grows, clients cannot reach it either.
	CutOff = 1500 * ms
	// Wedged is for the same on a host that answers, where the node may only be busy.
	Wedged = 10 * time.Second
	// Straggling is the grace after most nodes were in trouble at once. They come back one by one.
	Straggling = 10 * time.Second
	// Excuse is the grace after the store has failed a key that a node waits for. The node may wait so long before it repeats a call.
	Excuse = 30 * time.Second
	// OutOfReach is how long a gateway may fail to reach a node before another host is tried.
	OutOfReach = 10 * time.Second
	// Exit is for a node that was told to retire.
	Exit = 10 * time.Second
	// Replacement is what a node needs to start, so one is started this long before another's time is up.
	Replacement = 1500 * ms
	// Relaunch is how long after an exit peers take over, if no replacement has even been started.
	Relaunch = 3 * Replacement
	// CopyTries, HandoffTries and RenumberTries allow for a lost message, and no more.
	CopyTries, HandoffTries, RenumberTries = 2, 3, 3
	// SuccessorTries is how many of a node's successors are given up before the fault is taken to be its own.
	SuccessorTries = 2
	// SweepTries keeps a log that cannot be deleted from keeping its node's files for ever.
	SweepTries = 8
)

// What counts as evidence.
const (
	// SlowAnswer is the longest that a healthy node takes over a report. Its log is watched from then on.
	SlowAnswer = 250 * ms
	// NoAnswer is when its health counts as unknown, and Suspect when people are told, or the rollout shows as paused.
	NoAnswer, Suspect = 500 * ms, time.Second
	// Lag is far more than a save takes.
	Lag = time.Second
	// LeaseLag is how far leases may fall behind their marks before steps wait. A giver that has failed to move them has been relieved by then.
	LeaseLag = 3 * time.Second
	// Evidence is the age at which a report says nothing about the present. It spans two of the slowest polls.
	Evidence = 2 * time.Second
	// HostSilent is a watch's HostWait, and time for its answer to travel.
	HostWait, HostSilent = 500 * ms, 1250 * ms
	// GatewaysLost is longer than a gateway takes to find a leader again.
	GatewaysLost = 5 * time.Second
	// GatewayMissing is when one silent gateway is named. One that has stopped is known to be off the list by then.
	GatewayMissing = 2 * Resync
	// Survey is how long a new leader waits for a node's first report before it plans without.
	Survey = time.Second
	// Transit is how long a range that has left one node gets to show in another's report, before its lease is read.
	Transit, Reread = 500 * ms, 2 * time.Second
	// Testimony is the least time between two reports with evidence from a node that has long had its cells. It is just under PollFast.
	Testimony = 200 * ms
	// Aftercare is how long a release is still judged after its last step. The old release is not there to
	// share the world's faults by then, so a longer time would blame more of those on the new one.
	Aftercare = time.Minute
	// A release that may leave its stop has rollout.checks asked Recheck apart, so that their answers stay fresh. They get CheckPatience to answer.
	Recheck, CheckPatience = time.Second, 10 * time.Second
	// SaveWatch is the most of a watch that a change of leader costs.
	SaveWatch = 10 * time.Second
	// Lately is how long a success speaks for a node's health, and a failed order shows in the status.
	Lately = 10 * time.Second
	// Failing is how many requests in a row must fail or hang before a node's health is in question.
	Failing = 5
	// FailingShare is the part of a fleet's recent requests that may fail while it counts as healthy. Writes are often only a few in a hundred.
	FailingShare = 0.01
	// Retried is longer than a timer or a letter that fails waits for its next try.
	Retried = 11 * time.Minute
	// Recovery is the least time for which requests must succeed before earlier failures are forgotten.
	Recovery = 500 * ms
)

// Blame.
const (
	// Memory is the longest gap in a run of losses, and how long a host is doubted after one.
	Memory = time.Minute
	// A node that dies Young is part of a loop. A kill is seldom the release's doing, so it must come sooner.
	Young, KilledYoung = 15 * time.Second, 3 * time.Second
	// A release cannot run after so many Crashes, or Misstarts, in a run, unless hosts explain those.
	Crashes, Misstarts = 2, 3
	// Reruns is how often a rehearsal begins again because its nodes were killed. More kills than that are no chance, as when a trial takes all memory.
	Reruns = 3
)

// What the planner waits for.
const (
	// HostAway is how long a step waits for the host that it prefers, which may only be restarting its supervisor.
	HostAway = 3 * time.Second
	// Crowding is the wait for each node above a host's share, while hosts come back from a power cut.
	Crowding, MostCrowding = 2 * time.Second, 20 * time.Second
	// Provision is how long unheld ranges wait for all of a fleet's nodes, once one is ready.
	Provision = 10 * time.Second
	// However short the watch, a canary with traffic gets Trial to prove itself, and Doubt to clear itself.
	Trial, Doubt = 3 * time.Second, 10 * time.Second
	// Growth is the least time between a canary's steps: a verdict takes about that long.
	Growth = time.Second
	// LongestRest is how many watches a release stands on one share of the cells, for evidence that is likely to come.
	LongestRest = 3
	// Once some holders sample their requests, the others wait SuccessorWait for successors that are still starting, and then share those that are up.
	SuccessorWait = 500 * ms
	// Holders that can replay their past wait NearSuccessorWait for those on their own host.
	NearSuccessorWait = time.Second
	// Once at most LastHolders have yet to end a rehearsal or comparison that may end early, they are asked without waiting for their next poll.
	LastHolders = 12
	// For SamplingEnd after a rehearsal's time is up, the holders that have yet to finish are asked without waiting for their next poll.
	SamplingEnd = 1500 * ms
	// Abandoned is how long a dry run outlasts its client's last question.
	Abandoned = 10 * time.Second
	// A rollback that needs a trial gives each part of it RollbackTrial, besides its node's start. One node's requests are sampled for RollbackSample.
	RollbackTrial, RollbackSample = 5 * time.Second, 500 * ms
	// SaveStatements is the least time between two saves of the SQL that a fleet's releases have run.
	SaveStatements = time.Second
	// A copy is worth making again after CopyOld, and is no head start any more after CopyStale.
	CopyOld, CopyStale = 15 * time.Second, time.Minute
	// Linger keeps a finished claim in the record, so that the next replaces it in one swap.
	Linger = time.Second
	// LeastLife is how long a node serves before it may ask to be replaced.
	LeastLife = 10 * time.Second
	// Calm is how long a fleet is left alone before it is rebalanced, since a move distorts its load.
	Calm = 20 * time.Second
	// Fenced lets a fenced node wake, find its seal and answer the requests that it holds, before it is killed.
	Fenced = time.Minute
	// Turn replaces a preview's idle time while a sibling waits to wake.
	Turn = 2 * time.Second
	// NearTimer is how soon a timer must be due to keep a preview up, however short its idle time. Only a process
	// that has listened for 5 s gives a task up.
	NearTimer = 5 * time.Second
	// WakeAhead lets a preview start in time for its timer. Nap bounds the effect of a step of the wall clock.
	WakeAhead, Nap = 500 * ms, time.Minute
	// The loop is woken by what it hears. BusyTick and CalmTick only bound how late a timer is noticed.
	BusyTick, CalmTick = 50 * ms, 250 * ms
)

// How much the planner does at once.
const (
	// Takeovers at once, or one of TakeoverParts of a larger fleet, keep its start from swamping the store. A lost zone takes one round.
	Takeovers, TakeoverParts = 24, 2
	// Guesses and GuessParts are the same for nodes that may still serve, since a fence cannot be taken back.
	Guesses, GuessParts = 3, 8
	// An order gets its patience once more for each OrderRanges that it moves. Only a fleet that has shrunk has so many on a node.
	OrderRanges = 2048
	// Peers bounds the nodes among which one node's ranges are divided.
	Peers = 8
	// Warming gets one of WarmingParts of its budget while several nodes are recovered: requests wait for those, and not for it.
	WarmingParts = 8
	// FirstPart is the least part of its limit that a canary begins with, so that it has several cells.
	FirstPart = 0.25
)

// The pace of I/O.
const (
	// Nodes are asked between PollFast and PollSlow apart, by PollPerNode, which bounds a large fleet's cost.
	PollFast, PollSlow, PollPerNode = 250 * ms, time.Second, 1500 * time.Microsecond
	// PollPerNodeOnRoll takes the place of PollPerNode between the steps of a rollout, for the nodes that answer its roll calls.
	PollPerNodeOnRoll = 5 * ms
	// Round is how long plans give way to the reports that follow a step. The slowest of more nodes is slower, so a large fleet gets RoundPerNode.
	Round, RoundPerNode = 20 * ms, 40 * time.Microsecond
	// PollHurried is the pause between reports that a step waits for.
	PollHurried = 15 * ms
	// A suspect's log is looked at likewise, by the number of suspects.
	LookFast, LookSlow, LookPerNode = 200 * ms, 600 * ms, 5 * ms
	// LookPerNodeInCrowd takes the place of LookPerNode for nodes that answer, while most logs are late.
	LookPerNodeInCrowd = 20 * ms
	// A key that a node waits for is asked for ProbeCalls times, or as often as fits in Probe. A failing store still answers some calls.
	ProbeCalls, Probe = 8, 400 * ms
	// Takers together have RequestsPerNode under way at the store for each node of the fleet, and at least LeastRequests.
	// An append waits behind them all, so this bounds what a lost zone costs healthy cells.
	RequestsPerNode, LeastRequests = 8, 384
	// Settle keeps an order from being repeated before a host's state can show its effect.
	Settle = 250 * ms
	// Start includes fetching the program.
	Start = time.Minute
	// Sample is the autoscaler's pace. Load is the least span over which ranges' loads mean anything.
	Sample, Load = time.Second, 10 * time.Second
	// Roster is the pace at which hosts are listed, and so how soon one that joins is used. The process list waits as long for the store.
	Roster = time.Second
	// Resync is how often records are compared with the store. Only a deposed leader's last write can make them differ.
	Resync = 10 * time.Second
	// Forsaken is how long a leader that has lost every host holds on, and then stands back.
	Forsaken = 10 * time.Second
	// The controller's own events are saved in batches, so a leader's death loses those of its last SaveEvents. Earlier leaders' are waited for as long.
	SaveEvents, LoadEvents = 2 * time.Second, 2 * time.Second
)

// Warm copies.
const (
	// CopiesRound is the pace at which hosts are told what to keep. Holders tell of changes only every Load.
	CopiesRound = 5 * time.Second
	// Hosts together fetch copies at one of CopiesParts of the fleet's byte budget, and not until CopiesRest after several nodes have taken in cells from the store.
	CopiesParts, CopiesRest = 8, 10 * time.Second
	// CopiesAway is how long a host may be silent before its copies are made elsewhere. A restart takes less.
	CopiesAway = time.Minute
)

// Restores and purges.
const (
	// PlanPerRange bounds the share of a core that planning a restore takes, since each plan looks at all ranges.
	PlanPerRange = 2 * time.Microsecond
	// SaveCursor is the pace at which a restore's progress is saved.
	SaveCursor = time.Second
	// A new leader reads the record of restores again after LateSwap. It looks for those to forget every ExpireRestores.
	LateSwap, ExpireRestores = Resync, time.Minute
	// A purge's looks at the store are PurgeRound apart. So are its questions after a name that lingers, with PerPurge more for each purge.
	PurgeRound, PerPurge = 500 * ms, ms
	// A lane whose record stands still for DeadLane has lost its relay, which would have amended it.
	DeadLane = 15 * time.Second
	// LateWrite is how long a purge gives a write that was cut off to land after all, before it deletes what has.
	LateWrite = 10 * time.Second
)

// The waits that double.
var (
	// Restart follows nodes that fail to start or die young, from the second on.
	Restart = backoff.Policy{First: 250 * ms, Most: 10 * time.Second}
	// Shun leaves alone a host that has failed to start a node.
	Shun = backoff.Policy{First: 500 * ms, Most: 5 * time.Second}
	// Taker is for an empty node that cannot save. A recovery's own swaps delay its log on an
	// overloaded store, so each one that fails earns the next more time.
	Taker = backoff.Policy{First: Dead, Most: 40 * time.Second}
	// Recovering is how long a recovery may keep failing on one host before another is tried. It grows, since the store may be at fault.
	Recovering = backoff.Policy{First: 10 * time.Second, Most: 5 * time.Minute}
	// Retry follows an order that failed, Repoll a report, and Rewatch a host's watch.
	Retry   = backoff.Policy{First: 250 * ms, Most: 2 * time.Second}
	Repoll  = backoff.Policy{First: PollHurried, Most: PollSlow}
	Rewatch = backoff.Policy{First: 100 * ms, Most: time.Second}
	// Order, Copy and Look are the patience for an answer. It grows, since the work or the store may only be slow.
	Order = backoff.Policy{First: 5 * time.Second, Most: 20 * time.Minute}
	Copy  = backoff.Policy{First: 30 * time.Second, Most: 2 * time.Hour}
	Look  = backoff.Policy{First: time.Second, Most: 4 * time.Second}
	// Restore is the same for restoring a range, which the byte budget may keep waiting. An order to a node that is lost ends at once.
	Restore = backoff.Policy{First: 10 * time.Minute, Most: 24 * time.Hour}
)
