// Package comparison decides where a new release is compared with the old one, and what has come of that.
//
// Before a rollout's first step, and while its requests are rehearsed, a few hosts each run a set of three sealed processes.
// Every holder is given a set, and runs its standing sample there. A set runs one trial at a time, so the sets are the fleet's
// budget, however many holders there are. The holders' findings are added up, and the sum is saved in the rollout's record.
//
// A set in which a process ends is started again, since a purge or a kill may have ended it. If the new release's process
// alone ends twice, that is a difference. If a set keeps failing in any other way, it is left out, and the result says so.
//
// A comparison that runs out of time gets a second try, and holds the release if that does too. See unfinished.go.
package comparison

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/build"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// A holder may begin rare routes for this long after its time. Its time is that much less than the rehearsal's.
	overtime = 500 * time.Millisecond
	// patience is how long past the rehearsal's time a comparison may last, with its starts and restarts.
	patience = 30 * time.Second
	// sampledRanges is how many of a holder's ranges give cells that no event has brought.
	sampledRanges = 8
	// maxDifferences bounds the record.
	maxDifferences = 50
)

// Memo is what is kept from one plan to the next. Losing it only makes the comparison start over.
type Memo struct {
	// Orders has the order that each holder's polls are to carry, by its name.
	Orders map[string]*control.ComparisonOrder

	// release is compared with old, since began.
	release, old int
	began        time.Duration
	sets         []set
	// holders has those that held cells when it began, and the heirs of any that was lost, by name.
	holders map[string]holder
	// first is set during the second try.
	first *firstTry
	// result is kept until the record has it.
	result *fleet.Comparison
}

// holder is one's part in the comparison.
type holder struct {
	set int
	// ordered is when it got its present order. found is its last report on that, and ended is when that first said that it had stopped.
	ordered, ended time.Duration
	found          *control.Comparison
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
	switch {
	case r.Comparison != nil && reflect.DeepEqual(r.Comparison, f.Record.Progress.Rollout.Comparison):
		return Outcome{Result: r.Comparison}
	case r.Steps > 0 || f.Newest.RollbackTo != 0:
		return Outcome{}
	}
	return Of(f, f.Newest.Number, last)
}

// Of goes on with the comparison of a release, which may be a dry run's. Its Outcome is empty if the fleet compares none.
func Of(f *diagnose.Fleet, release int, m Memo) Outcome {
	switch {
	case !f.Sealing.On || f.Record.Spec.Rollout.Rehearse <= 0 || f.Record.Spec.Rollout.NeverSeal:
		return Outcome{}
	case len(f.Record.Releases) == 1 && release == f.Newest.Number: // It is the fleet's first.
		return Outcome{}
	case m.release != release:
		m = begin(f, release)
	}
	var ask []string
	if m.result == nil {
		m, ask = m.follow(f)
	}
	if m.result == nil && m.isOver(f) {
		m = m.endTry(f)
	}
	if m.result != nil {
		return Outcome{Result: m.result, Memo: m}
	}
	return Outcome{Waiting: comparing{m.release, m.old, m.first != nil}, Ask: ask, Memo: m}
}

// begin compares a release with the one that has most holders. A broken release's answers are no standard.
func begin(f *diagnose.Fleet, release int) Memo {
	m, counts := Memo{release: release, began: f.Now, holders: map[string]holder{}}, map[int]int{}
	for _, n := range f.Holders {
		if n.Release != m.release && !n.Gone() && !f.Broken(n.Release) {
			if counts[n.Release]++; counts[n.Release] > counts[m.old] {
				m.old = n.Release
			}
		}
	}
	if m.old == 0 {
		return Memo{release: m.release, result: &fleet.Comparison{Omitted: "no sound release holds cells"}}
	}
	if f.Holders.Any(func(n *diagnose.Node) bool { return n.Release == m.old && n.Report != nil && !n.Report.IsCurrent() }) {
		return Memo{release: m.release, result: &fleet.Comparison{With: m.old, Omitted: fmt.Sprintf("release %d was built with Sluice %s", m.old, build.Previous)}}
	}
	if m.sets = placeSets(f, counts[m.old]); m.sets == nil {
		return Memo{release: m.release, result: &fleet.Comparison{With: m.old, Omitted: "no host has room for sealed processes"}}
	}
	m.enlist(f)
	return m
}

// enlist gives a set to each of the old release's holders that has none. It changes m.holders.
func (m Memo) enlist(f *diagnose.Fleet) {
	for _, n := range f.Holders {
		if _, has := m.holders[n.Name]; !has && n.Release == m.old && !n.Gone() {
			m.holders[n.Name] = holder{set: len(m.holders) % len(m.sets)}
		}
	}
}

// follow takes in what holders and hosts have said, and gives each holder its order.
func (m Memo) follow(f *diagnose.Fleet) (_ Memo, ask []string) {
	last := m.Orders
	m.Orders, m.holders, m.sets = map[string]*control.ComparisonOrder{}, maps.Clone(m.holders), slices.Clone(m.sets)
	if m.first != nil || m.anyLost(f) {
		m.enlist(f)
	}
	oldAnswers := make([]bool, len(m.sets))
	for name, h := range m.holders {
		if n := f.Running(name); n != nil && last[name] != nil {
			m.holders[name] = h.heard(n.Said().Comparison, last[name], f.Now)
		}
		if found := m.holders[name].found; found != nil && found.Began {
			oldAnswers[h.set] = true
		}
	}
	addresses, started := make([]control.SealedSet, len(m.sets)), make([]bool, len(m.sets))
	for i, s := range m.sets {
		m.sets[i] = m.mend(f, s, oldAnswers[i])
		addresses[i], started[i] = m.addresses(f, m.sets[i])
	}
	rehearse := f.Record.Spec.Rollout.Rehearse
	for _, name := range slices.Sorted(maps.Keys(m.holders)) {
		h, n := m.holders[name], f.Running(name)
		addrs, ready := addresses[h.set], started[h.set]
		switch order := last[name]; {
		case n == nil || m.sets[h.set].over():
		case !ready:
			m.holders[name] = holder{set: h.set}
		case order == nil || order.Set != addrs:
			m.Orders[name] = &control.ComparisonOrder{Set: addrs, For: max(rehearse-overtime, rehearse/2), Extra: m.extra(), Ranges: n.Ranges[:min(len(n.Ranges), sampledRanges)]}
			m.holders[name], ask = holder{set: h.set, ordered: f.Now}, append(ask, name)
		default:
			m.Orders[name] = order
			if h.ended == 0 && f.Since(h.ordered) >= order.For {
				ask = append(ask, name)
			}
		}
	}
	return m, ask
}

func (h holder) heard(found *control.Comparison, order *control.ComparisonOrder, now time.Duration) holder {
	if found != nil && found.Set == order.Set {
		h.found, h.ended = found, wait.Since(h.ended, now, !found.Comparing)
	}
	return h
}

func (h holder) finished() bool { return h.found != nil && !h.found.Comparing && !h.found.Broken }

// reports returns each holder's last, of both tries.
func (m Memo) reports() (all []*control.Comparison) {
	if m.first != nil {
		all = reportsOf(m.first.holders)
	}
	return append(all, reportsOf(m.holders)...)
}

func reportsOf(holders map[string]holder) (all []*control.Comparison) {
	for _, name := range slices.Sorted(maps.Keys(holders)) {
		if found := holders[name].found; found != nil {
			all = append(all, found)
		}
	}
	return all
}

func (m Memo) findings() compare.Findings {
	all := compare.Findings{}
	for _, found := range m.reports() {
		all.Add(found.Findings)
	}
	return all
}

func (m Memo) isOver(f *diagnose.Fleet) bool {
	if m.isLate(f) {
		return true
	}
	for name, h := range m.holders {
		if f.Running(name) == nil || m.sets[h.set].over() {
			continue
		}
		// A holder learns that a process has ended before its host is asked again.
		// Safeguard: waiting for every holder's findings.
		if h.ended == 0 || h.found.Broken && m.lastAsked(f, m.sets[h.set]) <= h.ended+m.exitLag() {
			return false
		}
	}
	return !m.awaitsHeir(f)
}

func (m Memo) isLate(f *diagnose.Fleet) bool {
	return f.Since(m.began) >= f.Record.Spec.Rollout.Rehearse+m.extra()+patience
}

func (m Memo) sumUp(f *diagnose.Fleet, unfinished []string) *fleet.Comparison {
	all, result := m.findings(), &fleet.Comparison{With: m.old}
	for _, name := range slices.Sorted(maps.Keys(m.holders)) {
		if !m.holders[name].finished() {
			result.Omitted = name + " did not finish"
		}
	}
	for _, route := range all {
		result.Samples += route.Compared
	}
	result.Differences, result.Gaps = all.Differences(), all.Gaps()
	for _, s := range m.sets {
		if s.failure != "" {
			result.Omitted = s.failure
		}
	}
	if slices.ContainsFunc(m.sets, set.newKeepsExiting) {
		exits := compare.Difference{Route: "Process", Spot: compare.Spot{Path: string(compare.Exits), Kind: compare.Exits}, Samples: exitsToDiffer, Compared: exitsToDiffer}
		result.Differences = slices.Insert(result.Differences, 0, exits)
	}
	for _, route := range unfinished {
		result.Differences = append(result.Differences, compare.Difference{Route: route, Spot: compare.Spot{Kind: compare.Unfinished}})
	}
	for i := range result.Gaps {
		result.Gaps[i].Route = f.Mask(result.Gaps[i].Route)
	}
	for i, d := range result.Differences {
		result.Differences[i].Route, result.Differences[i].Path = f.Mask(d.Route), f.Mask(d.Path)
	}
	// Those that wait come first, so the rest can be cut off.
	release, _ := f.Release(m.release)
	*result = result.Accepting(release.Accept)
	shown := min(len(result.Differences), maxDifferences)
	result.Differences, result.More, result.Unaccepted = result.Differences[:shown], len(result.Differences)-shown, min(result.Unaccepted, shown)
	return result
}

type comparing struct {
	release, old int
	again        bool
}

func (r comparing) String() string {
	text := fmt.Sprintf("release %d is being compared with release %d", r.release, r.old)
	if _, dry := observe.DryRunOf(r.release); dry {
		text = fmt.Sprintf("the program is being compared with release %d", r.old)
	}
	if r.again {
		text += " again, since the first try did not finish"
	}
	return text
}
