package letters

import (
	"cmp"
	"fmt"
	"iter"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// Kind is the way in which a restore leaves a letter's sender and recipient at odds.
type Kind string

// The kinds.
const (
	// Missing letters were sent, but the recipient has not had them, and they cannot be delivered again.
	Missing Kind = "missing"
	// Extra letters stay with their recipient, although their sending is undone.
	Extra Kind = "extra"
	// Unknown letters were handled by an earlier version of Sluice, or their sender's history or their recipient is damaged, or they are older than their recipient remembers.
	// They are not delivered again, and some may be missing.
	Unknown Kind = "unknown"
)

// Break is some letters between two cells that a restore cannot set right. It has no payloads.
// One without a Span has the same cell at both ends, and stands for all the mail that damage to that cell hides.
type Break struct {
	Kind Kind           `json:"kind"`
	From cellops.CellID `json:"from"`
	To   cellops.CellID `json:"to"`
	// Sender and Recipient are the names, which are empty for a cell that has left no trace. No saved record may have them.
	Sender    string `json:"sender,omitempty"`
	Recipient string `json:"recipient,omitempty"`
	Span
}

// Count is the number of letters. Untracked ones cannot be counted, and pass for one.
func (b Break) Count() int64 {
	if !IsTracked(b.Origin) {
		return 1
	}
	return b.Last - b.First + 1
}

// IDs yields Count identities, each of which names one letter for good. The number after the hyphen counts the pair's letters.
func (b Break) IDs() iter.Seq[string] {
	return func(yield func(string) bool) {
		for number := b.Last - b.Count() + 1; number <= b.Last && yield(b.id(number)); number++ {
		}
	}
}

func (b Break) id(number int64) string { return fmt.Sprintf("%016x-%d", b.Origin, number) }

func (b Break) String() string {
	pair := fmt.Sprintf("from %s to %s", nameOf(b.Sender, b.From), nameOf(b.Recipient, b.To))
	switch {
	case b.Span == Span{}:
		return fmt.Sprintf("%s: damage hides the letters that %s has sent and had since the state that it goes back to", b.Kind, nameOf(b.Sender, b.From))
	case !IsTracked(b.Origin):
		return fmt.Sprintf("%s: letters %s, up to %s", b.Kind, pair, b.id(b.Last))
	case b.Count() == 1:
		return fmt.Sprintf("%s: 1 letter %s, %s", b.Kind, pair, b.id(b.Last))
	}
	return fmt.Sprintf("%s: %d letters %s, %s to %s", b.Kind, b.Count(), pair, b.id(b.First), b.id(b.Last))
}

func nameOf(name string, id cellops.CellID) string {
	if name == "" {
		return fmt.Sprintf("the cell whose name's SHA-256 begins %x", id.Check)
	}
	return fmt.Sprintf("%q", name)
}

// Compare orders breaks by their cells' names, and then as the letters were sent.
func (b Break) Compare(other Break) int {
	return cmp.Or(
		cmp.Compare(b.Sender, other.Sender), b.From.Compare(other.From),
		cmp.Compare(b.Recipient, other.Recipient), b.To.Compare(other.To),
		cmp.Compare(b.First, other.First), cmp.Compare(b.Origin, other.Origin), cmp.Compare(b.Kind, other.Kind))
}
