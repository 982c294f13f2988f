package cellmove

import (
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/damage"
)

// Standing is what moves have made of a name in one fleet.
type Standing struct {
	Fence Fence `json:"fence,omitzero"`
	// Arrived is the move whose copy was last opened here. It is empty once a repair has given that copy up.
	Arrived string `json:"arrived,omitempty"`
	// Untold says that a copy may have been opened here while the sign was Unknown, so that Arrived lacks its move.
	Untold bool `json:"untold,omitempty"`
	// Since is the cell's last state before a step replaced all of its data. That state and earlier ones never serve again.
	Since damage.Age `json:"since,omitzero"`
}

// Voids reports whether a state is from before a step replaced the cell's data. A state of unknown age is not.
func (s Standing) Voids(state damage.Age) bool {
	return state.Second != 0 && (state.Second < s.Since.Second || state.Second == s.Since.Second && state.Commit <= s.Since.Commit)
}

// Sign is a cell's Standing, kept outside the bytes that damage, a repair or a backup's restore can replace.
//
// A step announces itself in the sign before its commit, and settles the sign before its answer. So a cell has either the
// sign's Fence or that of Next, and the other place has acted on nothing that the sign lacks.
type Sign struct {
	Standing
	// Next is what an announced step leaves, if its commit is saved.
	Next *Standing `json:"next,omitempty"`
	// Turn rises when a move is called off or the cell leaves. A Freeze of an earlier turn is late.
	Turn uint64 `json:"turn,omitempty"`
	// Cell is set only while the cell is sure to have a fence, which keeps the name anyway. By it a repair finds a cell that has left no trace.
	Cell string `json:"cell,omitempty"`
	// ID says in which range the cell is, even without its name.
	ID cellops.CellID `json:"id"`
	// Unknown says that the sign tells only that the cell has been in a move. Version 0.6.0 wrote it, or it is damaged.
	Unknown bool `json:"-"`
}

// Describes reports whether the sign is settled on the fence that its cell has.
func (s Sign) Describes(f Fence) bool { return !s.Unknown && s.Next == nil && s.Fence.Same(f) }

// Announcing returns the sign to store before a commit that has an effect, and follows the state last.
func (s Sign) Announcing(e Effect, last damage.Age) Sign {
	next := s.Standing
	if next.Fence = e.Fence; e.Opens {
		next.Arrived = s.Fence.Move
	}
	if e.Purges || e.Fence.Phase == Arriving {
		next.Since, next.Untold = last, false
	}
	s.Next = &next
	return s
}

// Settled returns the sign of a cell that is proved to have a fence, or none.
func (s Sign) Settled(found Fence) Sign {
	if s.Next != nil && s.Next.Fence.Same(found) {
		s.Standing = *s.Next
	}
	if s.Unknown {
		s.Untold = found.Phase != Arriving
	}
	s.Fence, s.Next, s.Unknown = found, nil, false
	return s
}

// AdmitsBackup reports whether a backup's fence may be given to the cell. Once a step has replaced the cell's data here, the sign knows better.
func (s Sign) AdmitsBackup() bool { return s.Since == damage.Age{} }

// Remains is a state of a cell that a repair can give back.
type Remains struct {
	Fence Fence
	// Age is zero if there is no such state.
	Age damage.Age
}

// Repaired returns the sign of a cell whose last whole state is left, and which a repair is to give the state taken.
// keeps is false if the cell must do without the data of that state.
func (s Sign) Repaired(left, taken Remains) (_ Sign, keeps bool) {
	switch {
	case s.Unknown:
		s = s.Settled(likeliestFence(left, taken))
	case s.Next != nil && (s.Next.Fence.Phase == "" || s.Next.Fence.Same(left.Fence) || s.Next.Fence.Same(taken.Fence)):
		s = s.Settled(s.Next.Fence) // A cell whose fence may have been lifted may have served since.
	default:
		s = s.Settled(s.Fence)
	}
	if s.Untold && taken.Fence.Phase == Arriving { // Any other copy has been purged.
		s.Arrived = taken.Fence.Move
	}
	isStrayCopy := taken.Fence.Phase == Arriving && !taken.Fence.Same(s.Fence) && taken.Fence.Move != s.Arrived
	if taken.Age != (damage.Age{}) && !s.Voids(taken.Age) && !isStrayCopy {
		return s, s.Fence.Phase != Gone
	}
	if s.Arrived, s.Untold = "", false; s.Fence.Phase == Arriving {
		s.Fence = s.Fence.displaced()
	}
	return s, false
}

// likeliestFence is for a cell whose sign does not know. A backup has a cell that is Leaving as an ordinary one, and in 0.6.0 any that is frozen.
func likeliestFence(left, taken Remains) Fence {
	isLater := taken.Age.Second > left.Age.Second || taken.Age.Commit > left.Age.Commit
	switch {
	case taken.Fence.Phase != "":
		return taken.Fence
	case isLater && (left.Fence.Phase == Gone || left.Fence.Phase == Arriving):
		return Fence{}
	}
	return left.Fence
}
