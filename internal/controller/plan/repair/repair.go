package repair

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/plan/rollout"
	"sluice.dev/sluice/internal/controller/timing"
)

// Input is what repairs depend on, besides the fleet's diagnosis.
type Input struct {
	Rollout *rollout.State
	// Size is the number of nodes that the fleet is meant to have.
	Size int
	// StepPending says that some of the claimed step remains.
	StepPending bool
	// Rehearsed says that the newest release must be rehearsed before it is given cells.
	Rehearsed bool
}

// Memo is what is kept from one plan to the next. Losing it only makes a wait start over.
type Memo struct {
	// TakerReady is since when a node has been ready to take unheld ranges, or zero.
	TakerReady time.Duration
}

// Repairs is what a fleet needs now.
type Repairs struct {
	// Moves give ranges to nodes. Preparations renumber peers, or make room, for a later move.
	Moves, Preparations []action.Action
	// Stillborn says that a fleet which sleeps has woken in vain, since its release is bad and does not start.
	Stillborn bool
	Memo      Memo
}

// planner has what every part of Plan reads, and none changes.
type planner struct {
	*diagnose.Fleet
	Input
}

// Plan returns a fleet's repairs, and takes the nodes that they need from the pool. Last is the Memo of the Repairs before.
func Plan(f *diagnose.Fleet, pool *place.Pool, in Input, last Memo) Repairs {
	p := planner{f, in}
	retirements := p.retry(pool)
	replacements := pool.Fill(p.replacements())
	p.startControl(pool)
	p.doubtOld(pool)
	// Safeguard: recovering an heir beside its giver.
	heirs := p.recoverHeirs(pool)
	r := p.provide(pool, last)
	r.Moves = slices.Concat(p.reacquisitions(), p.recoveries(replacements), heirs, r.Moves)
	r.Preparations = append(p.renumberings(replacements), retirements...)
	return r
}

// replacements asks for a node in place of each suspect holder. It keeps the ranges on their
// release, unless that is failing and the allowance lets its cure have them.
func (p planner) replacements() (needs []place.Need) {
	allowance := p.Rollout.Allowance
	// While the store is in doubt, a few replacements find out whether new nodes fare any better.
	scouts := p.mostGuesses() - p.Holders.Count(func(n *node) bool { return n.Gone() && n.Storeless() })
	for _, n := range p.Holders {
		// Safeguard: waiting for a dead node's number.
		if n.State < diagnose.Suspect || p.recovering(n) || p.NumberInDoubt(n.Node) {
			continue
		}
		// Safeguard: few replacements while the store is in doubt.
		if p.StoreInDoubt && n.Storeless() && !n.Gone() {
			if scouts--; scouts < 0 {
				continue
			}
		}
		r := place.Need{Release: n.Release, Source: n, Prefer: n.Host, Urgent: true, Awaited: true, Why: fmt.Sprintf("to replace %s: %s", n.Name, n.Symptom.Why)}
		line := p.Charges.Lines[n.Line]
		switch _, known := p.Record.Release(n.Release); {
		case !known: // Its record is damaged. Every holder has reached the last completed release.
			r.Release = cmp.Or(p.Record.Progress.LastCompleted(), p.Newest.Number)
		case p.rescues(n), p.cures(n) && allowance.RepairMayMove(n.Release):
			r.Release, r.StartedSince, allowance = p.Newest.Number, p.witnessesFrom(n.Release), allowance.After(n.Share)
		case n.Exited != 0:
			r.NotBefore = n.Exited + timing.Restart.After(line.Strikes-1)
		}
		r.Release = max(r.Release, p.Rollout.LatestNumber(n))
		// The same host has the node's files, but may be what is wrong.
		if ailsThere := n.Exited == 0 && (n.CannotSave || n.CannotRead() || place.Overcrowded(p.Fleet, n.On)); ailsThere || line.Move {
			r.Prefer, r.Avoid = "", n.Host
		}
		// A rescue waits for this, so it does not wait itself.
		if untried := p.HostToTry(n); untried != "" && untried != n.Host {
			r.Prefer, r.Avoid, r.NotBefore = untried, n.Host, 0
		}
		needs = append(needs, r)
	}
	return needs
}

// curable reports whether a repair may give a release's cells to the newest. That rehearses nothing, so unless
// the newest has served them before, it is only for cells that their own release is failing to keep a node up for.
func (p planner) curable(release int, failing bool) bool {
	return p.Failing(release) && (p.Newest.SkipsStops() || failing)
}

// cures is curable for a lost node's cells.
func (p planner) cures(n *node) bool {
	return p.mayAdvance(n) && p.curable(n.Release, p.CannotKeep(n) && !p.leftToPeers(n))
}

// mayAdvance reports whether some of a node's ranges may go to the newest release. Those of a held group stay with the node, even if it is lost.
func (p planner) mayAdvance(n *node) bool {
	return !p.StaysBehind(n) && len(p.MayAdvance(n.Ranges)) > 0
}

// leftToPeers reports whether a lost node's release no longer starts, but has running nodes that can take its cells.
func (p planner) leftToPeers(n *node) bool {
	return p.CannotStart(n.Release) && len(p.peersFor(n, n.Release)) > 0
}

// rescues reports whether a lost node's cells go to the newest release whatever stop that stands at. They do if they are stranded:
// their own release has lost one node after another for them, or it no longer starts and its running nodes cannot take them.
// A release that only crashes now and then still serves its cells, so the stops protect those.
func (p planner) rescues(n *node) bool {
	// Safeguard: running nodes before a rescue.
	noTaker := p.CannotStart(n.Release) && len(p.peersFor(n, n.Release)) == 0
	// Safeguard: rescuing only stranded cells.
	stranded := p.KeepsDying(n) || noTaker
	return stranded && p.mayAdvance(n) && p.Failing(n.Release) && p.Rollout.Allowance.MayRescue()
}

// mayDraw reports whether a repair may draw on the allowance. While a stop lies ahead, that is right only if no other move may be going on.
func (p planner) mayDraw() bool {
	moving := p.StepPending || p.Saving != nil || p.Moving+p.Arriving+p.Unknown > 0
	return !p.Rollout.Allowance.StopAhead() || !moving
}

// recovering reports whether the outcome of an order to recover n has yet to show.
func (p planner) recovering(n *node) bool {
	arriving := func(taker *node) bool { return taker.For == n.Name && !taker.Gone() && !taker.Current() }
	return n.BeingFenced() || n.Fenced() && p.Nodes.Any(arriving)
}

// reacquisitions has holders serve the ranges whose leases name them, if they do not.
func (p planner) reacquisitions() (actions []action.Action) {
	for _, n := range p.Holders {
		if able := n.State < diagnose.Suspect && n.Answers && n.Current(); able && len(n.Owed) > 0 {
			actions = append(actions, action.Action{Kind: action.Acquire, Node: n.Name, Ranges: n.Owed, Why: "leases name it that it does not serve"})
		}
	}
	return actions
}

// renumberings is for a lost node that has no room for a replacement, and no peer that has reached its floor.
// The holders that run the same program take its number, without waiting for any gate.
func (p planner) renumberings(replacements []place.Offer) (actions []action.Action) {
	for _, r := range replacements {
		if r.Refusal == nil || r.Source.State != diagnose.Lost || len(place.Peers(p.Fleet, r.Release, r.Source)) > 0 {
			continue
		}
		release, _ := p.Record.Release(r.Release)
		for _, n := range p.Holders {
			if n.IsWell() && !n.OnHold && p.Record.Renumbers(n.Release, release) {
				actions = append(actions, action.Action{Kind: action.Renumber, Node: n.Name, Release: r.Release})
			}
		}
	}
	return actions
}
