package restore

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

var stories = flag.Uint64("stories", 2000, "how many seeds TestRepeatsKeepToTheirRule plays")

// run is what an operator has seen of one restore.
type run struct {
	fleet.RestoreRequest
	id       int
	complete bool
	// planned is the serial at which it looked at the cells.
	planned int
	// undid has the writes that it went back over, in each cell that it reached.
	undid map[*modelCell][]write
	// took has the latest serial when it reached each.
	took map[*modelCell]int
}

// witness knows the cells' content and the commands, and nothing of lineages or of what nodes are asked.
type witness struct {
	*world
	t      *testing.T
	random *rand.Rand
	story  []string
	runs   []*run
	asked  []fleet.RestoreRequest
	// seen counts the cases of the rule that were put to the test.
	seen map[string]int
}

func (w *witness) tell(words ...any) {
	w.story = append(w.story, fmt.Sprintf("%v: %s", w.now.Sub(began), fmt.Sprintln(words...)))
}

func (w *witness) stands(r *run) bool { return w.stoodBefore(r, math.MaxInt) }

func (w *witness) stoodBefore(r *run, id int) bool {
	return r.id < id && !slices.ContainsFunc(w.runs, func(u *run) bool {
		return u.Undo == r.id && u.complete && u.Selection == "" && !u.SkipLaterWrites && w.stoodBefore(u, id)
	})
}

func aimOf(q fleet.RestoreRequest) string {
	return fmt.Sprint("undo ", q.Undo, " at ", max(q.Scope.At.Unix()-began.Unix(), -1), " releases ", q.Scope.BeforeRelease, q.Scope.Through)
}

func (w *witness) describe(q fleet.RestoreRequest) string {
	text := fmt.Sprint(aimOf(q), " single ", q.Cell != nil, " of")
	for _, c := range w.selected(q) {
		text += " " + c.name
	}
	return text
}

func (w *witness) isForgotten(r *run) bool {
	_, remembered := w.all.Get(r.id)
	return !remembered
}

// earlier returns the runs of a request that no undo has reversed. A forgotten one of a single cell counts as far as that cell's history can show it.
func (w *witness) earlier(q fleet.RestoreRequest) []*run {
	return slices.DeleteFunc(slices.Clone(w.runs), func(r *run) bool {
		traceless := r.Selection != "" || r.Cell != nil && (len(r.undid) == 0 || r.Scope.Through == w.f.Newest().Number)
		return q.Again || traceless && w.isForgotten(r) || r.planned == 0 || w.describe(r.RestoreRequest) != w.describe(q) || !w.stands(r)
	})
}

// judge holds the plan for one cell against the rule:
//
//   - The first restore to a time takes each cell that is not as it was then.
//   - After a finished run no cell is taken, unless the releases in question have been replaced since, or a run before it has been undone.
//   - Otherwise a cell is taken if it has a write of theirs that no earlier run has undone, or has finished after.
//     With Resume it is left, if such a write is older than a run that has taken the cell.
//   - For nothing else is a cell taken that an earlier run has taken, or that was imported after one had looked at it.
func (w *witness) judge(q fleet.RestoreRequest, c *modelCell, taken bool) {
	earlier := w.earlier(q)
	alike := func(r *run) bool {
		return w.describe(r.RestoreRequest) == w.describe(q) && r.SkipLaterWrites == q.SkipLaterWrites && r.IncludeDeleted == q.IncludeDeleted
	}
	finishes := func(r *run) bool {
		reopened := slices.ContainsFunc(w.runs, func(before *run) bool {
			return before.planned != 0 && w.describe(before.RestoreRequest) == w.describe(q) && w.stoodBefore(before, r.id) && !w.stands(before)
		})
		return r.complete && alike(r) && !reopened
	}
	inTime := func(bad write, s cellops.Scope) bool { return s.Until.IsZero() || bad.at.Before(s.Until) }
	inScope := func(bad write) bool {
		return max(q.Scope.BeforeRelease, 1) <= bad.release && bad.release <= q.Scope.Through && inTime(bad, q.Scope)
	}
	missed := slices.ContainsFunc(c.content(), func(bad write) bool {
		dealtWith := func(r *run) bool {
			return slices.Contains(r.undid[c], bad) || finishes(r) && bad.serial < r.planned && inTime(bad, r.Scope)
		}
		return inScope(bad) && !slices.ContainsFunc(earlier, dealtWith)
	})
	importedAfter := func(r *run) bool {
		return slices.ContainsFunc(c.content(), func(file write) bool { return file.release == 0 && file.serial > r.planned })
	}
	expect := func(want bool, why string) {
		if w.seen[why]++; taken != want {
			w.t.Fatalf("%s\n%+v: taking %s is %t, though %s. It has %v", strings.Join(w.story, ""), q, c.name, taken, why, c.content())
		}
	}
	finished, replaced := slices.ContainsFunc(earlier, finishes), q.Scope.Through != 0 && q.Scope.Through < w.f.Newest().Number
	wasDeleted := slices.ContainsFunc(c.steps, func(s cellops.Step) bool { return s.Maker == cellops.ByOperator && !s.Exists })
	tookAndForgot := slices.ContainsFunc(w.runs, func(r *run) bool { return r.undid[c] != nil && w.isForgotten(r) })
	isFirst := !slices.ContainsFunc(w.runs, func(r *run) bool { return r.planned != 0 && (aimOf(r.RestoreRequest) == aimOf(q) || w.isForgotten(r)) })
	completed := slices.ContainsFunc(earlier, func(r *run) bool { return r.complete && alike(r) })
	resumes := q.Resume != 0 && slices.ContainsFunc(w.runs, func(r *run) bool {
		goesBackOver := slices.ContainsFunc(c.content(), func(bad write) bool { return inScope(bad) && bad.serial <= r.took[c] })
		return r.undid[c] != nil && goesBackOver && (completed || w.isForgotten(r) || aimOf(r.RestoreRequest) == aimOf(q) && w.stands(r))
	})
	switch {
	case missed && resumes:
		expect(false, "the operator has asked for the cells of earlier runs to be left")
	case !q.Scope.At.IsZero() && isFirst && (q.IncludeDeleted || !wasDeleted) && c.hasChanged(q.Scope):
		expect(true, "it has changed since the time")
	case finished && !replaced:
		expect(false, "an earlier run has finished")
	case missed && (q.SkipLaterWrites || q.Cell != nil && tookAndForgot): // A forgotten restore may pass for a run.
	case missed && len(earlier) == 0:
		expect(true, "it has a bad write")
	case missed:
		expect(true, "the earlier runs have missed a bad write")
	case q.Scope.Through != 0 && q.IncludeDeleted && wasDeleted: // It may have had one when it was deleted.
	case finished:
		expect(false, "the releases have not written to it since a finished run")
	case slices.ContainsFunc(earlier, func(r *run) bool { return r.undid[c] != nil }):
		expect(false, "an earlier run has taken it")
	case q.Cell == nil && q.Scope.Through == 0 && slices.ContainsFunc(earlier, importedAfter):
		expect(false, "it was imported since an earlier run")
	}
}

func (w *witness) judgePlan(q fleet.RestoreRequest, plan Plan) {
	for _, c := range w.selected(q) {
		w.judge(q, c, slices.ContainsFunc(plan.Entries, func(e Entry) bool { return e.Take && e.Name == c.name }))
	}
}

func (w *witness) command(asked fleet.RestoreRequest) {
	q, err := w.all.Resolve(w.f, asked, w.now)
	if same, _ := w.all.Same(q); err != nil || same.Running() {
		return
	}
	if !asked.Again {
		w.asked = append(w.asked, asked)
	}
	plan := w.plan(q)
	refused := plan.Contested != 0
	if refused { // The operator does as the refusal says, or leaves it at that.
		w.tell("refused for restore", plan.Contested)
		named := w.runs[slices.IndexFunc(w.runs, func(r *run) bool { return r.id == plan.Contested })]
		tookNone := !slices.ContainsFunc(w.runs, func(r *run) bool {
			return (r == named || named.complete) && slices.ContainsFunc(w.selected(q), func(c *modelCell) bool { return r.undid[c] != nil })
		})
		if q.Again || tookNone || !w.isForgotten(named) && (aimOf(named.RestoreRequest) != aimOf(q) || !w.stands(named)) {
			w.t.Fatalf("%s\n%+v is refused for nothing", strings.Join(w.story, ""), q)
		}
		asked.Resume = plan.Contested
		if q, err = w.all.Resolve(w.f, asked, w.now); err != nil {
			w.t.Fatalf("%s\nthe advice of the refusal fails: %v", strings.Join(w.story, ""), err)
		}
		plan = w.plan(q)
	}
	if !slices.ContainsFunc(w.all.List, fleet.Restore.Running) {
		w.judgePlan(q, plan)
	}
	if refused && (q.Cell != nil || w.random.IntN(3) == 0) {
		return
	}
	id := w.begin(q, plan)
	w.tell("restore", id, w.describe(q), "again", q.Again, "skip", q.SkipLaterWrites, "deleted", q.IncludeDeleted)
	if id != 0 {
		w.runs = append(w.runs, &run{RestoreRequest: q, id: id, undid: map[*modelCell][]write{}, took: map[*modelCell]int{}})
	}
}

func (w *witness) step(r *run) bool {
	went := w.advance(r.id, func(plan Plan) {
		w.tell("restore", r.id, "plans", len(plan.Moves()), "cells")
		stored, _ := w.all.Get(r.id)
		w.judgePlan(stored.RestoreRequest, plan)
		r.RestoreRequest, r.planned = stored.RestoreRequest, w.next()
	}, func(c *modelCell, to int) {
		w.tell("restore", r.id, "takes", c.name)
		r.took[c] = w.serial
		r.undid[c] = slices.DeleteFunc(append([]write{}, c.writes...), func(made write) bool { return made.step < to })
	})
	if now, _ := w.all.Get(r.id); went && !now.Running() {
		w.tell("restore", r.id, "ends")
		if r.complete = now.Complete(); !now.Planned() {
			r.planned = 0
		}
	}
	return went
}

func pick[T any](random *rand.Rand, among []T) T { return among[random.IntN(len(among))] }

func (w *witness) newRequest() (q fleet.RestoreRequest) {
	switch kind := w.random.IntN(3); {
	case kind == 0 && len(w.runs) > 0:
		q.Undo = pick(w.random, w.runs).id
	case kind == 1:
		q.Scope.BeforeRelease, q.SkipLaterWrites = 1+w.random.IntN(len(w.f.Releases)), w.random.IntN(6) == 0
	default:
		q.Scope.At = began.Add(time.Duration(w.random.Int64N(int64(w.now.Sub(began)) + 1))).Truncate(time.Second)
	}
	q.IncludeDeleted, q.Again = w.random.IntN(4) == 0, w.random.IntN(10) == 0
	switch name, limit := pick(w.random, w.cells).name, w.random.IntN(4); {
	case limit == 0 && q.Undo == 0:
		q.Cell, q.IncludeDeleted, q.SkipLaterWrites = new(cellops.IDOf(name)), true, false
	case limit == 1:
		q.Selection = name
	}
	return q
}

func (w *witness) play() {
	c := pick(w.random, w.cells)
	running := slices.DeleteFunc(slices.Clone(w.runs), func(r *run) bool {
		now, _ := w.all.Get(r.id)
		return !now.Running()
	})
	w.now = w.now.Add(time.Duration(w.random.IntN(3)) * 400 * time.Millisecond)
	switch dice := w.random.IntN(100); {
	case dice < 22:
		w.write(c)
		w.tell("release", c.release, "writes", w.serial, "to", c.name)
	case dice < 25:
		w.replace(c, write{serial: w.next()})
		w.tell("import", w.serial, "over", c.name)
	case dice < 27:
		w.replace(c)
		w.tell("delete", c.name)
	case dice < 30:
		w.release(w.random.IntN(len(w.f.Releases)))
		w.tell("release", w.f.Newest().Number, "rolls back to", w.f.Newest().RollbackTo)
	case dice < 40:
		w.move(c)
	case dice < 50:
		w.command(w.newRequest())
	case dice < 64 && len(w.asked) > 0:
		w.command(pick(w.random, w.asked))
	case dice == 64 && w.random.IntN(20) == 0:
		w.flood(w.random.IntN(2) == 0)
		w.tell("flood")
	case len(running) == 0:
	case dice < 69:
		r, _ := w.all.Get(pick(w.random, running).id)
		w.all = w.all.With(r.Cancel(false))
		w.tell("cancel", r.Number)
	default:
		for r := pick(w.random, running); w.step(r) && w.random.IntN(5) > 0; {
		}
	}
}

// Operators deploy, roll back, import, restore, cancel, undo and repeat, in any order and in the midst of each other's restores.
func TestRepeatsKeepToTheirRule(t *testing.T) {
	testkit.Slow(t)
	seen := map[string]int{}
	for seed := range *stories {
		w := &witness{world: newWorld("a", "b"), t: t, random: rand.New(rand.NewPCG(seed, 0)), seen: seen}
		w.tell("seed", seed)
		for range 100 {
			w.play()
		}
	}
	if len(seen) != 8 {
		t.Errorf("only these cases came up: %v", seen)
	}
	t.Log(seen)
}
