package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/controller/restorer"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// The endpoints about restores.
const (
	// PlanRestore and PlanUndo only count. The second takes a rollback's number, and plans for the releases that it replaced.
	PlanRestore Endpoint[RestoreQuery, RestorePlan] = "/v1/restores/plan"
	PlanUndo    Endpoint[UndoQuery, UndoPlan]       = "/v1/restores/plan-undo"

	// BeginRestore answers once the restore's plan is saved, or after a while, or at once if it must wait for a rollout.
	// The ID is zero if the key has been spent on nothing.
	BeginRestore Endpoint[RestoreOrder, fleet.RestoreStatus] = "/v1/restores/begin"
	// CancelRestore reports whether the restore could still be cancelled. It has ended only once WatchRestore says so.
	CancelRestore Endpoint[Cancellation, bool] = "/v1/restores/cancel"
	// WatchRestore answers once the restore has ended, or after a moment.
	WatchRestore Endpoint[RestoreRef, fleet.RestoreStatus] = "/v1/restores/watch"
	Restores     Endpoint[Ref, []fleet.RestoreStatus]      = "/v1/restores"

	listPlanPath    = "/v1/restores/list-plan"
	listOutcomePath = "/v1/restores/list-outcome"
)

const (
	// LongestSurvey is how long the cells may take to count.
	LongestSurvey = 10 * time.Minute
	// undoPatience is how long a rollback's result waits for the count of what is to be undone.
	undoPatience = 3 * time.Second
	// beginPatience is how long BeginRestore waits for the plan, and watchPause how long WatchRestore waits for the end.
	beginPatience, watchPause = 5 * time.Second, 200 * time.Millisecond

	// MaxSelectionBytes bounds the names that limit a restore, as JSON, so that they fit in one call.
	MaxSelectionBytes = 32 << 20
)

var errUncounted = fleet.ConflictError("some cells' nodes did not count them in time, so nothing was changed: see `sluice status`")

// RestoreQuery asks what a restore would do.
type RestoreQuery struct {
	Ref
	Pin
	// The request's Cell and Selection are ignored.
	fleet.RestoreRequest
	// Names, unless empty, limits the restore to those cells.
	Names []string `json:"names,omitempty"`
	// Where, unless empty, limits it to the cells in which this statement returns a row.
	Where string `json:"where,omitempty"`
	// ForKey is the key under which the restore is to begin, if the operator has given one.
	ForKey string `json:"forKey,omitempty"`
	// WithLetters also counts the letters that it would break, which means opening every cell.
	WithLetters bool `json:"withLetters,omitempty"`
}

func (s *server) restoreQuery(ctx context.Context, q RestoreQuery) (restorer.Query, error) {
	for _, name := range q.Names {
		if err := keyspace.CheckName(name); err != nil {
			return restorer.Query{}, invalid("%v", err)
		}
	}
	return restorer.Query{Request: q.RestoreRequest, Names: q.Names, Where: q.Where, ForKey: q.ForKey}, s.Controller.AwaitTime(ctx, q.Scope.At)
}

func (q RestoreQuery) detail() string {
	if q.Where != "" {
		return RequestFlags(q.RestoreRequest) + " --where"
	}
	return RequestFlags(q.RestoreRequest)
}

// RequestFlags spells which writes a restore undoes, as a command takes it.
func RequestFlags(q fleet.RestoreRequest) string {
	flags := []string{PointFlags(q.Scope.Point)}
	if q.Undo != 0 {
		flags = []string{fmt.Sprint("--undo ", q.Undo)}
	}
	if q.Scope.Through > q.Scope.BeforeRelease {
		flags = append(flags, fmt.Sprint("--through-release ", q.Scope.Through))
	}
	return strings.Join(flags, " ")
}

// RestorePlan says what a restore would do.
type RestorePlan struct {
	Ref
	Pin
	fleet.RestoreRequest
	cellops.Reach
	// BrokenLetters is nil unless they were asked for.
	BrokenLetters *int `json:"brokenLetters,omitempty"`
	// UnknownCells has the names that were given, and are those of no cell.
	UnknownCells []string `json:"unknownCells,omitempty"`
	// Unmatched counts the cells that Where leaves out. It is nil without one.
	Unmatched *int `json:"unmatched,omitempty"`
	// After is the ID of the fleet's latest restore.
	After int `json:"after,omitempty"`
	// Repeats is the ID of an earlier restore that was asked to do the same. Joins says that it is still under way.
	Repeats int  `json:"repeats,omitempty"`
	Joins   bool `json:"joins,omitempty"`
	// Contested is the ID of an earlier restore whose cells have changed since. The restore is refused without Resume or Again, and the counts are those of Resume.
	Contested int `json:"contested,omitempty"`
	// SameProgram is the last of the releases that follow the scope's with its program, under other settings. Their writes stay.
	SameProgram int `json:"sameProgram,omitempty"`
	// Serving is the release that did the harm, if none has been asked to replace it. Waits says that one has, and is yet to reach every cell.
	Serving int  `json:"serving,omitempty"`
	Waits   bool `json:"waits,omitempty"`
	// Hold is set if it waits for a held group, and says which.
	Hold string `json:"hold,omitempty"`
}

// UndoQuery names a rollback.
type UndoQuery struct {
	Ref
	Pin
	Rollback int `json:"rollback"`
	// Uncounted asks only for the scope.
	Uncounted bool `json:"uncounted,omitempty"`
}

// UndoPlan is the restore that undoes the writes of the releases that a rollback replaced.
type UndoPlan struct {
	Scope cellops.Scope `json:"scope"`
	// Cells is nil if they could not be counted at once.
	Cells *int `json:"cells,omitempty"`
}

// RestoreOrder begins the restore of a plan.
type RestoreOrder struct {
	RestoreQuery
	// Key is the same in each attempt: the restore begins once.
	Key string `json:"key"`
	// After and Shown are the plan's.
	After int           `json:"after,omitempty"`
	Shown cellops.Reach `json:"shown"`
	// Idle says that the plan has nothing to do, or is that of the restore Same, and spends the key on that.
	Idle bool `json:"idle,omitempty"`
	Same int  `json:"same,omitempty"`
	// Contested is the plan's.
	Contested int `json:"contested,omitempty"`
}

// RestoreRef names a restore.
type RestoreRef struct {
	Ref
	Pin
	Restore int `json:"restore"`
}

func (r RestoreRef) detail() string { return fmt.Sprint("of restore ", r.Restore) }

// Cancellation ends a restore.
type Cancellation struct {
	RestoreRef
	// Force leaves its mail unsettled.
	Force bool `json:"force,omitempty"`
}

func (c Cancellation) detail() string {
	if c.Force {
		return "--force " + c.RestoreRef.detail()
	}
	return c.RestoreRef.detail()
}

// AwaitRestore returns a restore once it has ended, and calls see until then.
func (c *Client) AwaitRestore(ctx context.Context, ref RestoreRef, see func(fleet.RestoreStatus)) (fleet.RestoreStatus, error) {
	for {
		status, err := WatchRestore.Call(ctx, c, ref)
		if err != nil {
			return status, unlessDeleted(err, ref.Fleet)
		}
		see(status)
		if !status.Running() {
			return status, nil
		}
	}
}

// ListingLine is one line of a listing, and has one of its fields. The plan or the status comes first, then the cells, then the letters.
type ListingLine struct {
	Plan    *RestorePlan         `json:"plan,omitempty"`
	Status  *fleet.RestoreStatus `json:"status,omitempty"`
	Cell    *restore.Row         `json:"cell,omitempty"`
	Letters *restore.Letters     `json:"letters,omitempty"`
}

// ListPlan calls see with each line of what a restore would do.
func (c *Client) ListPlan(ctx context.Context, q RestoreQuery, see func(ListingLine) error) error {
	return readListing(ctx, c, listPlanPath, q, see)
}

// ListOutcome calls see with each line of what a restore has done.
func (c *Client) ListOutcome(ctx context.Context, ref RestoreRef, see func(ListingLine) error) error {
	return readListing(ctx, c, listOutcomePath, ref, see)
}

func readListing[In any](ctx context.Context, c *Client, path string, in In, see func(ListingLine) error) error {
	text, arriving := io.Pipe()
	defer text.Close()
	go func() { arriving.CloseWithError(download(ctx, c, path, in, arriving)) }()
	for lines := json.NewDecoder(text); ; {
		var line ListingLine
		err := lines.Decode(&line)
		if err == nil {
			err = see(line)
		}
		if err == io.EOF { //nolint:errorlint // An error that wraps it is that of a broken connection.
			return nil
		} else if err != nil {
			return err
		}
	}
}

func writeListing(w io.Writer, head ListingLine, rows []restore.Row, letters []restore.Letters) error {
	const linesPerWrite = 1000
	lines := []ListingLine{head}
	for i := range rows {
		lines = append(lines, ListingLine{Cell: &rows[i]})
	}
	for i := range letters {
		lines = append(lines, ListingLine{Letters: &letters[i]})
	}
	for some := range slices.Chunk(lines, linesPerWrite) {
		var text strings.Builder
		encoder := json.NewEncoder(&text)
		for _, line := range some {
			if err := encoder.Encode(line); err != nil {
				return err
			}
		}
		if _, err := io.WriteString(w, text.String()); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) mountRestore() {
	serve(s, PlanRestore, looks(Admin), func(ctx context.Context, q RestoreQuery) (RestorePlan, error) {
		if q.Where != "" { // Such a plan reads the cells.
			d, err := newDeed(ctx, q.Fleet, "fleet restore --dry-run", q)
			if err == nil {
				err = s.record(ctx, d)
			}
			if err != nil {
				return RestorePlan{}, err
			}
		}
		listing, err := s.planRestore(ctx, q)
		return listing.plan, err
	})
	serve(s, PlanUndo, looks(Deployer).onDashboard(), s.planUndo)
	serveStream(s, listPlanPath, touches(Admin, "fleet restore --list"), s.listPlan)
	serveStream(s, listOutcomePath, touches(Admin, "fleet restores, the cells"), s.listOutcome)
	serve(s, BeginRestore, acts(Admin, "fleet restore"), s.beginRestore)
	serve(s, CancelRestore, acts(Admin, "fleet restore --cancel"), func(ctx context.Context, c Cancellation) (bool, error) {
		_, restores, err := s.restorerOf(c.Fleet, c.Pin)
		if err != nil {
			return false, err
		}
		return restores.Cancel(ctx, c.Restore, c.Force)
	})
	serve(s, WatchRestore, looks(Admin), func(ctx context.Context, ref RestoreRef) (fleet.RestoreStatus, error) {
		restores, err := s.Controller.Restorer(ref.Fleet)
		if err != nil {
			return fleet.RestoreStatus{}, err
		}
		ctx, cancel := context.WithTimeoutCause(ctx, watchPause, tryAgain("the record of restores is being read"))
		defer cancel()
		return restores.Await(ctx, ref.Restore, hasEnded)
	})
	serve(s, Restores, looks(Admin), func(ctx context.Context, ref Ref) ([]fleet.RestoreStatus, error) {
		restores, err := s.Controller.Restorer(ref.Fleet)
		if err != nil {
			return nil, err
		}
		return restores.List(ctx)
	})
}

func hasEnded(r fleet.Restore) bool { return !r.Running() }

// restorerOf refuses a fleet that has no cells to restore.
func (s *server) restorerOf(name string, pin Pin) (fleet.Fleet, *restorer.Restorer, error) {
	f, err := s.Controller.Fleet(name)
	if err != nil {
		return f, nil, err
	}
	if len(f.Releases) == 0 || f.Deleted {
		return f, nil, fleet.ConflictError(name + " has no cells: it has no release yet, or is being deleted")
	}
	restores, err := s.Controller.Restorer(name)
	if err == nil { // It belongs to the fleet that had the name just now.
		err = s.checkPin(pin, name)
	}
	return f, restores, err
}

// plannedRestore is a plan with all that can be listed of it.
type plannedRestore struct {
	plan    RestorePlan
	preview restorer.Preview
}

func (s *server) planRestore(ctx context.Context, q RestoreQuery) (none plannedRestore, _ error) {
	query, err := s.restoreQuery(ctx, q)
	if err != nil {
		return none, err
	}
	f, restores, err := s.restorerOf(q.Fleet, q.Pin)
	if err != nil {
		return none, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, LongestSurvey, errUncounted)
	defer cancel()
	p, err := restores.Preview(ctx, query, q.WithLetters)
	plan := RestorePlan{
		Ref: q.Ref, Pin: Pin{f.ID}, RestoreRequest: p.Request, Reach: p.Plan.Reach(), UnknownCells: p.Plan.Unknown,
		After: p.After, Repeats: p.Same.Number, Joins: p.Same.Running(), Waits: p.Waits, Contested: p.Plan.Contested,
	}
	if p.Waits {
		plan.Hold = f.HoldBelow(max(f.RestoreFloor(p.Request.Scope), f.HeldFloor()))
	}
	if q.Where != "" {
		plan.Unmatched = &p.Plan.Unmatched
	}
	if q.WithLetters {
		plan.BrokenLetters = new(restore.CountLetters(p.Letters))
	}
	plan.SameProgram = f.LastWithProgramOf(p.Request.Scope)
	if through := p.Request.Scope.Through; through == f.Newest().Number {
		plan.Serving = through
	}
	return plannedRestore{plan, p}, err
}

func (s *server) listPlan(ctx context.Context, q RestoreQuery, w io.Writer) error {
	q.WithLetters = true
	planned, err := s.planRestore(ctx, q)
	if err != nil {
		return err
	}
	p := planned.preview
	return writeListing(w, ListingLine{Plan: &planned.plan}, p.Plan.Rows(p.Letters), restore.ListLetters(p.Letters))
}

func (s *server) listOutcome(ctx context.Context, ref RestoreRef, w io.Writer) error {
	_, restores, err := s.restorerOf(ref.Fleet, ref.Pin)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, LongestSurvey, errUncounted)
	defer cancel()
	report, err := restores.Report(ctx, ref.Restore)
	if err != nil {
		return err
	}
	return writeListing(w, ListingLine{Status: &report.Status}, report.Rows, restore.ListLetters(report.Letters))
}

// planUndo counts with the plan that the restore of its scope would have, but opens no cell: the nodes have only just been replaced.
func (s *server) planUndo(ctx context.Context, q UndoQuery) (undo UndoPlan, _ error) {
	f, err := s.Controller.Fleet(q.Fleet)
	if err != nil {
		return undo, err
	}
	rollback, _ := f.Release(q.Rollback)
	first, last := f.Undone(rollback)
	if rollback.RollbackTo == 0 || first > last {
		return undo, invalid("release %d is no rollback that replaced another program", q.Rollback)
	}
	undo.Scope = cellops.Scope{Point: cellops.Point{BeforeRelease: first}, Through: last}
	if q.Uncounted {
		_, err := f.RestoreScope(undo.Scope, s.now())
		return undo, err
	}
	ctx, cancel := context.WithTimeout(ctx, undoPatience)
	defer cancel()
	planned, err := s.planRestore(ctx, RestoreQuery{Ref: q.Ref, RestoreRequest: fleet.RestoreRequest{Scope: undo.Scope, Unopened: true}})
	if err == nil {
		undo.Cells = &planned.plan.Cells
	} else if errors.As(err, new(fleet.InvalidError)) { // There is no history to go back in.
		return undo, err
	}
	return undo, nil
}

func (s *server) beginRestore(ctx context.Context, o RestoreOrder) (none fleet.RestoreStatus, _ error) {
	query, err := s.restoreQuery(ctx, o.RestoreQuery)
	if err != nil {
		return none, err
	}
	if o.Key == "" {
		return none, errNoRestoreKey
	}
	_, restores, err := s.restorerOf(o.Fleet, o.Pin)
	if err != nil {
		return none, err
	}
	id, err := restores.Begin(ctx, restorer.Order{Query: query, Key: o.Key, After: o.After, Shown: o.Shown, Idle: o.Idle, Same: o.Same, Contested: o.Contested})
	if err != nil || id == 0 {
		return none, err
	}
	ctx, cancel := context.WithTimeout(ctx, beginPatience)
	defer cancel()
	return restores.Await(ctx, id, func(r fleet.Restore) bool {
		return r.Phase == fleet.RestoreWaiting && r.Awaited() != 0 || r.Planned() || !r.Running()
	})
}

var errNoRestoreKey = fleet.InvalidError("a restore needs a key that is the same in each attempt")
