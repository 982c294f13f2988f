package erasure

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/purge"
)

// mostReasons bounds those in the line that describes all purges.
const mostReasons = 4

// describe fills in the status, and returns the purges that wait for nothing.
func (p *planner) describe() (done []*progress) {
	p.Status = fleet.PurgeStatus{Cells: len(p.purges), Reasons: make(map[purge.ID]string, len(p.purges))}
	counts, waiting := map[string]int{}, p.waits()
	for _, one := range p.purges {
		reason, waits := waiting[one.ID]
		if !waits {
			done, reason = append(done, one), p.trying("taking the name out of the events", Finish, "")
		}
		p.Status.Reasons[one.ID] = reason
		counts[reason]++
	}
	p.Status.Reason = summary(counts)
	return done
}

// waits returns the reason of each purge that may not end yet. It alone decides that.
//
// An intent has its cell's name. So a purge does not end before another of the same cell, unless that was found only
// after the name had been erased. That one has stored the name anew, and a series of them must not put off the first for ever.
func (p *planner) waits() map[purge.ID]string {
	reasons := make(map[purge.ID]string, len(p.purges))
	// earliest has, for each cell, when the first of its purges that wait was found.
	earliest := map[string]time.Duration{}
	note := func(one *progress, reason string) {
		reasons[one.ID] = reason
		if found, noted := earliest[one.Cell]; !noted || one.found < found {
			earliest[one.Cell] = one.found
		}
	}
	var ready []*progress
	for _, one := range p.purges {
		if reason, waits := p.waitsFor(one); waits {
			note(one, reason)
		} else {
			ready = append(ready, one)
		}
	}
	// A purge that is held back may hold back those that were erased before it.
	slices.SortFunc(ready, func(a, b *progress) int { return cmp.Compare(b.erased, a.erased) })
	for _, one := range ready {
		if found, noted := earliest[one.Cell]; noted && found < one.erased {
			note(one, "waiting for another purge of the same cell")
		}
	}
	return reasons
}

// summary puts the commonest reasons first.
func summary(counts map[string]int) string {
	reasons := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	if len(reasons) == 1 {
		return reasons[0]
	}
	var parts []string
	var others int
	for i, reason := range reasons {
		if i < mostReasons {
			parts = append(parts, fmt.Sprintf("%d %s", counts[reason], reason))
		} else {
			others += counts[reason]
		}
	}
	if others > 0 {
		parts = append(parts, fmt.Sprintf("%d waiting for something else", others))
	}
	return strings.Join(parts, "; ")
}

// waitsFor returns the first of its own steps that a purge waits for.
func (p *planner) waitsFor(one *progress) (reason string, waits bool) {
	if !p.Surveyed {
		return "waiting for the nodes to answer a new leader", true
	}
	if one.erased == 0 {
		return p.atHolder(one, "erase its packs and history"), true
	}
	if keeper, kept := p.keeperOf(one); kept {
		return forLost(keeper), true
	}
	if nodes := p.unflushed(one.flushAfter(p.now)); len(nodes) > 0 {
		return p.forFlush(nodes), true
	}
	if p.now < one.landed() {
		return "waiting for writes that may land late, to delete them", true
	}
	if p.needsSweep(one) {
		return p.atHolder(one, "delete writes that have landed late"), true
	}
	if !p.straysDeleted(one.cleanUpAfter(p.now)) {
		return p.trying("deleting the logs of nodes that are gone", DeleteStrays, ""), true
	}
	for _, h := range p.Hosts {
		switch {
		case h.Silent:
		case p.now < h.Arrived+timing.HostWait:
			return fmt.Sprintf("waiting for host %s, which has just returned, to list its nodes", h.Name), true
		case !p.scrubbed(h, one):
			return p.trying(fmt.Sprintf("waiting for host %s to erase its log lines", h.Name), Scrub, h.Name), true
		}
	}
	if p.needsLanes(one) {
		return p.trying("looking for copies in lanes", FindLanes, ""), true
	}
	if lanes := p.awaitedLanes(one); len(lanes) > 0 {
		return p.trying(fmt.Sprintf("waiting for lane %s to be trimmed", slices.Min(lanes)), WatchLanes, ""), true
	}
	if one.lingers && one.holder.failure != nil {
		return p.atHolder(one, "erase its name"), true
	}
	if one.lingers {
		return "keeping only the name, while a retry, mail or restore may need it", true
	}
	return "", false
}

func (p *planner) trying(what string, kind Kind, target string) string {
	return withFailure(what, p.attempts(kind, target).failure)
}

func withFailure(what string, failure error) string {
	if failure == nil {
		return what
	}
	return fmt.Sprintf("%s, after this failure: %.200v", what, failure)
}

func (p *planner) atHolder(one *progress, task string) string {
	_, holder := p.holderOf(one)
	switch {
	case holder == nil:
		return "waiting for a node to hold the cell"
	case holder.State == Gone:
		return forLost(*holder)
	}
	return withFailure(fmt.Sprintf("waiting for node %s to %s", holder.Name, task), one.holder.failure)
}

func forLost(n Node) string {
	if n.Damage != "" {
		return fmt.Sprintf("waiting for node %s, which cannot be recovered: %.200s; put that back, or see `sluice fleet repair`", n.Name, n.Damage)
	}
	return fmt.Sprintf("waiting for node %s, which has ended, to be recovered and removed", n.Name)
}

// forFlush names the first of the nodes, which is the furthest behind, unless that is well and the next few are not.
func (p *planner) forFlush(nodes []Node) string {
	const looks = 16
	n := nodes[0]
	troubled := func(n Node) bool { return n.State == Gone || p.attempts(Flush, n.Name).failure != nil }
	if i := slices.IndexFunc(nodes[:min(len(nodes), looks)], troubled); i >= 0 {
		n = nodes[i]
	}
	if n.State == Gone {
		return p.forGone(n)
	}
	what := fmt.Sprintf("waiting for node %s to empty its log and disk", n.Name)
	if len(nodes) > 1 {
		what = fmt.Sprintf("waiting for node %s and others to empty their logs and disks", n.Name)
	}
	return p.trying(what, Flush, n.Name)
}
