// Package comparison decides where a new release is compared with the old ones, and what has come of that.
//
// Before a rollout's first step, and while its requests are rehearsed, a few hosts each run a set of three sealed processes.
// Every holder is given a set that has its own release, and runs its standing sample there. A set runs one trial at a time, so the
// sets are the fleet's budget, however many holders there are. The holders' findings are added up, and saved in the rollout's record.
//
// A comparison is the same, differs, is off, or is unfinished. Missing evidence never passes:
//
//	comparison.go  when it is off, and when it is tried again
//	try.go         one try: what each holder is told, and when all have ended
//	sets.go        where the sealed processes run, and what follows if they do not
//	stored.go      who runs the stored samples, and which of them are left
//	evidence.go    what the reports of all tries have shown, and what they have not
//	resume.go      what a new leader goes on from
//	result.go      what the record says
//	again.go       when a release that waits is compared again
//	preview.go     how a preview is compared with its parent's program
package comparison

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/plan/health"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// longestRest is how long the next try waits for the fleet to be well. If it has to begin without that, it is the last.
const longestRest = 2 * time.Minute

// Memo is what is kept from one plan to the next. Losing it only makes the comparison go on from what is saved.
type Memo struct {
	// Orders has the order that each holder's polls are to carry, by its name.
	Orders map[string]*control.ComparisonOrder

	release int
	// inherited has the record's suspects, as they were when the comparison began.
	inherited []string
	// try is the latest. ended is when it did, if the next has yet to begin, and pause how long that waits at least.
	try          try
	ended, pause time.Duration
	// past has the last report on each order that no longer stands.
	past evidence
	// result is kept until the record has it.
	result *fleet.Comparison
	hold   hold
}

// Outcome is where the comparison of the newest release stands.
type Outcome struct {
	// Result is what the rollout's record is to say.
	Result *fleet.Comparison
	// Waiting closes releases_compared.
	Waiting wait.Reason
	// Ask names the holders that have yet to hear of their orders, or should be ending about now.
	Ask  []string
	Memo Memo
}

// Plan goes on with the comparison for a rollout that has neither ended nor been rejected. It changes no argument.
func Plan(f *diagnose.Fleet, r fleet.Rollout, last Memo) Outcome {
	switch saved := r.Comparison != nil && reflect.DeepEqual(r.Comparison, f.Record.Progress.Rollout.Comparison); {
	// Safeguard: a release that lacked samples is compared again.
	case saved && lacksOnlySamples(f, r):
		return again(f, r.Comparison, last)
	case saved:
		return Outcome{Result: r.Comparison}
	// Safeguard: comparing a rollback to a release that is not known to be good.
	case r.Steps > 0 || f.Newest.SkipsStops():
		return Outcome{Result: subjectOf(f, f.Newest.Number).routesAlone()}
	}
	return Of(f, f.Newest.Number, last)
}

// Of goes on with the comparison of a release, which may be a dry run's. If the fleet compares none, only the routes are looked at.
func Of(f *diagnose.Fleet, release int, m Memo) Outcome {
	switch {
	case !compares(f):
		return Outcome{Result: subjectOf(f, release).routesAlone()}
	case len(f.Record.Releases) == 1 && release == f.Newest.Number: // It is the fleet's first.
		return Outcome{}
	case m.release != release:
		m = Memo{release: release, inherited: f.Record.Progress.Suspects(), past: resumed(f.Record.Progress.Rollout, release)}
	}
	var ask []string
	if m.result == nil {
		m, ask = m.advance(subjectOf(f, release))
	}
	if m.result != nil {
		return Outcome{Result: m.result, Memo: Memo{release: release, result: m.result, hold: m.hold}}
	}
	return Outcome{Waiting: comparing{release, m.try.with, m.try.number > 1, m.ended != 0, f.Sealing.SamplesUnread}, Ask: ask, Memo: m}
}

func compares(f *diagnose.Fleet) bool {
	return f.Sealing.On && f.Record.Spec.Rollout.Compares()
}

// Served returns what Progress.Served is to say, so that no later leader takes a fleet that has lost its samples for one without users.
func Served(f *diagnose.Fleet) int {
	if release := f.Record.Progress.LastCompleted(); compares(f) && hasServed(f, release) {
		return release
	}
	return f.Record.Progress.Served
}

// Suspects returns what the record of a rollout that has no result yet is to say, so that no later leader or release forgets a difference.
func (m Memo) Suspects(f *diagnose.Fleet, saved []string) []string {
	routes := append(m.past.with(m.try.reports()...).suspects(subjectOf(f, m.release)), saved...)
	slices.Sort(routes)
	routes = slices.Compact(routes)
	return routes[:min(len(routes), maxDifferences)]
}

// advance begins, follows or ends a try.
func (m Memo) advance(s subject) (_ Memo, ask []string) {
	if why := s.whyOff(); why != "" {
		m.past = m.past.with(m.try.reports()...)
		m.result = m.sumUp(s, fleet.Comparison{Off: why})
		return m, nil
	}
	switch {
	// Safeguard: no comparison begins without the stored samples.
	case s.Sealing.SamplesUnread:
		return m, nil
	case m.try.number == 0:
		m.try = m.try.next(s, m.past)
	case m.ended == 0:
	case s.Since(m.ended) < m.pause:
		return m, nil
	// Safeguard: comparing again only once the fleet is well.
	case s.isWell():
		m.try, m.ended = m.try.next(s, m.past), 0
	case s.Since(m.ended) >= longestRest:
		m.try, m.ended = m.try.next(s, m.past), 0
		m.try.last = true
	default:
		return m, nil
	}
	if m, ask = m.follow(s); m.try.isOver(s) {
		return m.endTry(s), nil
	}
	return m, ask
}

// endTry gives the result, unless another try may add to it.
func (m Memo) endTry(s subject) Memo {
	t := m.try
	before := m.past
	m.Orders, m.ended, m.past = nil, s.Now, m.past.with(t.reports()...)
	m.try.holders = nil
	result := m.sumUp(s, t.shortfall(s, m.past, m.inherited))
	pause, worthIt := t.retry(s, t.advanced(s, before, m.past))
	if m.pause = pause; !worthIt || result.Omitted == "" && !result.WaitsUnfinished() {
		m.result, result.Omitted = result, s.withBadReleases(result.Omitted)
	}
	return m
}

// advanced reports whether a try has run stored samples or shapes that none before it had, and has left something untried.
func (t try) advanced(s subject, before, after evidence) bool {
	unrun := len(after.storedRuns(s).left(t.stored))
	ranMore := unrun < len(before.storedRuns(s).left(t.stored)) || len(after.shapes()[t.with]) > len(before.shapes()[t.with])
	return ranMore && unrun+len(after.hurried(s))+len(after.untried()) > 0
}

// subject is a fleet, with the release that is being compared.
type subject struct {
	*diagnose.Fleet
	release fleet.Release
}

func subjectOf(f *diagnose.Fleet, number int) subject {
	release, _ := f.Release(number)
	return subject{f, release}
}

// mayBeHeld reports false if the operator has said that no finding is to hold the release. Nothing is then waited for.
func (s subject) mayBeHeld() bool {
	return s.release.WaitsIfItDiffers(s.Record.Spec.Rollout) && !s.release.Accept.Has(fleet.AllRoutes)
}

func (s subject) holds(node string) bool { return s.Running(node) != nil && s.Node(node).Holds() }

// excuse says why a holder of an older release has no part in the comparison, or is empty.
func (s subject) excuse(n *diagnose.Node) string {
	if s.Broken(n.Release) {
		return fmt.Sprintf("it replaces release %d, which is judged bad or cannot serve", n.Release)
	}
	return ""
}

// isDue reports whether a holder's cells must not go to the release uncompared. One that is gone will have heirs.
func (s subject) isDue(n *diagnose.Node) bool {
	return n.Release != s.release.Number && s.excuse(n) == ""
}

// bringsCells reports whether a node is due, and has cells or is being given some.
func (s subject) bringsCells(n *diagnose.Node) bool {
	arriving := !n.Current() && n.Finishing == 0 && n.Release >= s.Record.Progress.LastCompleted()
	return !n.Gone() && (n.Holds() || arriving) && s.isDue(n)
}

// whyOff is empty unless it is known that no sound release has cells.
func (s subject) whyOff() string {
	// Safeguard: a failover does not turn the comparison off.
	if s.Unknown > 0 || s.unheldShare() > 0 || s.Holders.Any(s.isDue) || s.Nodes.Any(s.bringsCells) {
		return ""
	}
	if n := s.Holders.Find(func(n *diagnose.Node) bool { return s.excuse(n) != "" }); n != nil {
		return s.excuse(n)
	}
	return "no sound release has cells"
}

// unheldShare is the part of the key space that waits for a node of a sound older release.
func (s subject) unheldShare() (share float64) {
	for r, floor := range s.Unheld {
		if heir := max(floor, s.Record.Progress.LastCompleted()); heir != 0 && heir != s.release.Number && !s.Broken(heir) {
			share += r.Share()
		}
	}
	return share
}

func (s subject) isWell() bool {
	return health.Check(s.Fleet, health.Memo{}).Good() && anyAnswers(s.Fleet)
}

type comparing struct {
	release, old           int
	again, resting, unread bool
}

func (r comparing) String() string {
	name := fmt.Sprint("release ", r.release)
	if _, dry := observe.DryRunOf(r.release); dry {
		name = "the program"
	}
	switch {
	case r.unread:
		return name + " will be compared once the store has given the index of the fleet's samples"
	case r.resting:
		return name + " will be compared again once the fleet is well, since the last try did not finish"
	case r.again:
		return fmt.Sprintf("%s is being compared with release %d again, since the last try did not finish", name, r.old)
	}
	return fmt.Sprintf("%s is being compared with release %d", name, r.old)
}
