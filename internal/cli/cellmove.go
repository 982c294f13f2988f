package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/paths"
)

// cellMove is one run of `cell move`.
type cellMove struct {
	toContext, toFleet  string
	cancel, forget, yes bool
}

// moved is what the command reports.
type moved struct {
	Cell string         `json:"cell"`
	From cellmove.Place `json:"from"`
	To   cellmove.Place `json:"to,omitzero"`
}

func cellMoveCommand(g *globals) *cobra.Command {
	var m cellMove
	cmd := oneCellCommand(g, "move FLEET CELL", "Move a live cell to another cluster or fleet, or finish such a move", m.run)
	cmd.Flags().StringVar(&m.toContext, "to-context", "", "the context `FILE` of the cluster that it goes to")
	cmd.Flags().StringVar(&m.toFleet, "to-fleet", "", "the `FLEET` that it goes to, if that has another name")
	cmd.Flags().BoolVar(&m.cancel, "cancel", false, "call off a move that was interrupted, unless the cell has left")
	cmd.Flags().BoolVar(&m.forget, "forget", false, "purge what a move has left in FLEET, so that the name can be a new cell's")
	cmd.Flags().BoolVarP(&m.yes, "yes", "y", false, "do not ask before --forget")
	return cmd
}

func (m *cellMove) run(ctx context.Context, s session, cell admin.CellRef, _ []string) error {
	hasTarget := m.toContext != "" || m.toFleet != ""
	switch {
	case m.forget && (m.cancel || hasTarget):
		return badInput("--forget takes no other option but --yes")
	case !m.forget && !m.cancel && !hasTarget:
		return badInput("say where the cell goes, with --to-context or --to-fleet")
	}
	from, err := moveEnd(ctx, s.Client, cell)
	switch {
	case err != nil:
		return err
	case m.forget:
		return m.forgetFence(ctx, s, from)
	case m.cancel:
		return m.callOff(ctx, s, from, hasTarget)
	}
	move, err := m.plan(ctx, s, from)
	if err == nil {
		err = move.Run(ctx)
	}
	if errors.As(err, new(cellmove.UnfinishedError)) {
		return fmt.Errorf("%w; the move is not finished, and the cell may serve nowhere until you run this again", err)
	} else if err != nil {
		return err
	}
	return say(s, moved{cell.Cell, from.Place(), move.To.Place()}, "%s: moved to %s. Its old place is being purged.", printable(cell.Cell), printable(move.To.Place().String()))
}

// moveEnd pins the cell's fleet, unless it is pinned already.
func moveEnd(ctx context.Context, client *admin.Client, cell admin.CellRef) (admin.MoveEnd, error) {
	described, err := admin.Describe.Call(ctx, client, cell.Ref)
	cell.ID = cmp.Or(cell.ID, described.ID)
	url := client.URL(cell.Fleet)
	if len(described.Domains) > 0 {
		url = "https://" + described.Domains[0]
	}
	return admin.MoveEnd{Client: client, Cell: cell, URL: url, Fork: described.Fork}, err
}

func (m *cellMove) plan(ctx context.Context, s session, from admin.MoveEnd) (none cellmove.Move, _ error) {
	client := s.Client
	if m.toContext != "" {
		found, err := cluster.ReadContext(m.toContext)
		if err != nil {
			return none, badInput("%w", err)
		}
		client = admin.NewClient(found)
	}
	to, err := moveEnd(ctx, client, admin.CellRef{Ref: admin.Ref{Fleet: cmp.Or(m.toFleet, from.Cell.Fleet)}, Target: from.Cell.Target})
	if err != nil {
		return none, fmt.Errorf("the new place: %w", err)
	} else if to.Place().ID == from.Place().ID {
		return none, badInput("the cell is in that fleet already")
	}
	return cellmove.Move{
		From: from, To: to,
		Check: func(ctx context.Context) error { return checkMove(ctx, from, to) },
		Carry: func(ctx context.Context, copied cellmove.Copy) error { return carry(ctx, from, to, copied) },
	}, nil
}

func checkMove(ctx context.Context, from, to admin.MoveEnd) error {
	ours, err := admin.CheckMove.Call(ctx, from.Client, admin.MoveCheck{CellRef: from.Cell, Leaves: true})
	if err != nil {
		return err
	}
	theirs, err := admin.CheckMove.Call(ctx, to.Client, admin.MoveCheck{CellRef: to.Cell})
	if err != nil {
		return fmt.Errorf("the new place: %w", err)
	} else if ours != theirs {
		return fmt.Errorf("the fleets run different programs, %.12s and %.12s: deploy the same one to both", ours, theirs)
	}
	here, err := admin.Describe.Call(ctx, from.Client, from.Cell.Ref)
	if err != nil {
		return err
	}
	there, err := admin.Describe.Call(ctx, to.Client, to.Cell.Ref)
	return cmp.Or(err, checkFeeds(here.Feed, there.Feed), checkRoutes(here.Routes, there.Routes))
}

// checkRoutes refuses a new place at which a client that keeps its path would reach another cell.
func checkRoutes(from, to paths.Table) error {
	for _, move := range from.MovesTo(to) {
		if move.HasOtherCell() {
			return fmt.Errorf("the new fleet's routes send the paths of %s to other cells: give both fleets the same routes", printable(move.Route))
		}
	}
	return nil
}

// checkFeeds refuses fleets that share a consumer. Each numbers a cell's entries by itself, so the old fleet's `delete` would hide the new one's entries.
func checkFeeds(from, to fleet.Feed) error {
	if from.URL != "" && from.URL == to.URL {
		return errors.New("the fleets have the same feed.url, whose consumer would take the cell for deleted: give each fleet a URL of its own, and keep its cells' positions apart")
	}
	return nil
}

// withTerms adds to a copy what the new place must know of the two fleets.
func withTerms(ctx context.Context, from, to admin.MoveEnd, copied cellmove.Copy) (cellmove.Copy, error) {
	ours, err := admin.GetMoveTerms.Call(ctx, from.Client, from.Cell)
	if err != nil {
		return copied, err
	}
	theirs, err := admin.GetMoveTerms.Call(ctx, to.Client, to.Cell)
	copied.Limit = ours.CellBytes
	for copied.Migrations < min(len(ours.Migrations), len(theirs.Migrations)) && ours.Migrations[copied.Migrations].Agrees(theirs.Migrations[copied.Migrations]) {
		copied.Migrations++
	}
	return copied, err
}

// carry goes through a file without a name, so that an upload can be repeated and a crash leaves nothing behind.
func carry(ctx context.Context, from, to admin.MoveEnd, copied cellmove.Copy) error {
	copied, err := withTerms(ctx, from, to, copied)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp("", "sluice-move-*")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	if err := from.Send(ctx, copied.Move, file); err != nil {
		return err
	}
	return to.Take(ctx, copied, file)
}

// callOff has the cell serve before it calls the new place, which may be out of reach.
func (m *cellMove) callOff(ctx context.Context, s session, from admin.MoveEnd, hasTarget bool) error {
	if err := cellmove.CallOff(ctx, from); err != nil {
		return err
	}
	result := moved{Cell: from.Cell.Cell, From: from.Place()}
	if !hasTarget {
		return say(s, result, "%s: not moving. With --to-context, this also purges any copy at the new place.", printable(result.Cell))
	}
	move, err := m.plan(ctx, s, from)
	if err == nil {
		err = move.Tidy(ctx)
	}
	if err != nil {
		return fmt.Errorf("the cell is not moving, but the new place may keep a copy until you run this again: %w", err)
	}
	return say(s, result, "%s: not moving", printable(result.Cell))
}

func (m *cellMove) forgetFence(ctx context.Context, s session, at admin.MoveEnd) error {
	state, err := at.Do(ctx, cellmove.Order{Step: cellmove.Look})
	if err != nil {
		return err
	} else if state.Fence.Phase == "" || state.Fence.Phase == cellmove.Leaving {
		return fmt.Errorf("nothing was purged: %s", state.Fence)
	}
	if !m.yes {
		question := fmt.Sprintf("In %s, %s. This erases all that %s has of it%s. A request there then makes a new cell.",
			at.Cell.Fleet, printable(state.Fence.String()), at.Cell.Fleet, textIf(state.Bytes > 0, ", which may be the only copy of its data"))
		if err := s.confirm(question, at.Cell.Cell); err != nil {
			return err
		}
	}
	if _, err := at.Do(ctx, cellmove.Order{Step: cellmove.Forget, Move: state.Fence.Move}); err != nil {
		return err
	}
	return say(s, moved{Cell: at.Cell.Cell, From: at.Place()}, "%s: forgotten, and being purged", printable(at.Cell.Cell))
}
