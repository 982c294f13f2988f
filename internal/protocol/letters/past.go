package letters

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// Past is what a sender had sent in the states that it has left behind. It tells a letter that an earlier
// restore has undone from one that was lost with its sender, which look the same to the recipient.
type Past struct {
	// replaced has the ledgers of the Replaced states that can be read, and lives those of the states whose letters were lost and not undone.
	replaced, lives []Ledger
	// lacksUndone says that some undone letters may be in none of replaced, and lacksLost that some lost ones may be in replaced and not in lives.
	lacksUndone, lacksLost bool
}

// Reader returns the ledger of one state of a cell, or nil if that state is damaged or has expired.
type Reader func(cellops.Point) (*Ledger, error)

// ReadPast is given all of a sender's steps. Its lives are the EarlierLives of a position, and its present state if that is unreadable.
func ReadPast(steps cellops.Steps, of cellops.Position, scope Scope, unreadable bool, read Reader) (past Past, _ error) {
	lives := EarlierLives(steps, of)
	steps = scope.Without(steps)
	for _, state := range Replaced(steps) {
		ledger, err := read(state)
		isLife := slices.Contains(lives, state)
		switch {
		case err != nil:
		case ledger != nil && isLife:
			past.replaced, past.lives = append(past.replaced, *ledger), append(past.lives, *ledger)
		case ledger != nil:
			past.replaced = append(past.replaced, *ledger)
		case isLife:
			count, _ := steps.Find(state.Position)
			err = past.addUnreadableLife(steps[:count], steps[count:], read)
		default:
			past.lacksUndone = true
		}
		if err != nil {
			return past, err
		}
	}
	if unreadable {
		return past, past.addUnreadableLife(steps, nil, read)
	}
	return past, nil
}

// addUnreadableLife takes in its place the state that the last restore before it left. What the life sent after that is in no state
// that a restore has replaced, unless a later restore has brought the life back.
func (past *Past) addUnreadableLife(before, after cellops.Steps, read Reader) error {
	past.lacksLost = past.lacksLost || hasRestore(after)
	for _, step := range slices.Backward(before) {
		if !goesBack(step) {
			continue
		}
		ledger, err := read(cellops.Point{Position: step.After()})
		if ledger == nil {
			past.lacksLost = true
			return err
		}
		past.lives = append(past.lives, *ledger)
		break
	}
	return nil
}

// sortOut is given letters to a cell that the sender has no record of. It returns those that
// were lost with the sender, and those of which it cannot tell. The rest were undone.
func (past Past) sortOut(to cellops.CellID, forgotten Spans) (lost, unknown Spans) {
	lost = forgotten.Intersect(pathsTo(to, past.lives))
	replaced := forgotten.Minus(lost).Intersect(pathsTo(to, past.replaced))
	unseen := forgotten.Minus(lost).Minus(replaced)
	if past.lacksLost {
		unknown = replaced
	}
	if past.lacksUndone {
		return lost, unknown.Union(unseen)
	}
	return lost.Union(unseen), unknown
}

func pathsTo(to cellops.CellID, ledgers []Ledger) (all Spans) {
	for _, l := range ledgers {
		all = all.Union(l.Sent[to].Path)
	}
	return all
}

// sentTo returns what each replaced state had sent to a cell.
func (past Past) sentTo(to cellops.CellID) []Sent {
	return ofEach(past.replaced, func(l Ledger) Sent { return l.Sent[to] })
}
