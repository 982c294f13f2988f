package audit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// checkContained looks for anything that the app did while sluice.Rehearsing was true.
func (c *checker) checkContained() {
	entries := slices.Clone(c.Final.Log)
	for _, s := range c.Sockets {
		entries = append(entries, s.Got...)
	}
	for _, k := range c.Calls {
		for _, t := range k.Tries {
			if t.View != nil {
				c.require(!t.View.Rehearsed, contained, "%v was answered by a rehearsal", k)
				entries = append(entries, t.View.Log...)
			}
		}
	}
	for _, e := range entries {
		c.require(!e.Rehearsed, contained, "%+v comes from a rehearsal", e)
	}
}

// tries yields each request to the fleet, with its call.
func (r *record) tries() iter.Seq2[*call, try] {
	return func(yield func(*call, try) bool) {
		for _, at := range r.Cells {
			for _, k := range at.Calls {
				for _, t := range k.Tries {
					if at.Fleet == fleet && !yield(k, t) {
						return
					}
				}
			}
		}
	}
}

// renumbered counts the nodes that answered for more than one release.
func renumbered(r *record) int {
	first, nodes := map[string]int{}, map[string]bool{}
	for _, t := range r.tries() {
		if t.Release > 0 {
			if first[t.Node] = cmp.Or(first[t.Node], t.Release); first[t.Node] != t.Release {
				nodes[t.Node] = true
			}
		}
	}
	return len(nodes)
}

// receipt is what a command that changes a fleet prints.
type receipt struct {
	Release   int
	Unchanged bool
}

// changed returns the receipt of a command that says that it changed the fleet.
func (c command) changed() (r receipt, ok bool) {
	ok = c.Exit == 0 && json.Unmarshal([]byte(c.Stdout), &r) == nil && !r.Unchanged
	return r, ok
}

func checkEpisodes(r *record, found findings) {
	c := &checker{cell: &cell{Fleet: fleet}, record: r, found: found}
	c.checkOrders()
	for _, e := range r.Episodes {
		c.checkExposure(e)
		c.checkRollbacks(e)
		c.checkInPlace(e)
		c.checkAgain(e)
		c.checkWait(e)
		c.checkDryRun(e)
		for _, s := range e.Spells {
			c.checkSpell(s)
		}
		sound := e.Flaw == Sound && e.End < r.FaultsBegan
		c.require(!sound || !e.Verdict, unnoticed, "the sound release of %+v was judged bad before any fault", e.span)
	}
}

// checkOrders judges each command that names what its sender saw.
func (c *checker) checkOrders() {
	for _, run := range c.record.Commands {
		made, changed := run.changed()
		c.require(run.Exit != 0 || !slices.Contains(run.Args, otherID), guarded, "%v acted on another fleet", run)
		i := slices.Index(run.Args, "--if-release")
		if i < 0 || !changed {
			continue
		}
		saw, _ := strconv.Atoi(run.Args[i+1])
		stale := slices.ContainsFunc(c.record.Commands, func(o command) bool {
			if o.End >= run.Start || !slices.Contains(o.Args, "--if-release") {
				return false
			}
			newer, ok := o.changed()
			return ok && newer.Release > saw
		})
		c.require(!stale && made.Release <= saw+1, guarded, "%v acted on a later release: %s", run, run.Stdout)
	}
	for k, t := range c.record.tries() {
		c.require(t.View == nil || t.View.Flaw != staleLabel, guarded, "%v ran with the setting of a stale order", k)
	}
}

// ran says whether one of the episode's releases gave an answer.
func (e episode) ran(t try) bool {
	if e.Label == "" {
		return t.View != nil && t.View.Build == e.Flaw
	}
	return t.View != nil && t.View.Flaw == e.Label
}

// undone is when the episode's last rollback had reached every cell.
func (e episode) undone() time.Duration {
	if len(e.Rollbacks) == 0 {
		return e.End
	}
	return e.Rollbacks[len(e.Rollbacks)-1].End
}

func (c *checker) checkExposure(e episode) {
	reached, first := map[string]int{}, try{span: span{e.End, e.End}}
	for k, t := range c.record.tries() {
		if e.ran(t) {
			reached[t.View.Cell] = t.Release
			c.require(t.Start < e.undone(), settled, "%v ran %s after its rollback had ended, at %v", k, e.Flaw, e.undone())
			if t.End < first.End {
				first = t
			}
		}
		if e.Flaw == BadMigration && t.End > e.Start && t.Start < e.End {
			c.require(!strings.Contains(t.Error, "migration"), shielded, "%v met a migration that fails", k)
		}
	}
	c.require(len(reached) <= budget, confined, "%q reached %d cells before its watch ended: %v", e.Label, len(reached), reached)
	switch e.Flaw {
	case BadReads, BadRoute, BadCells, Crashes, BadData:
		excused := e.End > c.record.FaultsBegan && c.starved(span{e.Start, first.End})
		c.require(len(reached) == 0 || excused, shielded, "%s, from %v, reached %q, first in %+v", e.Flaw, e.Start, slices.Sorted(maps.Keys(reached)), first)
	case BadMigration:
		c.require(e.Verdict, shielded, "the migration of %q, from %v, was not judged bad", e.Label, e.Start)
	case Rewritten:
		c.require(e.Verdict && len(reached) == 0, agreed, "%q, from %v, reached %d cells, with the verdict %v", e.Label, e.Start, len(reached), e.Verdict)
	}
}

// starved says that for a whole second no GET succeeded, so that a rehearsal may have had too little to try.
func (c *checker) starved(during span) bool {
	times := []time.Duration{during.Start, during.End}
	for k, t := range c.record.tries() {
		if k.Get != "" && t.Status == http.StatusOK && during.Start < t.End && t.End < during.End {
			times = append(times, t.End)
		}
	}
	slices.Sort(times)
	for i := 1; i < len(times); i++ {
		if times[i]-times[i-1] > time.Second {
			return true
		}
	}
	return false
}

func (c *checker) checkRollbacks(e episode) {
	var made []string
	for i, run := range e.Rollbacks {
		if _, changed := run.changed(); changed {
			made = append(made, fmt.Sprint(run, run.Stdout))
		}
		lostTheRace := i < 2 && run.Exit == 1 && e.Rollbacks[1-i].Exit == 0
		c.require(run.Exit == 0 || lostTheRace || run.End > c.record.FaultsBegan, settled, "%v failed before any fault", run)
	}
	c.require(len(made) <= 1, settled, "more than one rollback changed the fleet: %v", made)
}

// checkInPlace demands that a rollback from the canary gives each cell its number and, without faults, moves no other cell.
func (c *checker) checkInPlace(e episode) {
	exposed, nodes, newest := map[string]bool{}, map[string]map[string]bool{}, 0
	var after []try
	for _, t := range c.record.tries() {
		if t.View == nil || t.Start < e.Undoing.Start || t.End > e.Undoing.End {
			continue
		}
		name := t.View.Cell
		if nodes[name] == nil {
			nodes[name] = map[string]bool{}
		}
		if nodes[name][t.Node] = true; e.ran(t) {
			exposed[name], newest = true, max(newest, t.Release)
		}
		if t.Start > e.undone() {
			after = append(after, t)
		}
	}
	for _, t := range after {
		c.require(t.Release > newest, stayed, "%+v has not the number of the rollback from release %d", t, newest)
	}
	for name, on := range nodes {
		c.require(len(on) == 1 || exposed[name] || e.End > c.record.FaultsBegan, stayed, "the rollback of %q moved %q: %v", e.Label, name, on)
	}
}

func (c *checker) checkAgain(e episode) {
	if run := e.Again; run != nil {
		told := strings.Contains(run.Stderr, "--force") || run.End > c.record.FaultsBegan
		c.require(run.Exit == 1 && told, barred, "%v was not refused after its verdict", run)
	}
}

func (c *checker) checkDryRun(e episode) {
	if e.DryRun == nil {
		return
	}
	c.require(e.Before == e.After, dry, "%v changed the history from %s to %s", e.DryRun, e.Before, e.After)
	for k, t := range c.record.tries() {
		c.require(!e.ran(t), dry, "%v was answered by the build of %v", k, e.DryRun)
	}
	want := map[Flaw]int{Dry: 0, BadReads: 1}[e.Flaw]
	c.require(e.DryRun.Exit == want || e.End > c.record.FaultsBegan && e.DryRun.Exit >= 0, dry, "%v of %s should exit %d", e.DryRun, e.Flaw, want)
}

func (c *checker) checkSpell(s spell) {
	for k, t := range c.record.tries() {
		if v := t.View; v != nil && s.Start < t.Start && t.End < s.End {
			c.require(v.Build == s.Build && v.Secret == s.Secret, restored, "%v ran %q with %q, not %+v", k, v.Build, v.Secret, s)
		}
	}
}
