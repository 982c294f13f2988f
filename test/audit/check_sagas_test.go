package audit

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// badLabel is the setting LABEL of the release that is undone.
const badLabel = "bad"

// sagaChecker judges one saga.
type sagaChecker struct {
	*saga
	found findings
}

func (c sagaChecker) require(ok bool, r rule, name, format string, args ...any) bool {
	return (&checker{cell: &cell{Fleet: c.Fleet, Name: name}, found: c.found}).require(ok, r, format, args...)
}

func checkSaga(s *saga) findings {
	c := sagaChecker{s, findings{}}
	for name := range s.Glimpses {
		c.checkCourse(name)
	}
	for _, t := range s.Turns {
		c.checkTurn(t)
		c.checkForetold(t)
	}
	for _, list := range s.Lists {
		c.checkLetters(list)
	}
	var last tally
	for _, next := range s.Tallies {
		c.checkOutcomes(last, next)
		c.checkBalance(last, next)
		last = next
	}
	for _, r := range s.Rulings {
		c.checkRuling(r)
	}
	for _, r := range s.Replicas {
		c.checkReplica(r)
		c.checkUndivided(r)
	}
	for _, e := range s.Erasures {
		c.checkErasure(e)
	}
	return c.found
}

// checkCourse demands that a cell keeps every line but in a turn that may take it.
func (c sagaChecker) checkCourse(name string) {
	for _, j := range c.jumps(name) {
		caused := slices.ContainsFunc(c.Turns, func(t turn) bool { return t.causes(name, j) })
		c.require(caused, spared, name, "went from %s in %+v to %s in %+v", c.describe(j.From.Log), j.From.span, c.describe(j.To.Log), j.To.span)
	}
	newest := 0
	for _, g := range c.Glimpses[name] {
		c.require(g.Release == 0 || g.Release >= newest, released, name, "%+v came after release %d", g, newest)
		newest = max(newest, g.Release)
		causes := map[string]bool{}
		for _, l := range c.Logs.lines(g.Log) {
			if !c.require(l.Cause == "" || !causes[l.Cause], once, name, "%+v has the cause of an earlier line, in %+v", l, g.span) {
				return
			}
			causes[l.Cause] = true
		}
	}
}

func (c sagaChecker) checkTurn(t turn) {
	if i := slices.IndexFunc(c.Tallies, func(next tally) bool { return next.At > t.End }); t.Resumes && i >= 0 {
		for r, ids := range c.Logs.books(c.Tallies[i].Logs).extra {
			c.require(len(ids) == 0, balanced, r.To, "after %q it still has %v, which %q has not sent", t.Name, ids, r.From)
		}
	}
	for _, name := range slices.Concat(t.Must, t.May) {
		jumps := c.jumpsOf(t, name)
		needed := slices.Contains(t.Must, name)
		c.require(len(jumps) == 1 || len(jumps) == 0 && !needed, taken, name, "%q, in %+v, took it %d times: %+v", t.Name, t.span, len(jumps), jumps)
		if len(jumps) == 0 || t.Aim == toOther {
			continue
		}
		j := jumps[0]
		got := c.asOf(j.To.Log, t.Start)
		keptMore := !c.Logs.extends(got, c.Logs.shared(j.From.Log, j.To.Log))
		c.require(!keptMore && c.isTarget(t, name, j, got), exact, name,
			"%q, in %+v with the point %v, took it from %s to %s", t.Name, t.span, t.Point, c.describe(j.From.Log), c.describe(got))
	}
}

// isTarget says whether a turn may leave a cell with some log.
func (c sagaChecker) isTarget(t turn, name string, j jump, log logID) bool {
	switch t.Aim {
	case toTime:
		next := slices.IndexFunc(c.Glimpses[name], func(g glimpse) bool { return g.Start > t.Point })
		return next >= 0 && c.Logs.extends(log, c.lastBefore(name, t.Point)) && c.Logs.extends(c.Glimpses[name][next].Log, log) &&
			c.asOf(log, t.Point+time.Millisecond) == log
	case beforeRelease:
		return log == c.beforeBadWrites(name, j, t.Point)
	default:
		undone := c.jumpsOf(c.Turns[t.Undoes], name)
		if len(undone) == 0 {
			return false
		}
		found, left := undone[0].From, undone[0].To
		return c.Logs.extends(log, found.Log) && c.Logs.extends(found.Log, c.Logs.shared(log, left.Log)) && c.asOf(log, left.End) == log
	}
}

// beforeBadWrites returns the newest log that had lines of the bad release, up to the first of them.
// A cell that the release only migrated or deleted has had none, and goes back to how it was before the release.
func (c sagaChecker) beforeBadWrites(name string, j jump, asked time.Duration) logID {
	for _, g := range slices.Backward(c.Glimpses[name]) {
		if g.Start > j.From.Start {
			continue
		}
		before := g.Log
		for log := g.Log; log != 0; log = c.Logs[log].Before {
			if c.Logs[log].Label == badLabel {
				before = c.Logs[log].Before
			}
		}
		if before != g.Log {
			return before
		}
	}
	return c.lastBefore(name, asked)
}

// checkForetold compares what --list printed with what the documents say of each cell.
func (c sagaChecker) checkForetold(t turn) {
	if t.Foretold == nil {
		return
	}
	list := map[string]planned{}
	for _, p := range t.Foretold.List {
		list[p.Cell] = p
		allowed := slices.Contains(t.Must, p.Cell) || slices.Contains(t.May, p.Cell)
		c.require(p.Action != "restore" || allowed, foretold, p.Cell, "the list of %q takes it: %+v", t.Name, p)
	}
	for _, name := range t.Must {
		c.require(list[name].Action == "restore", foretold, name, "the list of %q does not take it: %+v", t.Name, list[name])
	}
	for name, mark := range t.Marks {
		marks := list[name].Marks
		c.require(slices.Contains(marks, mark) || mark == "" && len(marks) == 0, foretold, name, "the list of %q marks it %q, not %q", t.Name, marks, mark)
	}
	c.checkLetters(*t.Foretold)
	if i := slices.IndexFunc(c.Tallies, func(next tally) bool { return next.At > t.End }); t.AtRest && i >= 0 {
		before, after := countLetters([]plan{*t.Foretold}), countLetters(c.Tallies[i].Restores)
		c.require(maps.Equal(before, after), foretold, "", "the list of %q has the letters %v, and its result %v", t.Name, before, after)
	}
}

// checkLetters demands that a list gives up no letter, since no sender is deleted, and marks the recipients of the extra ones.
func (c sagaChecker) checkLetters(list plan) {
	for _, l := range list.Letters {
		marked := slices.ContainsFunc(list.List, func(p planned) bool { return p.Cell == l.To && slices.Contains(p.Marks, "got-undone-mail") })
		c.require(l.Kind == "extra" && marked, foretold, l.To, "a list has %+v, and its mark got-undone-mail is %v", l, marked)
	}
}

// checkOutcomes demands that the restores between two tallies say that they restored just the cells that went back.
func (c sagaChecker) checkOutcomes(last, next tally) {
	said := map[string]int{}
	for _, r := range next.Restores {
		for _, p := range r.List {
			if p.Outcome == "restored" {
				said[p.Cell]++
			}
		}
	}
	for name := range c.Glimpses {
		seen := 0
		for _, t := range c.Turns {
			if t.Aim != toOther && last.At < t.End && t.End < next.At {
				seen += len(c.jumpsOf(t, name))
			}
		}
		c.require(said[name] == seen, foretold, name, "went back %d times from %v to %v, and the restores say %d", seen, last.At, next.At, said[name])
	}
}

// route is a sender and a recipient.
type route struct{ From, To string }

func countLetters(restores []plan) map[route]int {
	counts := map[route]int{}
	for _, r := range restores {
		for _, l := range r.Letters {
			counts[route{l.From, l.To}] += l.Count
		}
	}
	return counts
}

// books are what the logs of a fleet say of its mail and timers.
type books struct {
	// extra letters were received and not sent. The others that were received are to be those that were sent, in order.
	sent, received, extra map[route][]string
	// unfired has, for each cell, the promises whose timers have yet to fire.
	unfired map[string][]string
}

func (t tree) books(logs map[string]logID) books {
	b := books{map[route][]string{}, map[route][]string{}, map[route][]string{}, map[string][]string{}}
	for name, log := range logs {
		for _, l := range t.lines(log) {
			switch l.Deed {
			case Pay:
				b.sent[route{name, l.Peer}] = append(b.sent[route{name, l.Peer}], l.ID)
			case Promise:
				b.unfired[name] = append(b.unfired[name], l.ID)
			case Fire:
				b.unfired[name] = slices.DeleteFunc(b.unfired[name], func(id string) bool { return id == l.Cause })
			}
		}
	}
	for name, log := range logs {
		for _, l := range t.lines(log) {
			if r := (route{l.Peer, name}); l.Deed == Receive && slices.Contains(b.sent[r], l.Cause) {
				b.received[r] = append(b.received[r], l.Cause)
			} else if l.Deed == Receive {
				b.extra[r] = append(b.extra[r], l.Cause)
			}
		}
	}
	maps.DeleteFunc(b.unfired, func(_ string, ids []string) bool { return len(ids) == 0 })
	return b
}

func (b books) atRest() bool {
	for r, sent := range b.sent {
		if len(b.received[r]) < len(sent) {
			return false
		}
	}
	return len(b.unfired) == 0
}

func (c sagaChecker) checkBooks(b books, broken rule, at time.Duration) {
	for r, sent := range b.sent {
		c.require(slices.Equal(b.received[r], sent), broken, r.To, "by %v had %v from %q, which sent %v", at, b.received[r], r.From, sent)
	}
	for name, ids := range b.unfired {
		c.require(false, broken, name, "by %v the timers %v had not fired", at, ids)
	}
}

// checkBalance demands that each letter arrives once, and that those which restores have made extra are the ones that they list.
// No sender is deleted, so none can be missing.
func (c sagaChecker) checkBalance(last, next tally) {
	before, now := c.Logs.books(last.Logs), c.Logs.books(next.Logs)
	c.checkBooks(now, balanced, next.At)
	listed := countLetters(next.Restores)
	for r, ids := range now.extra {
		fresh := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(before.extra[r], id) })
		c.require(len(fresh) <= listed[r], balanced, r.To, "from %v to %v, %v from %q became extra, and %d are listed", last.At, next.At, fresh, r.From, listed[r])
	}
	for _, restore := range next.Restores {
		for _, l := range restore.Letters {
			r := route{l.From, l.To}
			// A later restore may have undone the arrival too.
			stands := listed[r] <= len(now.extra[r]) || len(next.Restores) > 1
			c.require(l.Kind == "extra" && stands, balanced, l.To, "restore %d lists %+v, and by %v the extra letters are %v", restore.ID, l, next.At, now.extra[r])
		}
	}
}

func (c sagaChecker) checkRuling(r ruling) {
	c.require(slices.Contains(r.Exits, r.Exit), r.Rule, "", "%v should exit %v", r.command, r.Exits)
	for _, got := range r.Served {
		ok := (r.Label == "" || got.Label == r.Label) && (r.Secret == "" || got.Secret == r.Secret)
		c.require(ok, r.Rule, "", "after %v a cell ran %q with %q, not %q with %q", r.command, got.Label, got.Secret, r.Label, r.Secret)
	}
}

// checkReplica demands that each cell of a backup is one that the fleet had while it was made, and that their mail agrees.
func (c sagaChecker) checkReplica(r replica) {
	for name, log := range r.Logs {
		got, least := c.asOf(log, r.Loaded), c.lastBefore(name, r.Start)
		ok := c.Logs.extends(got, least) && slices.ContainsFunc(c.Glimpses[name], func(g glimpse) bool { return c.Logs.extends(g.Log, got) })
		for _, t := range c.Turns {
			for _, j := range c.jumpsOf(t, name) {
				// The last lines before a restore may have been in no answer.
				during := t.Start < r.End && t.End > r.Start
				ok = ok || during && (c.Logs.extends(got, j.From.Log) || c.Logs.extends(got, j.To.Log) ||
					c.Logs.extends(j.To.Log, got) && c.Logs.extends(got, c.asOf(j.To.Log, t.Start)))
			}
		}
		c.require(ok, backedUp, name, "the backup of %+v has %s, and the cell had %s before", r.span, c.describe(got), c.describe(least))
	}
	b := c.Logs.books(r.Logs)
	c.checkBooks(b, backedUp, r.Loaded)
	c.require(len(b.extra) == 0, backedUp, "", "in the backup of %+v, these had arrived and were not sent: %v", r.span, b.extra)
}

// checkUndivided demands that a backup has all of a restore that it overlaps, or none of it.
// A cell's copy is from before the restore if it still has the earlier lines that the restore takes away.
func (c sagaChecker) checkUndivided(r replica) {
	for _, t := range c.Turns {
		if t.End <= r.Start || r.End <= t.Start {
			continue
		}
		var before, after []string
		for name, log := range r.Logs {
			jumps, earlier := c.jumpsOf(t, name), c.lastBefore(name, min(t.Start, r.Start))
			switch {
			case len(jumps) == 0 || c.Logs.extends(jumps[0].To.Log, earlier):
			case c.Logs.extends(log, earlier):
				before = append(before, name)
			default:
				after = append(after, name)
			}
		}
		c.require(len(before) == 0 || len(after) == 0, undivided, "", "the backup of %+v has %q from before %q, and %q from after it", r.span, before, t.Name, after)
	}
}

func (c sagaChecker) checkErasure(e erasure) {
	c.require(len(e.After) == 0, erased, e.Cell, "%q", e.After)
	c.require(e.Log == 0, erased, e.Cell, "has %s after its purge", c.describe(e.Log))
	c.require(e.Past.Exit == 2 && strings.Contains(e.Past.Stderr, "the cell did not exist then"), erased, e.Cell, "%v does not say that its past is gone", e.Past)
	for _, r := range e.Lists {
		named := slices.ContainsFunc(r.List, func(p planned) bool { return p.Cell == e.Cell })
		c.require(!named, erased, e.Cell, "restore %d still lists it", r.ID)
	}
}
