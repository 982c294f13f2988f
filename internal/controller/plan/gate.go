package plan

import (
	"cmp"
	"slices"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/health"
	"sluice.dev/sluice/internal/controller/plan/rollout"
	"sluice.dev/sluice/internal/controller/plan/steps"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file says why a step waits. The table is the gate: before the planner does anything that a gate can hold
// back, it evaluates the rows whose scope has that. The status is made from the same results.

// The names of the gates. Operators see them in the status and in metrics.
const (
	LastStepOver        = "last_step_over"
	AllRangesHeld       = "all_ranges_held"
	FreshEvidence       = "fresh_evidence"
	LogsKeepingUp       = "logs_keeping_up"
	NoCellsRestoring    = "no_cells_restoring"
	GatewaysReach       = "gateways_reach"
	NoNewDamage         = fleet.NoNewDamage
	ReleaseHealthy      = "release_healthy"
	WatchOver           = "watch_over"
	Promoted            = "promoted"
	NotPaused           = "not_paused"
	EvidenceIn          = "evidence_in"
	ChecksPass          = "checks_pass"
	TargetReady         = "target_ready"
	RequestsRehearsed   = "requests_rehearsed"
	ReleasesCompared    = "releases_compared"
	DifferencesAccepted = "differences_accepted"
	CellsRehearsed      = "cells_rehearsed"
	NoRepairDraws       = "no_repair_draws"
	ShareAllowed        = "share_allowed"
)

// table has every gate, in the order in which the status lists them. Its reason is the first that is closed.
var table = gates{
	// One step at a time.
	{LastStepOver, everyStep, whileClosed, func(f *facts) wait.Reason { return f.last.doing }},

	// The fleet is known to be well.
	{AllRangesHeld, everyMove, always, func(f *facts) wait.Reason { return f.health.Unheld }},
	{FreshEvidence, everyMove, always, func(f *facts) wait.Reason { return f.health.Stale }},
	{LogsKeepingUp, everyMove, always, func(f *facts) wait.Reason { return f.health.Lagging }},
	{NoCellsRestoring, everyMove, always, func(f *facts) wait.Reason { return f.health.Restoring }},

	// Users' requests get to the nodes. A drain may be the cure if they do not, so only the release waits.
	{GatewaysReach, theRelease &^ allowRescues, inRollout, gatewaysReach},
	// Damage holds only its own range, once somebody has had the chance to hear of it.
	{NoNewDamage, theRelease &^ allowRescues, whileClosed, func(f *facts) wait.Reason { return f.health.Damaged }},

	// The release has earned more cells. A watch goes on through a pause, so that a pause holds no release at its stop.
	// Whether a pause holds rescues is for diagnose.Fleet.Broken to say.
	{ReleaseHealthy, theRelease, inRollout, func(f *facts) wait.Reason { return f.roll.Unhealthy }},
	{ChecksPass, theStop, withChecks, func(f *facts) wait.Reason { return f.roll.Checks.Waiting }},
	{WatchOver, theStop, inRollout, func(f *facts) wait.Reason { return f.roll.Watching }},
	{Promoted, theStop, inRollout, func(f *facts) wait.Reason { return f.roll.Promotion }},
	{NotPaused, theRelease &^ (leaveStop | allowRescues), inRollout, func(f *facts) wait.Reason { return f.roll.Pause }},
	// Safeguard: no cell moves while a difference waits.
	{DifferencesAccepted, theRelease &^ allowRescues, whileClosed, func(f *facts) wait.Reason { return f.roll.Differing }},
	{EvidenceIn, thePace, inRollout, func(f *facts) wait.Reason { return f.roll.Resting }},

	// The step is ready.
	{TargetReady, oneStep, betweenSteps, targetReady},
	{RequestsRehearsed, rolloutSteps, inRollout, func(f *facts) wait.Reason { return f.roll.Rehearsal.Sampling }},
	// Safeguard: no step before the comparison has ended.
	{ReleasesCompared, rolloutSteps, whileClosed, func(f *facts) wait.Reason { return f.roll.Comparing }},
	{CellsRehearsed, oneStep, inRollout, func(f *facts) wait.Reason { return f.step.Unrehearsed }},

	// The release has room for it.
	{NoRepairDraws, everyStep, whileClosed, noRepairDraws},
	{ShareAllowed, oneStep, whileClosed, shareAllowed},
}

// targetReady also waits for the target's migrations to be admitted, once the rehearsal has no objection to them.
func targetReady(f *facts) wait.Reason {
	if f.step.Unready != nil || f.step.Unrehearsed != nil {
		return f.step.Unready
	}
	return f.admission.Withholds(f.step.Transfers)
}

func gatewaysReach(f *facts) wait.Reason { return wait.If(f.roll.Open(), f.health.Unreached) }

func noRepairDraws(f *facts) wait.Reason {
	return wait.If(f.repairing && f.roll.Allowance.StopAhead(), repairFirst{})
}

func shareAllowed(f *facts) wait.Reason {
	if !f.step.Rolls() {
		return nil
	}
	return cmp.Or(f.roll.Withholds(f.step.Source), f.step.portion.TooLarge)
}

type repairFirst struct{}

func (repairFirst) String() string {
	return "a repair goes first, since it may need the cells that the next stop allows"
}

// gate is a named condition.
type gate struct {
	name  string
	holds scope
	// listed says whether the status shows the gate even while it is open.
	listed func(*facts) bool
	// waitsFor returns nil if the gate is open.
	waitsFor func(*facts) wait.Reason
}

func always(*facts) bool         { return true }
func whileClosed(*facts) bool    { return false }
func inRollout(f *facts) bool    { return f.roll.Open() }
func withChecks(f *facts) bool   { return f.roll.Open() && len(f.fleet.Record.Spec.Rollout.Checks) > 0 }
func betweenSteps(f *facts) bool { return !f.last.pending }

// facts is what gates read. A plan learns them in this order, and each group is known before the gates that need it are evaluated.
type facts struct {
	// Any gate may read these, except for the rollout's Allowance, which is made from the gates on the release.
	fleet     *diagnose.Fleet
	health    health.Report
	admission rollout.Admission
	roll      *rollout.State

	// These are for the scopes everyStep, rolloutSteps and oneStep. repairing says that a repair is giving ranges to a node.
	last      claimed
	repairing bool

	// separation is read by no gate: its splits are made when no step is.
	separation steps.Separation

	// step is for the scope oneStep.
	step *candidate
}

// scope is a set of the things that the planner does only if no gate holds them. Repairs pass no gate, unless they change cells' release.
type scope uint

const (
	leaveCanary       scope = 1 << iota // The release passes its first stop.
	leaveStage                          // It passes a later one.
	allowSteps                          // Its Allowance has room for a step.
	allowCanaryGrowth                   // Its Allowance has room for its canary to grow, while that stands at its stop.
	allowRepairs                        // Its Allowance has room for the cells of a broken release's lost nodes.
	allowRescues                        // Its Allowance has room for the cells that no other release can serve.
	giveOrders                          // A step that has been claimed is carried out, or nodes take a new number.
	considerStep                        // A step is among those from which one is chosen.
	claimRolloutStep                    // The rollout's step is chosen.
	claimAnyStep                        // A step of any kind is chosen, or ranges are split.

	leaveStop = leaveCanary | leaveStage
)

// The scopes that gates have.
const (
	// everyMove holds all steps, even one that has been claimed, and keeps a release at its stop.
	everyMove = claimAnyStep | giveOrders | leaveStop
	// everyStep holds all steps that have not been claimed.
	everyStep = claimAnyStep
	// rolloutSteps lets drains and scaling go on.
	rolloutSteps = claimRolloutStep
	// theRelease keeps it from any larger share of the cells, whether by a step, by growth or by a repair.
	theRelease = theStop | allowCanaryGrowth | allowRescues
	// theStop is the same, except that a canary which is doing well still grows to its full size, and stranded cells are rescued.
	theStop = leaveStop | allowSteps | allowRepairs
	// thePace only slows steps. The canary's watch includes the wait.
	thePace = allowSteps | leaveCanary
	// oneStep is evaluated for each step. Any other step may overtake one that is held.
	oneStep = considerStep
)

type gates []gate

// permit reports whether all the gates that can hold something are open.
func (all gates) permit(what scope, f *facts) bool {
	return !slices.ContainsFunc(all, func(g gate) bool { return g.holds&what != 0 && g.waitsFor(f) != nil })
}

// shown returns the status's conditions and its reason. Held has the gates on single steps that are to show as closed.
func (all gates) shown(f *facts, held map[string]wait.Reason) (conditions []fleet.Condition, reason string) {
	for _, g := range all {
		waitsFor, listed := held[g.name], g.listed(f)
		if g.holds != oneStep {
			waitsFor = g.waitsFor(f)
		}
		if listed || waitsFor != nil {
			conditions = append(conditions, fleet.Condition{Name: g.name, Met: waitsFor == nil, Detail: wait.Text(waitsFor)})
		}
		switch {
		case reason != "", waitsFor == nil:
		case listed:
			reason = g.name + ": " + waitsFor.String()
		default:
			reason = waitsFor.String()
		}
	}
	return conditions, reason
}
