package restore

import (
	"slices"
	"strconv"
	"time"

	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/undo"
)

// This file has the fleet on which TestRepeatsKeepToTheirRule plays. It joins the product's decisions as a controller and its nodes do.

// write is one thing that a cell can have. An import's has no release.
type write struct {
	serial, release, step int
	at                    time.Time
}

type modelCell struct {
	name    string
	release int
	steps   cellops.Steps
	// states has the writes of the cell before each step, and after the last. They are nil if it does not exist.
	states [][]write
	// writes has all that the app has ever made.
	writes []write
}

func (c *modelCell) content() []write { return c.states[len(c.steps)] }

func (c *modelCell) commit(now time.Time, origin cellops.Origin, content []write) {
	n := uint64(len(c.steps))
	c.steps = append(c.steps, cellops.Step{
		Stamp: cellops.Stamp{At: now.Unix(), Release: c.release}, Origin: origin,
		From: n, To: n + 1, Commits: 1, Existed: c.content() != nil, Exists: content != nil,
	})
	c.states = append(c.states, content)
}

func (c *modelCell) stepsSince(p cellops.Point) cellops.Steps {
	first := slices.IndexFunc(c.steps, func(s cellops.Step) bool { return p.Precedes(s.Stamp) })
	if first < 0 {
		return nil
	}
	return c.steps[first:]
}

// hasChanged reports whether the cell is not as it was at a scope's time, and has had no commit that the scope leaves out.
func (c *modelCell) hasChanged(s cellops.Scope) bool {
	then := c.states[len(c.steps)-len(c.stepsSince(s.Point))]
	late := !s.Until.IsZero() && len(c.stepsSince(cellops.Point{At: s.Until})) > 0
	return !late && !slices.Equal(then, c.content())
}

type world struct {
	f     fleet.Fleet
	all   fleet.Restores
	now   time.Time
	cells []*modelCell
	// serial counts what has happened.
	serial int
	plans  map[int]*Plan
	// moves has the cells that a restore is yet to take.
	moves map[int][]cellops.Move
}

func newWorld(names ...string) *world {
	w := &world{now: began, plans: map[int]*Plan{}, moves: map[int][]cellops.Move{}}
	w.f = fleet.Fleet{Name: "notes", Spec: fleet.DefaultSpec(), Created: began.Add(-time.Hour)}
	w.release(0)
	for _, name := range names {
		w.cells = append(w.cells, &modelCell{name: name, release: 1, states: [][]write{nil}})
	}
	return w
}

// release deploys a new program, or rolls back. Cells move to it one by one.
func (w *world) release(rollbackTo int) {
	r := fleet.Release{Number: len(w.f.Releases) + 1, RollbackTo: rollbackTo, Created: w.now}
	r.Digest = strconv.Itoa(r.Number)
	if target, found := w.f.Release(rollbackTo); found {
		r.Digest = target.Digest
	}
	w.f.Releases = append(w.f.Releases, r)
}

func (w *world) reached(release int) bool {
	return !slices.ContainsFunc(w.cells, func(c *modelCell) bool { return c.release < release })
}

func (w *world) move(c *modelCell) {
	c.release = w.f.Newest().Number
	if w.reached(c.release) && !w.f.Progress.Reached(c.release) {
		w.f.Progress = w.f.Progress.After(c.release, fleet.Completed{}).EndTrial()
	}
}

func (w *world) next() int {
	w.serial++
	return w.serial
}

func (w *world) write(c *modelCell) {
	made := write{w.next(), c.release, len(c.steps), w.now}
	c.writes = append(c.writes, made)
	c.commit(w.now, cellops.Origin{Maker: cellops.ByApp, Impact: cellops.DataChanged}, append(slices.Clip(c.content()), made))
}

func (w *world) replace(c *modelCell, content ...write) {
	c.commit(w.now, cellops.Origin{Maker: cellops.ByOperator, Impact: cellops.Replaced}, content)
}

// selected returns the cells that a request is limited to. Its Selection is the name of one.
func (w *world) selected(q fleet.RestoreRequest) []*modelCell {
	return slices.DeleteFunc(slices.Clone(w.cells), func(c *modelCell) bool {
		return q.Cell != nil && *q.Cell != cellops.IDOf(c.name) || q.Selection != "" && q.Selection != c.name
	})
}

func (w *world) plan(q fleet.RestoreRequest) (plan Plan) {
	question := w.all.Question(w.f, q)
	var found cellops.Found
	for _, c := range w.selected(q) {
		if f := undo.Find(c.name, c.stepsSince(question.Start()), question); f.Verdict != cellops.Untouched {
			found.Findings = append(found.Findings, f)
		}
	}
	plan.Add(found, q, w.all.Precedents(w.f, q))
	return plan
}

// begin returns the ID of a new restore, or zero.
func (w *world) begin(q fleet.RestoreRequest, shown Plan) int {
	r := New(w.f, q, "", shown.Reach(), w.now)
	if shown.Reach().Cells == 0 && w.reached(r.Floor) {
		return 0
	}
	if _, joins, err := w.all.Admit(w.f, r, w.all.OfFleet().Number); joins || err != nil {
		return 0
	}
	r.Number = w.all.NextID(w.f)
	w.all = w.all.Add(r)
	return r.Number
}

func (w *world) await(second time.Time) {
	if second.After(w.now) {
		w.now = second
	}
}

// advance has a restore make its next move, and reports whether it could. It calls took before a cell goes back to before a step.
func (w *world) advance(id int, planned func(Plan), took func(c *modelCell, to int)) bool {
	r, _ := w.all.Get(id)
	switch r.Phase {
	case fleet.RestoreWaiting:
		if _, behind := w.all.Ahead(id); behind || !w.reached(r.Floor) {
			return false
		}
		r = AfterWaiting(r, w.now)
	case fleet.RestoreHolding:
		r = AfterHolding(r, w.now)
	case fleet.RestorePlanning:
		if plan := w.plans[id]; plan != nil {
			r, w.moves[id] = AfterPlanning(r, *plan, fleet.SavedList{Tag: "plan"}, w.now), plan.Moves()
			break
		}
		w.await(r.Scope.Until)
		w.plans[id] = new(w.plan(r.RestoreRequest))
		if w.plans[id].Contested != 0 {
			r = Abandoned(r, "contested")
			break
		}
		planned(*w.plans[id])
	case fleet.RestoreRestoring:
		w.await(r.Began)
		if len(w.moves[id]) == 0 {
			r = Advanced(r, Progress{Progress: sweep.Progress{Finished: true}})
			break
		}
		m := w.moves[id][0]
		w.moves[id] = w.moves[id][1:]
		c := w.selected(fleet.RestoreRequest{Cell: &m.Cell})[0]
		if outcome, origin := (undo.Order{ID: id, From: m.From, To: m.To, SkipLaterWrites: r.SkipLaterWrites}).Check(c.steps); outcome == undo.Restored {
			took(c, int(m.To.Commit))
			c.commit(w.now, origin, c.states[m.To.Commit])
		}
	case fleet.RestoreSettling, fleet.RestoreReleasing:
		r = AfterReleasing(r, w.now)
	default:
		return false
	}
	w.all = w.all.With(r)
	return true
}

// flood has as many restores of other cells as a fleet remembers. They are those of one cell each, or of a file's cells.
func (w *world) flood(single bool) {
	r := fleet.Restore{Phase: fleet.RestoreDone, Plan: fleet.SavedList{Tag: "plan"}, Began: w.now, Ended: w.now}
	r.Scope.At, r.Selection = began.Add(-time.Minute), "others"
	if single {
		r.Cell, r.Selection = new(cellops.IDOf("other")), ""
	}
	w.all.List = slices.Clone(w.all.List)
	for range fleet.MaxRestores - len(w.all.List) { // Add would copy the list each time.
		w.all.Last++
		r.Number = w.all.Last
		w.all.List = append(w.all.List, r)
	}
	for range 20 {
		r.Number = w.all.NextID(w.f)
		w.all = w.all.Add(r)
	}
}
