package restorer

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"

	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/controller/restore/mail"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/letters"
)

// This file has what operators ask of a Restorer.

// Query asks for a restore.
type Query struct {
	// Request has neither Cell nor Selection. Those follow from Names, which limit the restore, and from Single, which makes it that of one cell.
	Request fleet.RestoreRequest
	Names   []string
	Single  bool
	// Where limits it to the cells in which this statement returns a row. It may quote users' data, so only those cells' IDs are saved.
	Where string
	// ForKey is the Key of the order that a Preview is for, if the operator has given one.
	ForKey string
}

func digest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:16])
}

// request returns the query's, with the cells that it is limited to.
func (q Query) request() (fleet.RestoreRequest, selection) {
	request, cells := q.Request, selectNames(q.Names)
	request.Cell, request.Selection = nil, ""
	switch {
	case q.Single:
		request.Cell = &cells[0].id
	case len(cells) > 0 || q.Where != "":
		all := []byte(q.Where)
		for _, c := range cells {
			all = append(all, c.id.Check[:]...)
		}
		request.Selection = digest(all)
	}
	return request, cells
}

// Preview is what a restore would do if it began now.
type Preview struct {
	// Request has been resolved.
	Request fleet.RestoreRequest
	Plan    restore.Plan
	Letters []letters.Break
	// After is the ID of the fleet's latest restore. Same is an earlier restore that was asked to do the same, if one stands.
	After int
	Same  fleet.Restore
	// Waits says that the restore would first wait for a rollout, in which its plan may grow.
	Waits bool
}

// Preview changes nothing. To find the letters, nodes must open each cell of the plan.
func (s *Restorer) Preview(ctx context.Context, q Query, withLetters bool) (p Preview, _ error) {
	ctx, cancel := s.within(ctx)
	defer cancel()
	all, err := s.all(ctx)
	if err != nil {
		return p, err
	}
	f, _ := s.Fleet.Record()
	request, cells := q.request()
	if p.Request, err = all.Resolve(f, request, s.Now()); err != nil {
		return p, err
	}
	if one := p.Request.Cell; one != nil && len(cells) == 0 {
		cells = selection{{id: *one}}
	}
	p.After = all.OfFleet().Number
	p.Same, _ = all.Same(p.Request)
	p.Waits = p.Request.Cell == nil && s.belowFloor(max(f.RestoreFloor(p.Request.Scope), f.HeldFloor()))
	var matched restore.Plan
	if q.Where != "" {
		// A repeat does what the first attempt did, so it reads no cell. Those may no longer have the statement's columns.
		repeat := Order{Query: Query{Request: p.Request, Names: q.Names, Where: q.Where}, Key: q.ForKey}
		if first, begun := all.WithKey(repeat.key(), s.Now()); begun {
			p.Same = first
			return p, nil
		}
		if matched, cells, err = s.matching(ctx, q); err != nil || len(cells) == 0 {
			p.Plan = matched
			return p, err
		}
	}
	p.Plan, err = s.planFor(ctx, s.each(func(string) {}), p.Request, cells)
	p.Plan.Unmatched, p.Plan.Unknown = matched.Unmatched, append(p.Plan.Unknown, matched.Unknown...)
	if p.Same.Running() { // The command only joins that one.
		p.Plan.Contested = 0
	}
	if err == nil && withLetters {
		p.Letters, err = mail.Preview(ctx, s.each(func(string) {}), mailPlan(p.Request, p.Plan.Moves()))
	}
	return p, err
}

var errWhereTooEarly = fleet.ConflictError("--where looks at the cells as they are now, and the release may yet harm more: wait until the rollout has reached every cell")

// matching returns the cells that a query's writes have touched, and in which its Where returns a row, or did for the restore that it resumes.
func (s *Restorer) matching(ctx context.Context, q Query) (plan restore.Plan, cells selection, _ error) {
	all, _, _, _ := s.look()
	f, _ := s.Fleet.Record()
	request, named := q.request()
	request, err := all.Resolve(f, request, s.Now())
	if err != nil {
		return plan, nil, err
	}
	if s.belowFloor(f.RestoreFloor(request.Scope)) {
		return plan, nil, errWhereTooEarly
	}
	if first, resumes := all.Resumed(request); resumes {
		cells, err = s.selection(ctx, first)
		return plan, cells, err
	}
	find := cellops.Find{Question: all.Question(f, request), Where: q.Where, KnowsLacks: true}
	plan, err = survey(ctx, s.each(func(string) {}), find, named, request, all.Precedents(f, request))
	if err == nil && plan.Undecided != "" {
		return plan, nil, fleet.InvalidError(plan.Undecided)
	}
	for _, e := range plan.Entries {
		cells = append(cells, selected{e.Cell, e.Name})
	}
	return plan, cells, err
}

// selectionOf returns the cells that an order is limited to. An order that has nothing left to begin needs none.
func (s *Restorer) selectionOf(ctx context.Context, o Order) (selection, error) {
	_, cells := o.request()
	if _, begun, err := s.WithKey(ctx, o); err != nil || begun || o.Idle || o.Where == "" {
		return cells, err
	}
	_, cells, err := s.matching(ctx, o.Query)
	return cells, err
}

// belowFloor reports whether some cells may be on a release before the floor.
func (s *Restorer) belowFloor(floor int) bool {
	nodes := s.Fleet.Nodes()
	return floor != 0 && restore.Unserved(nodes.holders(), nodes.Stranded, sweep.Everywhere, floor) != ""
}

// Order begins a restore.
type Order struct {
	Query
	// Key makes it take effect once. After and Shown are from its Preview.
	Key   string
	After int
	Shown cellops.Reach
	// Idle says that the Preview found nothing to do, or only to follow the restore Same. The order then
	// just spends its key, on that restore if Same is set, so that no later attempt does anything.
	Idle bool
	Same int
	// Contested is from the Preview's plan. The order is then refused, unless its key shows that it is a repeat.
	Contested int
}

// key binds the order's to what was asked, since one key may serve all the commands of a job.
// A time that was given as a distance counts as that distance, which is the same in each attempt.
func (o Order) key() string {
	q, _ := o.request()
	at := q.Scope.At.Unix()
	if q.Ago != 0 {
		at = 0
	}
	terms := []any{o.Key, q.Undo, q.Scope.BeforeRelease, q.Scope.Through, at, q.Ago, q.Cell, q.Selection, q.SkipLaterWrites, q.IncludeMigrated, q.IncludeDeleted, q.Again}
	if q.IncludeUnknown { // Keys are stored, so a term that is not set must leave them as they were.
		terms = append(terms, "includeUnknown")
	}
	if q.Resume != 0 {
		terms = append(terms, "resume", q.Resume)
	}
	// It cannot fail for these types.
	asked, _ := json.Marshal(terms)
	return digest(asked)
}

// WithKey returns the restore that an earlier attempt at an order has begun, if one has.
func (s *Restorer) WithKey(ctx context.Context, o Order) (fleet.Restore, bool, error) {
	all, err := s.all(ctx)
	r, found := all.WithKey(o.key(), s.Now())
	return r, found, err
}

// Begin returns the ID of a restore that is in the store. If the same one has just been begun, or is under way, it returns that.
// It returns zero if this attempt or an earlier one has spent the key on nothing.
func (s *Restorer) Begin(ctx context.Context, o Order) (id int, _ error) {
	ctx, cancel := s.within(ctx)
	defer cancel()
	request, _ := o.request()
	cells, err := s.selectionOf(ctx, o)
	if err != nil {
		return 0, err
	}
	// An empty selection would stand for all cells.
	o.Idle = o.Idle || request.Selection != "" && len(cells) == 0
	wholeFleet := false
	_, err = s.update(ctx, func(all fleet.Restores) (fleet.Restores, error) {
		f, _ := s.Fleet.Record()
		// What an earlier attempt has done stands, even if the request would be refused by now.
		earlier, begun := all.WithKey(o.key(), s.Now())
		id, wholeFleet = earlier.Number, begun && earlier.Cell == nil
		switch {
		case begun, all.IsIdle(o.key()):
			return all, nil
		case o.Contested != 0:
			return all, request.ContestedBy(o.Contested)
		case o.Idle:
			id = o.Same
			return all.Spend(fleet.SpentKey{Key: o.key(), Joined: id, At: s.Now(), Single: o.Single}), nil
		}
		resolved, err := all.Resolve(f, request, s.Now())
		if err != nil {
			return all, err
		}
		r := restore.New(f, resolved, o.key(), o.Shown, s.Now())
		wholeFleet = r.Cell == nil
		joined, joins, err := all.Admit(f, r, o.After)
		if err != nil {
			return all, err
		}
		if joins {
			id = joined.Number
			return all.Spend(fleet.SpentKey{Key: o.key(), Joined: id, At: s.Now(), Single: o.Single}), nil
		}
		r.Number = max(all.NextID(f), f.LastRestore+1)
		if _, behind := all.Ahead(r.Number); !behind && !s.belowFloor(r.Awaited()) {
			r = restore.AfterWaiting(r, s.Now())
		}
		if r.Selection != "" {
			r.Selected, err = saveList(ctx, s.Store, r.Number, cells.ids())
		}
		id = r.Number
		return all.Add(r), err
	})
	if err != nil || id == 0 {
		return id, err
	}
	return id, s.Fleet.Amend(ctx, func(f fleet.Fleet) fleet.Fleet {
		if f.LastRestore = max(f.LastRestore, id); wholeFleet {
			return f.ForRestore()
		}
		return f
	})
}

// Lend lets the restore of a single cell use its name, until the function that it returns is called. That spares reading the history of its whole range.
func (s *Restorer) Lend(name string) (takeBack func()) {
	id := cellops.IDOf(name)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.names[id] = name
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.names, id)
	}
}

// nameOf returns nothing unless the name has been lent.
func (s *Restorer) nameOf(id cellops.CellID) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.names[id]
}

// Await describes a restore once ready holds for it, or else as it is when ctx ends.
func (s *Restorer) Await(ctx context.Context, id int, ready func(fleet.Restore) bool) (fleet.RestoreStatus, error) {
	all, err := s.await(ctx, func(all fleet.Restores) bool {
		r, found := all.Get(id)
		return !found || ready(r)
	})
	if _, found := all.Get(id); err != nil && (!found || s.ctx.Err() != nil) {
		return fleet.RestoreStatus{}, err
	}
	f, _ := s.Fleet.Record()
	r, err := all.Known(f, id)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.status(r), err
}

// Cancel has a restore take no more cells. It reports whether the restore could still be cancelled, or had been.
func (s *Restorer) Cancel(ctx context.Context, id int, force bool) (cancelled bool, _ error) {
	ctx, cancel := s.within(ctx)
	defer cancel()
	_, err := s.update(ctx, func(all fleet.Restores) (fleet.Restores, error) {
		f, _ := s.Fleet.Record()
		r, err := all.Known(f, id)
		r = r.Cancel(force)
		cancelled = r.Cancelled
		return all.With(r), err
	})
	return cancelled, err
}

// List describes the restores that are remembered, the newest first.
func (s *Restorer) List(ctx context.Context) ([]fleet.RestoreStatus, error) {
	all, err := s.all(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	list := make([]fleet.RestoreStatus, 0, len(all.List))
	for _, r := range slices.Backward(all.List) {
		list = append(list, s.status(r))
	}
	return list, err
}

// Report is what a restore has done.
type Report struct {
	Status  fleet.RestoreStatus
	Rows    []restore.Row
	Letters []letters.Break
}

// Report reads a restore's saved lists, and asks nodes for the names. Cells that have been purged are left out.
func (s *Restorer) Report(ctx context.Context, id int) (report Report, err error) {
	ctx, cancel := s.within(ctx)
	defer cancel()
	if report.Status, err = s.Await(ctx, id, func(fleet.Restore) bool { return true }); err != nil {
		return report, err
	}
	r := report.Status.Restore
	entries, err := loadList[restore.Entry](ctx, s.Store, id, r.Plan)
	if err != nil {
		return report, err
	}
	if report.Letters, err = loadList[letters.Break](ctx, s.Store, id, r.Letters); err != nil {
		return report, err
	}
	var ids []cellops.CellID
	for _, e := range entries {
		ids = append(ids, e.Cell)
	}
	for _, b := range report.Letters {
		ids = append(ids, b.From, b.To)
	}
	named, err := nameCells(ctx, s.each(func(string) {}), r, s.question(r).Start(), ids)
	if err != nil {
		return report, err
	}
	report.Rows = restore.Outcomes(entries, report.Letters, named)
	if f, _ := s.Fleet.Record(); !r.Running() && r.Began.Before(f.HistorySince(s.Now())) { // Only its commits show which cells it has reached.
		for i, row := range report.Rows {
			if row.Action == restore.Restore && row.Outcome == restore.NotRestored {
				report.Rows[i].Outcome = restore.OutcomeUnknown
			}
		}
	}
	return report, nil
}
