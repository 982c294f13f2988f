package letters

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A state that is lost cannot say what it had sent and had, but the other cell of each pair can. So every cell is asked for its
// claims about some subjects, and then each subject whether it agrees. The subject is read last, so mail can go on meanwhile.
const (
	// ClaimsPath takes a ClaimsOrder, and gives a ClaimsAnswer.
	ClaimsPath = "/cells/mail/claims"
	// CheckPath takes a CheckOrder, and answers with Breaks.
	CheckPath = "/cells/mail/check"
)

// Subjects names the cells whose records of mail are in doubt, whether they exist or not.
type Subjects struct {
	Ranges []keyspace.Range `json:"ranges,omitempty"`
	Cells  []cellops.CellID `json:"cells,omitempty"`
}

// Matcher returns a test for the subjects.
func (s Subjects) Matcher() func(cellops.CellID) bool {
	cells, ranges := map[cellops.CellID]bool{}, map[keyspace.Range]bool{}
	for _, id := range s.Cells {
		cells[id] = true
	}
	for _, span := range s.Ranges {
		ranges[span] = true
	}
	return func(id cellops.CellID) bool {
		_, _, within := keyspace.Lookup(ranges, id.Hash, keyspace.MaxDepth)
		return within || cells[id]
	}
}

// Claim is what a witness records of its mail with a subject.
type Claim struct {
	Witness End            `json:"witness"`
	Subject cellops.CellID `json:"subject"`
	// Delivered has the letters whose arrival at the subject the witness has noted, and Had those that it has had from the subject.
	Delivered Spans `json:"delivered,omitempty"`
	Had       Spans `json:"had,omitempty"`
}

// Claims returns those of a witness that has this ledger. Untracked letters cannot be compared, and nor can those of another fleet.
func (l Ledger) Claims(witness End, isSubject func(cellops.CellID) bool) (claims []Claim) {
	others := map[cellops.CellID]bool{}
	for id := range l.Sent {
		others[id] = true
	}
	for _, id := range l.Senders {
		others[id] = true
	}
	ofThisFleet := func(all Spans) Spans {
		return slices.DeleteFunc(slices.Clone(all), func(s Span) bool { return l.Abroad[s.Origin] != "" })
	}
	for id := range others {
		c := Claim{witness, id, ofThisFleet(l.Sent[id].Path.Minus(l.Sent[id].Waiting)), ofThisFleet(l.Had[id.Check].Letters.Tracked())}
		if isSubject(id) && len(c.Delivered)+len(c.Had) > 0 {
			claims = append(claims, c)
		}
	}
	slices.SortFunc(claims, func(a, b Claim) int { return a.Subject.Compare(b.Subject) })
	return claims
}

// Breaks returns the letters of a claim that the subject has no record of, unless they are older than all that it remembers.
// A subject that has moved has taken its records along.
func (c Claim) Breaks(name string, subject Ledger) []Break {
	if subject.IsAway {
		return nil
	}
	end, had := End{Cell: c.Subject, Name: name}, subject.Had[c.Witness.Cell.Check]
	missing := c.Delivered.Minus(had.Letters)
	if oldest, found := had.Letters.Tracked().Lowest(); found && had.Forgets {
		missing = missing.after(oldest)
	}
	return slices.Concat(
		Pair{From: c.Witness, To: end}.Breaks(Decision{Missing: missing}),
		Pair{From: end, To: c.Witness}.Breaks(Decision{Extra: offPath(c.Had, subject.Sent[c.Witness.Cell])}))
}

// Hidden stands for all the mail of a cell that cannot be read.
func Hidden(cell End) Break {
	return Break{Kind: Unknown, From: cell.Cell, To: cell.Cell, Sender: cell.Name, Recipient: cell.Name}
}

// ClaimsOrder is for the holder of every range.
type ClaimsOrder struct {
	Range    keyspace.Range `json:"range"`
	Subjects Subjects       `json:"subjects"`
	// After leaves out the witnesses whose names do not sort above it.
	After string `json:"after,omitempty"`
}

// ClaimsAnswer has those of a range's first witnesses.
type ClaimsAnswer struct {
	Claims []Claim `json:"claims,omitempty"`
	// Unread has the witnesses that are damaged.
	Unread []End `json:"unread,omitempty"`
	// Next, unless empty, is the After of the next order.
	Next string `json:"next,omitempty"`
	// Damage says why the range's cells are not known.
	Damage string `json:"damage,omitempty"`
}

// CheckOrder is for the holder of some subjects. Its claims are in the order of those.
type CheckOrder struct {
	Range  keyspace.Range `json:"range"`
	Claims []Claim        `json:"claims"`
}
