package letters

import (
	"cmp"
	"maps"
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// Unlocated returns the senders that are known only by their Checks, and that the restore does not take.
func Unlocated(cells []Changes) []cellops.CellID {
	senders := map[cellops.CellID]bool{}
	for _, c := range cells {
		for _, entry := range c.Had {
			if !entry.Located {
				senders[entry.From] = true
			}
		}
	}
	for _, c := range cells {
		delete(senders, cellops.CellID{Check: c.Cell.Check})
	}
	return slices.Collect(maps.Keys(senders))
}

// Locate completes the entries whose senders have been found.
func Locate(cells []Changes, found map[Check]cellops.CellID) {
	for _, c := range cells {
		for i, entry := range c.Had {
			if id, ok := found[entry.From.Check]; ok {
				c.Had[i].From, c.Had[i].Located = id, true
			}
		}
	}
}

// Join matches the changes of all the cells that a restore takes, which may come in parts. toOneTime says that they all go back to the same time.
// A pair's Had is set if its recipient has a change. The breaks are of letters whose sender cannot be found.
func Join(cells []Changes, toOneTime bool) (pairs []Pair, breaks []Break) {
	restored := map[Check]End{}
	for _, c := range cells {
		if c.Hidden && !restored[c.Cell.Check].Restored {
			breaks = append(breaks, Hidden(End{Cell: c.Cell, Name: c.Name}))
		}
		restored[c.Cell.Check] = End{Cell: c.Cell, Name: c.Name, Restored: true, Until: c.Until, Forks: c.Forks}
	}
	places := map[[2]Check]int{}
	pairOf := func(from, to cellops.CellID) *Pair {
		key := [2]Check{from.Check, to.Check}
		if _, ok := places[key]; !ok {
			p := Pair{From: cmp.Or(restored[from.Check], End{Cell: from}), To: cmp.Or(restored[to.Check], End{Cell: to})}
			p.Together = toOneTime && p.From.Restored && p.To.Restored
			places[key], pairs = len(pairs), append(pairs, p)
		}
		return &pairs[places[key]]
	}
	for _, c := range cells {
		for _, entry := range c.Sent {
			p := pairOf(c.Cell, entry.To)
			p.Sender, p.To.Name = &entry.SenderChange, cmp.Or(p.To.Name, entry.Name)
		}
		for _, entry := range c.Had {
			if !entry.Located && !restored[entry.From.Check].Restored {
				unlocated := Pair{From: End{Cell: entry.From}, To: restored[c.Cell.Check]}
				breaks = append(breaks, unlocated.Breaks(Decision{Unknown: entry.Lost})...)
				continue
			}
			p := pairOf(entry.From, c.Cell)
			p.Recipient, p.Had, p.HadEarlier = &entry.RecipientChange, entry.Target, entry.Earlier
		}
	}
	return pairs, breaks
}

// Question returns what the pair's recipient is to be asked. In a preview, target is where the restore would take that cell.
func (p Pair) Question(target cellops.Position) HadQuestion {
	waits := p.Sender != nil && len(p.Sender.Target.Waiting) > 0
	return HadQuestion{From: p.From.Cell, To: p.To.Cell, Earlier: p.asksOfThePast(), Purged: waits, Target: target}
}

// asksOfThePast reports whether letters that the recipient had before an earlier deletion or restore come into question. They do
// only if the restore goes back over another or over the sender's deletion, or takes the two cells to different times.
func (p Pair) asksOfThePast() bool {
	return p.To.Forks || p.Sender != nil && (p.From.Forks || len(p.Sender.Former) > 1 || p.To.Restored && !p.Together)
}

// Answered returns the pair with what its recipient has said. In a preview, a recipient that changes has already said what it will have had.
func (p Pair) Answered(a HadAnswer, scope Scope) Pair {
	if !scope.Preview || p.Recipient == nil {
		p.Had, p.HadHidden = a.Had, a.Hidden
	}
	p.HadEarlier, p.HadOnce, p.Purged = p.HadEarlier.Union(a.Earlier), a.Once, a.Purged
	p.EarlierHidden = a.EarlierHidden
	p.Traceless, p.To.Name = a.Name == "", cmp.Or(p.To.Name, a.Name)
	return p
}
