package cellmove

import (
	"errors"
	"fmt"
	"time"
)

// Step is what an Order asks for.
type Step string

// The package's comment has the steps of a move.
const (
	Look   Step = "look"
	Freeze Step = "freeze"
	Leave  Step = "leave"
	Open   Step = "open"
	Clear  Step = "clear"
	// Thaw and Discard call a move off, at the old place and at the new one.
	Thaw    Step = "thaw"
	Discard Step = "discard"
	// Forget purges a fenced cell with its fence, unless it is Leaving.
	Forget Step = "forget"
)

// Order is for the holder of a cell, which answers with the State that it leaves, once that is saved. It is safe to repeat.
type Order struct {
	Step Step `json:"step"`
	// Move is the ID of the fence that the order is about. Look and Freeze have none.
	Move string `json:"move,omitempty"`
	// To is for Freeze.
	To Place `json:"to,omitzero"`
}

// Effect is what an order does to a cell.
type Effect struct {
	Changes bool
	// Fence is the cell's next. Purges says that it loses its data and its past.
	Fence  Fence
	Purges bool
}

// ErrNoCell refuses to move a cell that does not exist.
var ErrNoCell = errors.New("the cell is empty")

// Apply returns the order's effect on a cell, or why it is refused. A freeze takes newID, which no other may have, and the cell's age.
func (o Order) Apply(s State, newID string, age time.Duration) (Effect, error) {
	f := s.Fence
	switch o.Step {
	case Look:
		return Effect{}, nil
	case Freeze:
		return o.freeze(s, newID, age)
	case Leave:
		if f.is(Leaving, o.Move) {
			return Effect{Changes: true, Fence: Fence{Phase: Left, Move: f.Move, Other: f.Other}}, nil
		} else if !f.HasMoved() || f.Move != o.Move {
			return Effect{}, errors.New("the move has been called off")
		}
		return Effect{}, nil
	case Thaw:
		if f.HasMoved() && f.Move == o.Move {
			return Effect{}, fmt.Errorf("it is too late to call the move off: %s", f)
		}
		return Effect{Changes: f.is(Leaving, o.Move)}, nil
	case Open:
		return Effect{Changes: f.is(Arriving, o.Move)}, nil
	case Clear:
		return Effect{Changes: f.is(Left, o.Move), Fence: Fence{Phase: Gone, Move: f.Move, Other: f.Other}, Purges: true}, nil
	case Discard:
		e := Effect{Changes: f.is(Arriving, o.Move), Purges: true}
		if f.Earlier != nil {
			e.Fence = *f.Earlier
		}
		return e, nil
	case Forget:
		return Effect{Changes: f.Phase != "" && f.Phase != Leaving && f.Move == o.Move, Purges: true}, nil
	}
	return Effect{}, fmt.Errorf("%q is no step of a move", o.Step)
}

func (o Order) freeze(s State, newID string, age time.Duration) (Effect, error) {
	switch f := s.Fence; {
	case o.To.ID == "":
		return Effect{}, errors.New("a move needs a fleet to go to")
	case f.Phase == "" && s.Bytes == 0:
		return Effect{}, ErrNoCell
	case f.Phase == "":
		return Effect{Changes: true, Fence: Fence{Phase: Leaving, Move: newID, Other: o.To, Age: age}}, nil
	case f.Phase == Arriving || f.Other.ID != o.To.ID:
		return Effect{}, errors.New(f.String())
	}
	return Effect{}, nil
}

// Arrival returns the fence that a copy gets in the place of a cell. It is zero if that has the copy already.
func (c Copy) Arrival(s State) (Fence, error) {
	arriving := Fence{Phase: Arriving, Move: c.Move, Other: c.From}
	switch {
	case s.Fence.is(Arriving, c.Move):
		return Fence{}, nil
	case !s.IsVacant():
		return Fence{}, errOccupied(s)
	case s.Fence.Phase == Gone:
		arriving.Earlier = &s.Fence
	}
	return arriving, nil
}

func errOccupied(s State) error {
	if s.Fence.Phase != "" {
		return fmt.Errorf("the name is part of another move at the new place, where %s: finish that first", s.Fence)
	}
	return errors.New("the new place has a cell of that name: delete it first")
}

// Copy describes the file of a cell that is Leaving.
type Copy struct {
	Move  string `json:"move"`
	From  Place  `json:"from"`
	Bytes int64  `json:"bytes"`
}
