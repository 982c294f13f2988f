package letters

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// The paths on a node's port by which a restore's mail is settled, in the order of their use. Each call is about the cells of
// one range, and is safe to repeat. It gets 421 unless the node holds the range.
const (
	// ChangesPath takes a ChangesOrder, and gives a ChangesAnswer.
	ChangesPath = "/cells/mail/changes"
	// LocatePath takes a LocateOrder, and answers with the CellIDs of those cells that exist in the range.
	LocatePath = "/cells/mail/locate"
	// HadPath takes a HadOrder, and answers with a HadAnswer for each question.
	HadPath = "/cells/mail/had"
	// SettlePath takes a SettleOrder, and answers with Breaks.
	SettlePath = "/cells/mail/settle"
)

// Scope is what all the orders have in common.
type Scope struct {
	Range keyspace.Range `json:"range"`
	// Restore is the ID of a restore that has taken all the cells that it will take.
	Restore int `json:"restore"`
	// Preview asks what would happen if the restore were carried out now, and changes nothing. Restore is then ignored.
	Preview bool `json:"preview,omitempty"`
}

// Without returns a cell's steps but for the restore's own. A preview comes before that one, and settling must say the same.
func (s Scope) Without(steps cellops.Steps) cellops.Steps {
	return slices.DeleteFunc(slices.Clone(steps), func(step cellops.Step) bool { return !s.Preview && step.Restore == s.Restore })
}

// Move is one cell's part in a restore.
type Move struct {
	Cell cellops.CellID   `json:"cell"`
	To   cellops.Position `json:"to"`
}

// ChangesOrder is for the holder of some cells that a restore takes.
type ChangesOrder struct {
	Scope
	Moves []Move `json:"moves"`
	// Skip counts the entries of the first move's cell that earlier answers have had.
	Skip int `json:"skip,omitempty"`
}

// ChangesAnswer has the changes of the cells that are restored, as far as they fit.
type ChangesAnswer struct {
	Cells []Changes `json:"cells"`
	// Done counts the moves that it has been through. The next order is for the rest, and has this Skip.
	Done int `json:"done"`
	Skip int `json:"skip,omitempty"`
}

// LocateOrder is for the holder of every range.
type LocateOrder struct {
	Scope
	// Cells have only their Checks.
	Cells []cellops.CellID `json:"cells"`
}

// HadOrder is for the holder of some recipients.
type HadOrder struct {
	Scope
	Questions []HadQuestion `json:"questions"`
}

// HadQuestion asks what one cell has had from another by now.
type HadQuestion struct {
	From cellops.CellID `json:"from"`
	To   cellops.CellID `json:"to"`
	// Earlier also asks what it had before it was deleted or restored, which takes a read of its whole history.
	Earlier bool `json:"earlier,omitempty"`
	// Purged also asks when a cell of its name was last purged, which takes a read from the store.
	Purged bool `json:"purged,omitempty"`
	// Target is the state to which a preview would take the cell, if it would. The answer is then about that state, and the deletions that led there.
	Target cellops.Position `json:"target,omitzero"`
}

// HadAnswer has the recipient's name too, unless that cell has left no trace.
type HadAnswer struct {
	Name string `json:"name,omitempty"`
	Had  Had    `json:"had"`
	// Hidden says that damage hides what the cell has had, and perhaps its name.
	Hidden bool `json:"hidden,omitempty"`
	// Earlier is what the cell's EarlierLives had, and Once what its Replaced states and its present one have.
	Earlier Spans `json:"earlier,omitempty"`
	Once    Spans `json:"once,omitempty"`
	// EarlierHidden says that damage hides one of those lives, or whether it had any.
	EarlierHidden bool `json:"earlierHidden,omitempty"`
	// Purged is the Unix second in which a purge last erased the name, or zero. It lies in the future while one is under way.
	Purged int64 `json:"purged,omitempty"`
}

// SettleOrder is for the holder of some senders.
type SettleOrder struct {
	Scope
	Pairs []Pair `json:"pairs"`
	// Moves has those of the senders that are restored.
	Moves []Move `json:"moves,omitempty"`
}
