package cellmove

import (
	"context"
	"errors"
	"fmt"
)

// End is the cell at one of a move's two places. After an error, a call may or may not have taken effect, and may yet.
type End interface {
	Place() Place
	Do(context.Context, Order) (State, error)
}

// Move is that of one cell.
type Move struct {
	From, To End
	// Check is asked before the cell is frozen, and may refuse the move.
	Check func(context.Context) error
	// Carry gives the frozen cell's file to the new place.
	Carry func(context.Context, Copy) error
}

// UnfinishedError is the failure of a run that may have left the cell frozen, or its data at the old place.
type UnfinishedError struct{ error }

func (e UnfinishedError) Unwrap() error { return e.error }

// Run begins the move, or goes on with it. If it fails before the cell has left, it tries to call the move off.
func (m Move) Run(ctx context.Context) error {
	here, there, err := m.look(ctx)
	if err != nil {
		return err
	}
	if f := here.Fence; f.Phase == Arriving || f.Phase != "" && f.Other.ID != m.To.Place().ID {
		return errors.New(f.String())
	}
	if from := here.Fence.From; from != "" && from != m.From.Place().ID {
		return errors.New("the cell was frozen before its cluster was forked, so only the original can move it: --cancel has it serve here")
	}
	if here.Fence.Phase == "" {
		if here, err = m.begin(ctx, here, there); err != nil {
			return err
		}
	}
	move := here.Fence.Move
	if here.Fence.Phase == Leaving {
		if err := m.copy(ctx, here, there); err != nil {
			return m.retreat(ctx, err)
		}
		if _, err := m.From.Do(ctx, Order{Step: Leave, Move: move}); err != nil {
			return UnfinishedError{err}
		}
	}
	if there, err = m.To.Do(ctx, Order{Step: Open, Move: move}); err != nil {
		return UnfinishedError{err}
	}
	if here.Fence.Phase != Gone && there.Arrived != move {
		return errors.New("the cell has left, but the new place does not show that it has opened the copy, so the old place keeps its data: " +
			"mend any damage there and run this again, or end the move with --forget. Before that, export the cell from the old place if the new one has lost it. " +
			"If Sluice 0.6.0 opened the copy, the new place has the newer data")
	}
	if _, err := m.From.Do(ctx, Order{Step: Clear, Move: move, Arrived: there.Arrived}); err != nil {
		return UnfinishedError{err}
	}
	return nil
}

// look returns both cells, once the new place has no copy from a move that was called off.
func (m Move) look(ctx context.Context) (here, there State, err error) {
	// The copy must be seen first. Its freeze came before it, and never comes again once it has ended.
	if there, err = m.To.Do(ctx, Order{Step: Look}); err != nil {
		return here, there, err
	}
	if here, err = m.From.Do(ctx, Order{Step: Look}); err != nil {
		return here, there, err
	}
	switch copied := there.Fence; {
	case copied.Phase != Arriving || copied.Other.ID != m.From.Place().ID || copied.Move == here.Fence.Move:
	case here.IsBlank():
		err = errors.New("the cell is empty, and the new place has what may be its only copy: export that if it is needed, and remove it there with --forget")
	default:
		there, err = m.To.Do(ctx, Order{Step: Discard, Move: copied.Move})
	}
	return here, there, err
}

func (m Move) begin(ctx context.Context, here, there State) (State, error) {
	switch {
	case here.Bytes == 0:
		return here, ErrNoCell
	case !there.IsVacant():
		return here, errOccupied(there)
	}
	if err := m.Check(ctx); err != nil {
		return here, err
	}
	here, err := m.From.Do(ctx, Order{Step: Freeze, From: m.From.Place().ID, To: m.To.Place(), Turn: here.Turn})
	if err != nil {
		return here, m.retreat(ctx, err)
	}
	// The state is from after the Freeze, so another command may have ended that, and begun a move to a third place.
	if f := here.Fence; f.Phase == Arriving || f.Other.ID != m.To.Place().ID {
		return here, fmt.Errorf("%w: %s", errCalledOff, f)
	}
	return here, nil
}

// copy returns once the new place has saved the frozen cell.
func (m Move) copy(ctx context.Context, here, there State) error {
	move := here.Fence.Move
	if there.has(move) {
		return nil
	}
	if err := m.Carry(ctx, Copy{Move: move, From: m.From.Place(), Bytes: here.Bytes}); err != nil {
		return err
	}
	there, err := m.To.Do(ctx, Order{Step: Look})
	if err == nil && !there.has(move) {
		err = errors.New("the new place no longer has the copy")
	}
	return err
}

// retreat follows a failure before the cell has left. It goes on after ctx has ended, so that an interrupt leaves no cell frozen.
func (m Move) retreat(ctx context.Context, failure error) error {
	if err := thaw(context.WithoutCancel(ctx), m.From, m.To.Place().ID); err != nil {
		return UnfinishedError{errors.Join(failure, err)}
	}
	if _, _, err := m.look(ctx); err != nil {
		return fmt.Errorf("%w; the cell stays where it was, and --cancel removes any copy from the new place", failure)
	}
	return fmt.Errorf("%w; the cell stays where it was", failure)
}

// CallOff has a cell that is Leaving serve again, and needs nothing of the new place. [Move.Tidy] may follow.
func CallOff(ctx context.Context, from End) error { return thaw(ctx, from, "") }

// thaw leaves alone a move to another fleet than to, unless that is empty. Its order also goes to a cell that is not frozen, whose Freeze may yet come.
func thaw(ctx context.Context, from End, to string) error {
	here, err := from.Do(ctx, Order{Step: Look})
	if err == nil && here.Fence.Phase == "" {
		here, err = from.Do(ctx, Order{Step: Thaw})
	}
	switch f := here.Fence; {
	case err != nil:
		return err
	case f.Phase == Arriving:
		return fmt.Errorf("%s: call the move off there", f)
	case f.Phase != "" && (to == "" || f.Other.ID == to):
		_, err = from.Do(ctx, Order{Step: Thaw, Move: f.Move})
	}
	return err
}

// Tidy purges the new place of any copy from a move that was called off.
func (m Move) Tidy(ctx context.Context) error {
	_, _, err := m.look(ctx)
	return err
}
