package admin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/controller/restorer"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// The endpoints about one cell's past. A query and an export take a point too.
const (
	CellHistory Endpoint[CellRef, cellops.History]      = "/v1/cells/history"
	RestoreCell Endpoint[CellRestoration, RestoredCell] = "/v1/restores/cell"
)

// IdleBefore says why a restore does not begin under a key that is spent.
const IdleBefore = "the same command with this key has already found nothing to restore"

// CellRestoration asks for a cell to be made as it was at its target's point.
type CellRestoration struct {
	CellRef
	// Key is the same in each attempt: the restore takes effect once.
	Key string `json:"key"`
	// These are as in a RestoreQuery.
	Through         int           `json:"through,omitempty"`
	Ago             time.Duration `json:"ago,omitempty"`
	IncludeUnknown  bool          `json:"includeUnknown,omitempty"`
	IncludeMigrated bool          `json:"includeMigrated,omitempty"`
	Again           bool          `json:"again,omitempty"`
	DryRun          bool          `json:"dryRun,omitempty"`
}

func (c CellRestoration) detail() string {
	if c.DryRun {
		return c.CellRef.detail() + " --dry-run"
	}
	return c.CellRef.detail()
}

// RestoredCell is what a CellRestoration did, or in a dry run would do.
type RestoredCell struct {
	// ID is the restore's. It is zero if none has begun.
	ID    int           `json:"id,omitempty"`
	Scope cellops.Scope `json:"scope"`
	// Unchanged says that the cell is left as it is, and Reason why. With Repeated, the restore of that ID has already done the same.
	Unchanged bool   `json:"unchanged,omitempty"`
	Reason    string `json:"reason,omitempty"`
	Repeated  bool   `json:"repeated,omitempty"`
	// Deleted says that the cell did not exist then, and LosesLater that it loses other writes too.
	Deleted    bool `json:"deleted,omitempty"`
	LosesLater bool `json:"losesLaterWrites,omitempty"`
	// Undo is the second at whose start the cell was as the restore found it. It is zero if the history does not show that.
	Undo          time.Time `json:"undo,omitzero"`
	BrokenLetters int       `json:"brokenLetters,omitempty"`
	DryRun        bool      `json:"dryRun,omitempty"`
	// Letters lists the broken ones, in a dry run.
	Letters []restore.Letters `json:"letters,omitempty"`
}

func (c CellRef) detail() string { return PointFlags(c.Past) }

// PointFlags spells a point as a command takes it.
func PointFlags(p cellops.Point) string {
	switch {
	case p.IsZero():
		return ""
	case p.At.IsZero():
		return fmt.Sprint("--before-release ", p.BeforeRelease)
	}
	return "--at " + p.At.UTC().Format(time.RFC3339)
}

func (s *server) mountHistory() {
	serve(s, CellHistory, touches(Admin, "cell history"), func(ctx context.Context, c CellRef) (cellops.History, error) {
		history, err := atHolder(ctx, s, c, func(ctx context.Context, n cellops.Node) (cellops.History, error) { return n.History(ctx, c.Cell) })
		if err != nil {
			return history, err
		}
		f, err := s.Controller.Fleet(c.Fleet)
		if since := f.AcrossJumps(s.Controller.Time()).HistorySince(s.now()); since.After(history.Since) {
			history.Since = since
		}
		history.Writers = append([]cellops.Writer{}, history.Writers...)
		return history, err
	})
	serve(s, RestoreCell, acts(Admin, "cell restore"), s.restoreCell)
	s.mountRestore()
}

// restoreCell returns once the restore has ended. Nothing begins for a cell that it would leave as it is.
func (s *server) restoreCell(ctx context.Context, c CellRestoration) (none RestoredCell, _ error) {
	if err := keyspace.CheckName(c.Cell); err != nil {
		return none, invalid("%v", err)
	}
	if c.Key == "" {
		return none, errNoRestoreKey
	}
	_, restores, err := s.restorerOf(c.Fleet, c.Pin)
	if err != nil {
		return none, err
	}
	defer restores.Lend(c.Cell)()
	order := restorer.Order{Key: c.Key, Query: restorer.Query{
		Names: []string{c.Cell}, Single: true,
		// To name a cell is to ask for it, even if it has been deleted.
		Request: fleet.RestoreRequest{
			Scope: cellops.Scope{Point: c.Past, Through: c.Through}, Ago: c.Ago, Again: c.Again,
			IncludeMigrated: c.IncludeMigrated, IncludeUnknown: c.IncludeUnknown, IncludeDeleted: true,
		},
	}}
	earlier, begun, err := restores.WithKey(ctx, order)
	if err != nil {
		return none, err
	}
	id := earlier.Number
	if !begun || c.DryRun {
		preview, err := restores.Preview(ctx, order.Query, c.DryRun)
		if err != nil {
			return none, err
		}
		order.Shown, order.Contested = preview.Plan.Reach(), preview.Plan.Contested
		if c.DryRun && order.Contested != 0 {
			return none, preview.Request.ContestedBy(order.Contested)
		} else if c.DryRun {
			return previewedCell(preview, true)
		}
		order.Idle = order.Shown.Cells == 0 && !preview.Same.Running()
		if order.Idle && order.Shown.Unreadable > 0 { // Its key stays good for when the history has been mended.
			return previewedCell(preview, false)
		}
		switch id, err = restores.Begin(ctx, order); {
		case err != nil:
			return none, err
		case id == 0 && order.Idle:
			return previewedCell(preview, false)
		case id == 0:
			return RestoredCell{Scope: preview.Request.Scope, Unchanged: true, Reason: IdleBefore}, nil
		}
	}
	status, err := restores.Await(ctx, id, hasEnded)
	if err != nil {
		return none, err
	}
	result, err := restoredCell(status)
	if err == nil && !result.Unchanged {
		result.Undo, err = s.secondOfRestore(ctx, c.CellRef, id)
	}
	return result, err
}

// secondOfRestore returns that of a restore's commit to a cell. It fails only if the call is worth repeating, since the cell is restored.
func (s *server) secondOfRestore(ctx context.Context, c CellRef, id int) (time.Time, error) {
	c.Past = cellops.Point{}
	history, err := atHolder(ctx, s, c, func(ctx context.Context, n cellops.Node) (cellops.History, error) { return n.History(ctx, c.Cell) })
	if err = refusal(err, c.Fleet); err != nil && !isFinal(err) {
		return time.Time{}, tryAgain(err.Error())
	}
	for _, w := range history.Writers {
		if w.Restore == id {
			return w.First, nil
		}
	}
	return time.Time{}, nil
}

func previewedCell(p restorer.Preview, dryRun bool) (RestoredCell, error) {
	reach := p.Plan.Reach()
	result := RestoredCell{Scope: p.Request.Scope, Deleted: reach.Deleted > 0, LosesLater: reach.Later > 0, DryRun: dryRun}
	result.BrokenLetters, result.Letters = restore.CountLetters(p.Letters), restore.ListLetters(p.Letters)
	if reach.Unreadable > 0 {
		return result, fleet.ConflictError(fmt.Sprintf("the cell cannot be restored: %.300s", p.Plan.Failure))
	}
	if reach.Cells == 0 {
		result.Unchanged, result.Reason = true, p.Plan.WhyLeft(p.Request.Scope)
		result.ID, result.Repeated = p.Same.Number, p.Same.Number != 0
	}
	return result, nil
}

func restoredCell(r fleet.RestoreStatus) (RestoredCell, error) {
	result := RestoredCell{ID: r.ID, Scope: r.Scope, BrokenLetters: r.BrokenLetters}
	switch {
	case r.Running():
		return result, tryAgain(r.String())
	case !r.Complete():
		return result, fleet.ConflictError(r.String())
	case r.Restored == 0:
		result.Unchanged, result.Reason = true, "it was deleted, imported or restored just before"
	default:
		result.Deleted, result.LosesLater = r.Reach.Deleted > 0, r.Reach.Later > 0
	}
	return result, nil
}

// checkPoint refuses what a node cannot: it knows neither the fleet's newest release nor its age.
func (s *server) checkPoint(ctx context.Context, c CellRef) error {
	if c.Past.IsZero() {
		return nil
	}
	f, err := s.Controller.Fleet(c.Fleet)
	if err != nil {
		return err
	}
	if c.Past.BeforeRelease == 0 {
		return s.checkTime(ctx, f, c.Past)
	}
	_, err = f.AcrossJumps(s.Controller.Time()).RestoreScope(cellops.Scope{Point: c.Past}, s.now())
	return err
}

// checkTime is checkPoint for a point that names no release.
func (s *server) checkTime(ctx context.Context, f fleet.Fleet, p cellops.Point) error {
	if err := s.Controller.AwaitTime(ctx, p.At); err != nil {
		return err
	}
	return f.AcrossJumps(s.Controller.Time()).CheckPoint(p, s.now())
}

// targetOf adds what a node must know to show a cell as a restore would make it.
func (s *server) targetOf(c CellRef) cellops.Target {
	if c.Past.BeforeRelease == 0 {
		return c.Target
	}
	f, _ := s.Controller.Fleet(c.Fleet) // atHolder has checked the fleet and the point.
	scope, _ := f.RestoreScope(cellops.Scope{Point: c.Past}, s.now())
	c.Through = scope.Through
	c.EarlierMigrations, c.Repairs = f.EarlierMigrations(scope)
	c.Withdrawn = f.WithdrawnMigrations(scope)
	return c.Target
}

// mayShorten keeps all but admins from erasing the past, which a shorter history does.
func mayShorten(who caller, before, after fleet.Fleet) error {
	if after.Spec.History >= before.Spec.History || who.Role == Admin {
		return nil
	}
	return &rpc.Error{Status: http.StatusForbidden, Message: fmt.Sprintf(
		"this would shorten the history from %v to %v, which erases the past and needs the role admin", before.Spec.History, after.Spec.History)}
}
