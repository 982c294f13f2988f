package letters

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// Sent is what one state of a cell has sent to one recipient.
type Sent struct {
	// Path has the tracked letters, delivered or not. Runs that ended before the history begins may be left out.
	Path Spans `json:"path,omitempty"`
	// Waiting has the letters that are still to be delivered, untracked ones included.
	Waiting Spans `json:"waiting,omitempty"`
}

func (s Sent) equal(other Sent) bool {
	return slices.Equal(s.Path, other.Path) && slices.Equal(s.Waiting, other.Waiting)
}

// Had is what one state of a cell has had from one sender.
type Had struct {
	Letters Spans `json:"letters,omitempty"`
	// UnrecordedUntil is the last Unix second in which a node of an earlier version may have given the cell a letter, or
	// the start of time. Such a node also forgets what the cell had before, so Letters may lack some from until then.
	UnrecordedUntil int64 `json:"unrecordedUntil,omitempty"`
	// Forgets says that Letters lacks some from before the history.
	Forgets bool `json:"forgets,omitempty"`
}

// Check is the part of a cellops.CellID by which earlier versions knew a sender. It does not say where that cell is.
type Check = [12]byte

// Ledger is all that one state of a cell has sent and had.
type Ledger struct {
	Sent map[cellops.CellID]Sent
	// Names has those of the recipients that letters wait for.
	Names map[cellops.CellID]string
	Had   map[Check]Had
	// Senders has the IDs of those in Had, unless only nodes of an earlier version have taken their letters.
	Senders map[Check]cellops.CellID
	// Memories says how far back each in Had reaches.
	Memories map[Check]Memory
	// Abroad has the runs that the cell has sent or had in another fleet, by their origins, each with that fleet's ID.
	Abroad map[int64]string
	// IsAway says that the cell has left for another fleet, or is only a copy that has yet to serve in this one.
	IsAway bool
}

// Memory dates what a state has had from one sender. A cell forgets its oldest spans, so two states may differ in those although both have had them.
type Memory struct {
	// Begun has the Unix second of each span's first letter.
	Begun map[Span]int64
	// Since, unless zero, says that the state has forgotten the spans that began before that second.
	Since int64
}

// forgottenBy returns the letters that are older than all which another state remembers.
func (m Memory) forgottenBy(other Memory) (old Spans) {
	for span, begun := range m.Begun {
		if begun < other.Since {
			old = old.Union(Spans{span})
		}
	}
	return old
}

// NewLedger returns that of a cell which has no mail.
func NewLedger() Ledger {
	return Ledger{
		Sent: map[cellops.CellID]Sent{}, Names: map[cellops.CellID]string{}, Had: map[Check]Had{},
		Senders: map[Check]cellops.CellID{}, Memories: map[Check]Memory{}, Abroad: map[int64]string{},
	}
}

// SenderChange says that a restore changes what a cell has sent to one recipient, or what of that still waits.
type SenderChange struct {
	// Former has what the cell had sent when the restore found it, and before each deletion that the restore takes back.
	Former []Sent `json:"former"`
	Target Sent   `json:"target"`
}

// compareSent returns nil if the restore changes nothing. If no former state could be read, then only what waits is in question.
func compareSent(former []Sent, target Sent) *SenderChange {
	if len(former) == 0 {
		return &SenderChange{Former: []Sent{target}, Target: target}
	}
	if !slices.ContainsFunc(former, func(s Sent) bool { return !s.equal(target) }) {
		return nil
	}
	return &SenderChange{Former: former, Target: target}
}

// RecipientChange says that a restore changes what a cell has had from one sender.
type RecipientChange struct {
	// Lost has the letters that the restore takes from the cell, and Gained those that it gives back.
	Lost   Spans `json:"lost,omitempty"`
	Gained Spans `json:"gained,omitempty"`
	// Partial says that Lost may lack letters, because a former state cannot be read or an earlier version has kept its record.
	Partial bool `json:"partial,omitempty"`
}

// compareHad returns nil if the restore changes nothing. former is as in SenderChange, with the state that the restore found first.
// If that state could not be read, former is empty, and then any letter after the target's last may be lost.
// forgotten has the letters that one side has had, and the other may have forgotten.
func compareHad(former []Had, target Had, forgotten Spans) *RecipientChange {
	if len(former) == 0 {
		return &RecipientChange{Partial: true}
	}
	change := RecipientChange{Gained: target.Letters.Minus(former[0].Letters).Minus(forgotten)}
	for _, had := range former {
		change.Lost = change.Lost.Union(had.Letters.Minus(target.Letters).Minus(forgotten))
		change.Partial = change.Partial || had.UnrecordedUntil != 0
	}
	if len(change.Lost)+len(change.Gained) == 0 {
		return nil
	}
	return &change
}

// Changes is what a restore does to one cell's mail.
type Changes struct {
	Cell cellops.CellID `json:"cell"`
	Name string         `json:"name"`
	// Until is the Unix second of the commit that ended the state to which the cell goes. Forks is as in States.
	Until int64       `json:"until"`
	Forks bool        `json:"forks,omitempty"`
	Sent  []SentEntry `json:"sent,omitempty"`
	Had   []HadEntry  `json:"had,omitempty"`
	// Hidden says that the state which the restore replaces cannot be read, so the cell may have had mail with others than these.
	Hidden bool `json:"hidden,omitempty"`
}

// SentEntry is a change of what a cell has sent to one recipient, whose Name is known if letters wait or waited for it.
type SentEntry struct {
	To   cellops.CellID `json:"to"`
	Name string         `json:"name,omitempty"`
	SenderChange
}

// HadEntry is a change of what a cell has had from one sender. From has only its Check, unless Located is set.
type HadEntry struct {
	From    cellops.CellID `json:"from"`
	Located bool           `json:"located"`
	Target  Had            `json:"target"`
	// Earlier is what the cell had had before the deletions that led to its target.
	Earlier Spans `json:"earlier,omitempty"`
	RecipientChange
}

// Compare returns the entries of Changes. former begins with the state that the restore found, and goes on with
// those before each deletion that it takes back. It is empty if the first could not be read.
// earlier has the target's remnant if it is a deleted cell, and its EarlierLives if the restore forks. Letters that those have had may be waiting again.
func Compare(former []Ledger, target Ledger, earlier []Ledger) (sent []SentEntry, had []HadEntry) {
	recipients, senders := map[cellops.CellID]string{}, map[Check]HadEntry{}
	for _, l := range slices.Concat(former, earlier, []Ledger{target}) {
		for to := range l.Sent {
			recipients[to] = max(recipients[to], l.Names[to])
		}
		for check := range l.Had {
			if id, ok := l.Senders[check]; ok {
				senders[check] = HadEntry{From: id, Located: true}
			} else if !senders[check].Located {
				senders[check] = HadEntry{From: cellops.CellID{Check: check}}
			}
		}
	}
	for to, name := range recipients {
		if change := compareSent(ofEach(former, func(l Ledger) Sent { return l.Sent[to] }), target.Sent[to]); change != nil {
			sent = append(sent, SentEntry{to, name, *change})
		}
	}
	for check, entry := range senders {
		var forgotten Spans
		for _, l := range former {
			was, is := l.Memories[check], target.Memories[check]
			forgotten = forgotten.Union(was.forgottenBy(is)).Union(is.forgottenBy(was))
		}
		change := compareHad(ofEach(former, func(l Ledger) Had { return l.Had[check] }), target.Had[check], forgotten)
		for _, l := range earlier {
			entry.Earlier = entry.Earlier.Union(l.Had[check].Letters)
		}
		if change == nil && len(entry.Earlier) > 0 {
			change = new(RecipientChange)
		}
		if change != nil {
			entry.Target, entry.RecipientChange = target.Had[check], *change
			had = append(had, entry)
		}
	}
	slices.SortFunc(sent, func(a, b SentEntry) int { return a.To.Compare(b.To) })
	slices.SortFunc(had, func(a, b HadEntry) int { return a.From.Compare(b.From) })
	return sent, had
}

// Entries counts those of both kinds.
func (c Changes) Entries() int { return len(c.Sent) + len(c.Had) }

// Part returns up to most of the entries, after the first skip.
func (c Changes) Part(skip, most int) Changes {
	sent := len(c.Sent)
	c.Sent = c.Sent[min(skip, sent):min(skip+most, sent)]
	c.Had = c.Had[min(max(skip-sent, 0), len(c.Had)):min(max(skip+most-sent, 0), len(c.Had))]
	return c
}

func ofEach[T any](ledgers []Ledger, part func(Ledger) T) (parts []T) {
	for _, l := range ledgers {
		parts = append(parts, part(l))
	}
	return parts
}
