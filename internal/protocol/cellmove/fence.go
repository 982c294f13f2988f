// Package cellmove takes a live cell from one fleet to another, which may be in another cluster.
//
// The two clusters share no store, so all that a move knows is a [Fence] in each of the two cells. A fence is written by an ordinary
// commit, and so is in order with the cell's other writes. A move has five commits:
//
//	          the old place   the new place
//	Freeze    Leaving
//	(a copy)  Leaving         Arriving
//	Leave     Left            Arriving
//	Open      Left            serves
//	Clear     Gone            serves
//
// The old place alone decides. It takes either Leave or Thaw, and the new place opens only after Leave. So the two never both serve.
// Each freeze has a new ID, so a copy belongs to one frozen state. The old place keeps its data until the new one shows that it has opened that copy.
//
// Only these steps change where a cell lives. Whatever else replaces a cell's bytes takes the fence from its [Sign].
//
// [Order.Apply] has the rules of one cell, and [Run] and [CallOff] give the orders. They begin by looking at both cells, so they can be
// repeated after any interruption.
package cellmove

import (
	"cmp"
	"fmt"
	"time"
)

// Header names the new place in the answers of a cell that has moved.
const Header = "Sluice-Moved-To"

// Place is a fleet.
type Place struct {
	Fleet string `json:"fleet"`
	// ID tells it from all other fleets, of any cluster, and from its forks.
	ID string `json:"id"`
	// URL is where its clients reach it, if that is known.
	URL string `json:"url,omitempty"`
}

func (p Place) String() string { return cmp.Or(p.URL, p.Fleet) }

// Phase says how far a cell is in a move. The values are stored.
type Phase string

const (
	// Leaving cells are frozen, and may yet serve again.
	Leaving Phase = "leaving"
	// Left cells never serve again, but still have their data.
	Left Phase = "left"
	// Gone cells have only their fence.
	Gone Phase = "gone"
	// Arriving cells have a copy, which does not serve yet.
	Arriving Phase = "arriving"
)

// Fence keeps the app and operators from a cell. It is stored as JSON. A cell without one has the zero Fence.
type Fence struct {
	Phase Phase  `json:"phase,omitempty"`
	Move  string `json:"move,omitempty"`
	// Other is where the cell goes, or where an Arriving one comes from.
	Other Place `json:"other,omitzero"`
	// From is the ID of the place that froze a Leaving cell. A fork of that place has the fence too, and must not decide the move.
	From string `json:"from,omitempty"`
	// Age is that of a Leaving cell at its freeze. Its idempotency keys expire by that.
	Age time.Duration `json:"age,omitempty"`
	// Earlier is the fence that an Arriving cell has replaced, if any. It comes back if the move is called off.
	Earlier *Fence `json:"earlier,omitempty"`
}

// IsFrozen reports whether the cell has data, which only its move may change.
func (f Fence) IsFrozen() bool { return f.Phase != "" && f.Phase != Gone }

// HasMoved reports whether the cell belongs to Other now.
func (f Fence) HasMoved() bool { return f.Phase == Left || f.Phase == Gone }

// IsAway reports whether any data that the cell has is only a copy: it has left, or has yet to be opened.
func (f Fence) IsAway() bool { return f.HasMoved() || f.Phase == Arriving }

func (f Fence) is(phase Phase, move string) bool { return f.Phase == phase && f.Move == move }

// Same reports whether two fences are one phase of one move, or both none.
func (f Fence) Same(other Fence) bool { return f.is(other.Phase, other.Move) }

// displaced returns the fence that an Arriving cell has once its copy is gone.
func (f Fence) displaced() Fence {
	if f.Earlier == nil {
		return Fence{}
	}
	return *f.Earlier
}

// String is for clients too.
func (f Fence) String() string {
	switch f.Phase {
	case "":
		return "the cell is not moving"
	case Leaving:
		return fmt.Sprintf("the cell is moving to %s", f.Other)
	case Arriving:
		return fmt.Sprintf("the cell is arriving from %s", f.Other)
	}
	return fmt.Sprintf("the cell has moved to %s", f.Other)
}

// State is what a move needs to know of a cell.
type State struct {
	Fence Fence `json:"fence,omitzero"`
	// Bytes is zero if the cell has no data.
	Bytes int64 `json:"bytes"`
	// HasPast says that the name is a deleted cell's, which a restore could bring back.
	HasPast bool `json:"hasPast,omitempty"`
	// Arrived and Turn are as in the cell's Sign.
	Arrived string `json:"arrived,omitempty"`
	Turn    uint64 `json:"turn,omitempty"`
}

// IsBlank reports whether the cell has neither data nor a fence.
func (s State) IsBlank() bool { return s.Bytes == 0 && s.Fence.Phase == "" }

// IsVacant reports whether a cell may arrive in this one's place. To call its move off purges the name, with all of its past.
func (s State) IsVacant() bool { return s.Bytes == 0 && !s.HasPast && !s.Fence.IsFrozen() }
