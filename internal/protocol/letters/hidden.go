package letters

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// SendersPath takes a SendersOrder, and gives a SendersAnswer. It comes after ChangesPath, if some of those are Hidden.
//
// A damaged state cannot say who had written to it. The target knows its own senders, and the others are found by asking every cell.
const SendersPath = "/cells/mail/senders"

// SendersOrder is for the holder of every range.
type SendersOrder struct {
	Scope
	// Recipients are those whose changes are Hidden. They have no names.
	Recipients []End `json:"recipients"`
	// After leaves out the senders whose names do not sort above it.
	After string `json:"after,omitempty"`
}

// SendersAnswer has what a range's first senders have sent to the recipients.
type SendersAnswer struct {
	Sent []SentSince `json:"sent,omitempty"`
	// Next, unless empty, is the After of the next order.
	Next string `json:"next,omitempty"`
}

// SentSince has the letters that a sender had not yet delivered when its recipient's target ended. Earlier ones are not
// owed, though the target has no record of them: they went to a cell of that name which was then deleted.
type SentSince struct {
	From    cellops.CellID `json:"from"`
	To      cellops.CellID `json:"to"`
	Letters Spans          `json:"letters"`
}

// Since returns the letters on the path that an earlier state of the sender had not delivered.
func (s Sent) Since(earlier Sent) Spans { return s.Path.Minus(earlier.Path.Minus(earlier.Waiting)) }

// HiddenRecipients returns the cells for a SendersOrder.
func HiddenRecipients(cells []Changes) (hidden []End) {
	for _, c := range cells {
		if c.Hidden {
			hidden = append(hidden, End{Cell: c.Cell, Until: c.Until})
		}
	}
	return slices.Compact(hidden) // The parts of one cell's follow each other.
}

// AddSenders gives the cells whose changes are Hidden an entry for each sender that they have none for.
func AddSenders(cells []Changes, sent []SentSince) {
	hidden, known := map[cellops.CellID]*Changes{}, map[[2]Check]bool{}
	for i, c := range cells {
		if c.Hidden {
			hidden[c.Cell] = &cells[i]
			for _, entry := range c.Had {
				known[[2]Check{entry.From.Check, c.Cell.Check}] = true
			}
		}
	}
	for _, s := range sent {
		if c, pair := hidden[s.To], [2]Check{s.From.Check, s.To.Check}; c != nil && !known[pair] {
			known[pair] = true
			c.Had = append(c.Had, HadEntry{From: s.From, Located: true, RecipientChange: RecipientChange{Lost: s.Letters, Partial: true}})
		}
	}
}
