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
	// From, To and Turn are for Freeze. From is as in Fence, and Turn is that of the State that the command has seen.
	From string `json:"from,omitempty"`
	To   Place  `json:"to,omitzero"`
	Turn uint64 `json:"turn,omitempty"`
	// Arrived is for Clear. It is that of the new place's State.
	Arrived string `json:"arrived,omitempty"`
}

// Effect is what an order does to a cell.
type Effect struct {
	Changes bool
	// Fence is the cell's next. Purges says that it loses its data and its past.
	Fence  Fence
	Purges bool
	// Opens says that the cell's copy begins to serve.
	Opens bool
}

// EndsTurn reports whether no Freeze that was sent before the order may take effect after it.
func (o Order) EndsTurn() bool { return o.Step == Thaw || o.Step == Leave }

// ErrNoCell refuses to move a cell that does not exist.
var ErrNoCell = errors.New("the cell is empty")

var errCalledOff = errors.New("the move has been called off")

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
			return Effect{}, errCalledOff
		}
		return Effect{}, nil
	case Thaw:
		if f.HasMoved() && f.Move == o.Move {
			return Effect{}, fmt.Errorf("it is too late to call the move off: %s", f)
		}
		return Effect{Changes: f.is(Leaving, o.Move)}, nil
	case Open:
		return Effect{Changes: f.is(Arriving, o.Move), Opens: true}, nil
	case Clear:
		if f.is(Left, o.Move) && o.Arrived != o.Move {
			return Effect{}, errors.New("the new place has not shown that it has the cell, so the old place keeps its data: run this again with the command of Sluice 0.7.0 or later")
		}
		return Effect{Changes: f.is(Left, o.Move), Fence: Fence{Phase: Gone, Move: f.Move, Other: f.Other}, Purges: true}, nil
	case Discard:
		return Effect{Changes: f.is(Arriving, o.Move), Fence: f.displaced(), Purges: true}, nil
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
	case f.Phase == "" && o.Turn != s.Turn:
		return Effect{}, errCalledOff
	case f.Phase == "":
		return Effect{Changes: true, Fence: Fence{Phase: Leaving, Move: newID, Other: o.To, From: o.From, Age: age}}, nil
	case f.Phase == Arriving || f.Other.ID != o.To.ID:
		return Effect{}, errors.New(f.String())
	}
	return Effect{}, nil
}

// Arrival returns the fence that a copy gets in the place of a cell. It is zero if that has had the copy already.
func (c Copy) Arrival(s State) (Fence, error) {
	arriving := Fence{Phase: Arriving, Move: c.Move, Other: c.From}
	switch {
	case s.has(c.Move):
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
	if s.Bytes == 0 {
		return errors.New("the new place has the history of a deleted cell of that name: erase it there with `sluice cell delete --purge --wait`")
	}
	return errors.New("the new place has a cell of that name: delete it first, with --purge")
}

// has reports whether a place has the copy of a move, or has opened it.
func (s State) has(move string) bool { return s.Fence.is(Arriving, move) || s.Arrived == move }

// Copy describes the file of a cell that is Leaving.
type Copy struct {
	Move  string `json:"move"`
	From  Place  `json:"from"`
	Bytes int64  `json:"bytes"`
	// Limit is the old fleet's limits.cell, which Sluice's own records may have taken the file over.
	Limit int64 `json:"limit,omitempty"`
	// Migrations counts the first ones that both fleets have had, even in a release that was rolled back.
	Migrations int `json:"migrations,omitempty"`
}
