package letters

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// forgetAfter is in seconds. A node of an earlier version forgets an origin 45 s after another has replaced it. The rest allows for clocks.
const forgetAfter = 30

// Pair is what a restore does to the mail from one cell to another.
type Pair struct {
	From End `json:"from"`
	To   End `json:"to"`
	// Sender and Recipient are nil for a side whose record of the other stays as it is.
	Sender    *SenderChange    `json:"sender,omitempty"`
	Recipient *RecipientChange `json:"recipient,omitempty"`
	// Together says that both cells go back to one time.
	Together bool `json:"together,omitempty"`
	// Had is the recipient's, once the restore is done. HadEarlier has what it had before it was deleted, as far as that can matter.
	Had        Had   `json:"had"`
	HadEarlier Spans `json:"hadEarlier,omitempty"`
	// HadHidden is HadAnswer.Hidden, and EarlierHidden is as there.
	HadHidden     bool `json:"hadHidden,omitempty"`
	EarlierHidden bool `json:"earlierHidden,omitempty"`
	// HadOnce has what it had when it was asked and, if asksOfThePast, before any deletion or restore in its history.
	HadOnce Spans `json:"hadOnce,omitempty"`
	// SentByNow is set in a preview, during which mail goes on. It is the sender's path, read after all that the recipient has said.
	SentByNow Spans `json:"-"`
	// Past is the sender's, if NeedsSendersPast. Unreadable says that its present state is damaged.
	Past       Past `json:"-"`
	Unreadable bool `json:"-"`
	// Purged is as in HadAnswer.
	Purged int64 `json:"purged,omitempty"`
	// Traceless says that the recipient neither exists nor has a history, as after a purge.
	Traceless bool `json:"traceless,omitempty"`
}

// End is one of the cells of a Pair.
type End struct {
	Cell cellops.CellID `json:"cell"`
	// Name is empty until it has been found, and for a cell that has left no trace.
	Name string `json:"name,omitempty"`
	// Restored says that the restore takes the cell. Until and Forks are then as in Changes.
	Restored bool  `json:"restored,omitempty"`
	Until    int64 `json:"until,omitempty"`
	Forks    bool  `json:"forks,omitempty"`
}

// Decision is what the sender of a Pair is to do, and what the operator is to be told.
type Decision struct {
	// Owed has the tracked letters that are to be delivered. Those that do not wait in the sender must be fetched
	// from its history and put in front. Any that cannot be found are missing too.
	Owed Spans
	// Withdrawn has waiting letters that must not be delivered. The recipient would take them, or might after another restore.
	Withdrawn Spans
	// Missing, Extra and Unknown are as the Kinds of those names.
	Missing, Extra, Unknown Spans
}

// Decide is given what the sender has sent once the restore is done, and if NeedsHistory, its history without that restore.
func (p Pair) Decide(sent Sent, history cellops.Steps) Decision {
	var d Decision
	unsettled := sent.Path.after(p.settled(sent))
	d.Owed = unsettled
	if p.Traceless { // It must not come back for letters that it may have had.
		d.Missing = d.Owed.Minus(sent.Waiting)
		d.Owed = d.Owed.Minus(d.Missing)
	}
	// Safeguard: a letter that a deleted cell may have had does not come again.
	d.Unknown = d.Owed.Intersect(p.mayHaveHadEarlier(sent))
	d.Owed = d.Owed.Minus(d.Unknown)
	if p.Sender != nil {
		d.Unknown = d.Unknown.Union(p.mayBeForgotten(d.Owed.Union(sent.Waiting.untracked())))
		d.Owed = d.Owed.Minus(d.Unknown)
		// Safeguard: a purged cell's letters go to no later cell of its name.
		erased := d.Owed.Intersect(p.deliveredWithoutTrace())
		if p.Had.Forgets { // The cell is older than the history, so it may have had them itself.
			d.Owed, d.Unknown, erased = d.Owed.Minus(erased), d.Unknown.Union(erased), nil
		}
		outdated := p.waitedForPurgedCell()
		// Safeguard: a letter that waited for a purged cell is not brought back.
		erased = erased.Union(d.Owed.Intersect(outdated))
		d.Owed, d.Missing, d.Unknown = d.Owed.Minus(erased), d.Missing.Union(erased), d.Unknown.Union(outdated.untracked())
	}
	spent := sent.Waiting.Tracked().Minus(d.Owed)
	if p.Sender == nil { // Only a letter that waits again can outlast the recipient's memory of it.
		spent = spent.Minus(p.Had.Letters)
	}
	d.Withdrawn = spent.Union(sent.Waiting.Intersect(d.Unknown))
	undone := p.undone(sent)
	// A restore to after a deletion brings back that the deleted cell sent its letters.
	d.Extra = undone.Intersect(p.Had.Letters).Minus(pathsTo(p.To.Cell, p.Past.lives))
	if p.HadHidden { // It may have had any of them.
		d.Missing, d.Unknown = nil, d.Unknown.Union(d.Missing).Union(undone.Minus(pathsTo(p.To.Cell, p.Past.lives)))
	}
	if p.Recipient == nil {
		return d
	}
	// A node of an earlier version holds no mail, nor does one that starts under a leader of that version.
	// If either has served the recipient since it was restored, later letters may have passed these.
	passed := p.Recipient.Lost.Intersect(sent.Path).Minus(unsettled).Minus(p.HadEarlier)
	if p.Had.UnrecordedUntil != 0 {
		d.Unknown = d.Unknown.Union(passed)
	} else {
		d.Missing = d.Missing.Union(passed.Minus(p.Had.Letters))
	}
	extra, unknown := p.undoneEarlier(offPath(p.Recipient.Gained, sent).Minus(undone), history)
	d.Extra, d.Unknown = d.Extra.Union(extra), d.Unknown.Union(unknown)
	// Of two cells that go back to one time, each letter that the recipient loses either waits or has not been sent.
	if p.Together {
		return d
	}
	lost := p.Recipient.Lost.Minus(p.HadEarlier)
	if !p.wentBackBefore(history) {
		missing, unknown := p.Past.sortOut(p.To.Cell, offPath(lost, sent).Minus(undone).Minus(p.SentByNow))
		d.Missing, d.Unknown = d.Missing.Union(missing), d.Unknown.Union(unknown)
	}
	d.Unknown = d.Unknown.Union(lost.untracked())
	return d
}

// NeedsHistory reports whether the recipient loses or gains letters that the sender has no record of, and that this restore does not undo.
func (p Pair) NeedsHistory(sent Sent) bool {
	return p.Recipient != nil && len(offPath(p.Recipient.Lost.Union(p.Recipient.Gained), sent).Minus(p.undone(sent))) > 0
}

// NeedsSendersPast reports whether states that earlier restores have left behind in the sender bear on the decision.
func (p Pair) NeedsSendersPast(history cellops.Steps) bool {
	return p.Sender != nil && p.From.Forks || hasRestore(history) && p.mayHaveLostRecords(history)
}

// mayHaveLostRecords reports whether a deletion or damage may be why the sender has no record of a letter.
func (p Pair) mayHaveLostRecords(history cellops.Steps) bool {
	return p.Unreadable || slices.ContainsFunc(history, EndsLife)
}

// undoneEarlier is given letters that the sender has no record of. It returns those whose sending an earlier restore has undone,
// and those of which it cannot tell. The rest were sent before the sender was deleted.
func (p Pair) undoneEarlier(forgotten Spans, history cellops.Steps) (undone, unknown Spans) {
	switch {
	case !hasRestore(history):
		return nil, nil
	case !p.mayHaveLostRecords(history):
		return forgotten, nil
	}
	lost, unknown := p.Past.sortOut(p.To.Cell, forgotten)
	return forgotten.Minus(lost).Minus(unknown), unknown
}

func hasRestore(history cellops.Steps) bool { return slices.ContainsFunc(history, goesBack) }

// goesBack reports whether a step restores a cell, from its history or a backup. That undoes what it has sent and had since.
func goesBack(s cellops.Step) bool { return s.Maker == cellops.ByRestore || s.BackupAge != 0 }

// wentBackBefore reports whether a letter that the recipient loses, and the sender has no record of, was undone by an earlier restore, and not lost in a deletion or by damage.
func (p Pair) wentBackBefore(history cellops.Steps) bool {
	return !p.Unreadable && hasRestore(history) && !slices.ContainsFunc(history, func(s cellops.Step) bool { return EndsLife(s) && s.At >= p.To.Until })
}

// EndsLife reports whether a step deletes or replaces a cell, which then forgets what it has sent and in time what it has had.
func EndsLife(s cellops.Step) bool {
	return s.Existed && !goesBack(s) && (!s.Exists || s.Impact == cellops.Replaced)
}

// Breaks lists what the operator is to be told.
func (p Pair) Breaks(d Decision) (breaks []Break) {
	add := func(kind Kind, spans Spans) {
		for _, span := range spans {
			breaks = append(breaks, Break{kind, p.From.Cell, p.To.Cell, p.From.Name, p.To.Name, span})
		}
	}
	add(Missing, d.Missing)
	add(Extra, d.Extra)
	add(Unknown, d.Unknown)
	return breaks
}

// settled returns the number of the last letter on the sender's path that is not owed.
func (p Pair) settled(sent Sent) int64 {
	had := p.lastHad(sent)
	if had > 0 {
		return had
	}
	first, found := p.inQuestion(sent).Lowest()
	if !found {
		return sent.Path.highest()
	}
	return max(had, first-1)
}

// lastHad returns the number of the last letter on the sender's path that the recipient has had, in any life.
// A letter that it had on a former path vouches for all that the two paths share.
func (p Pair) lastHad(sent Sent) int64 {
	had := p.Had.Letters.Union(p.HadEarlier)
	last := sent.Path.Intersect(had).highest()
	for _, former := range p.former() {
		last = max(last, min(former.Path.Intersect(had).highest(), fork(former, sent)))
	}
	return last
}

// inQuestion returns the letters on the sender's path that the recipient may lack, for another reason than that it was deleted.
func (p Pair) inQuestion(sent Sent) Spans {
	var known int64
	questioned := p.awaited()
	for i, former := range p.former() {
		// Letters may have gone missing while the sender was deleted. Its earlier lives count only if the recipient cannot say.
		if i == 0 || p.Traceless {
			known = max(known, fork(former, sent))
		}
	}
	if p.Sender != nil {
		questioned = questioned.Union(sent.Path.after(known))
	}
	// If only the sender goes back, then a letter that waits again was delivered, whether or not the recipient remembers that.
	if p.Sender == nil || p.To.Restored {
		questioned = questioned.Union(sent.Waiting)
	}
	// An earlier attempt may have withdrawn some of those, and this one must list the same letters.
	if p.Sender != nil && p.To.Restored {
		questioned = questioned.Union(p.Sender.Target.Waiting)
	}
	return sent.Path.Intersect(questioned)
}

// awaited returns the letters that the recipient is known to lack, or that were still on their way when the restore began.
func (p Pair) awaited() (awaited Spans) {
	for _, former := range p.former() {
		awaited = awaited.Union(former.Waiting)
	}
	if p.Recipient != nil {
		awaited = awaited.Union(p.Recipient.Lost)
	}
	return awaited
}

// deliveredWithoutTrace returns the letters that a state of the sender knows to be delivered, and that no state of the recipient
// has lost. A cell that has since been purged took them, and its name may now be another user's.
func (p Pair) deliveredWithoutTrace() (delivered Spans) {
	lossesAreKnown := (p.Together || p.asksOfThePast()) && (p.Recipient == nil || !p.Recipient.Partial)
	if !lossesAreKnown {
		return nil
	}
	for _, state := range slices.Concat(p.Past.sentTo(p.To.Cell), p.Sender.Former, []Sent{p.Sender.Target}) {
		delivered = delivered.Union(state.Path.Minus(state.Waiting))
	}
	return delivered.Minus(p.awaited()).Minus(p.HadOnce)
}

// waitedForPurgedCell returns the letters that wait in the sender's target, if the recipient has been purged since.
// That cell may have taken them without the sender's knowing. It leaves out those that a later cell of the name has had.
func (p Pair) waitedForPurgedCell() Spans {
	if p.Purged == 0 || p.Purged < p.From.Until {
		return nil
	}
	waited := p.Sender.Target.Waiting.Minus(p.HadOnce)
	if p.Recipient != nil {
		waited = waited.Minus(p.Recipient.Lost)
	}
	return waited
}

// mayBeForgotten returns those of the letters that the recipient may have had on a node of an earlier version, and then forgotten.
func (p Pair) mayBeForgotten(candidates Spans) Spans {
	if p.Together || p.Had.UnrecordedUntil < p.From.Until+forgetAfter {
		return nil
	}
	awaited := p.awaited()
	return candidates.filter(func(s Span) bool { return !p.Had.Letters.hasOrigin(s.Origin) && !awaited.hasOrigin(s.Origin) })
}

// mayHaveHadEarlier returns the letters on the sender's path that damage may hide in an earlier life of the recipient.
// Those come before any that its present life has had, and before any that were still on their way when the restore began.
func (p Pair) mayHaveHadEarlier(sent Sent) Spans {
	if !p.EarlierHidden || len(sent.Path.Intersect(p.Had.Letters)) > 0 {
		return nil
	}
	doubtful := sent.Path
	if p.Sender == nil {
		return doubtful.Minus(sent.Waiting)
	}
	for _, former := range p.former() {
		doubtful = doubtful.Minus(former.Waiting)
	}
	return doubtful
}

// undone returns the letters whose sending the restore takes back.
func (p Pair) undone(sent Sent) (undone Spans) {
	for _, former := range p.former() {
		undone = undone.Union(former.Path.after(fork(former, sent)))
	}
	return undone
}

func (p Pair) former() []Sent {
	if p.Sender == nil {
		return nil
	}
	return p.Sender.Former
}

// fork returns the number of the last letter that two paths share.
func fork(a, b Sent) int64 { return a.Path.Intersect(b.Path).highest() }

// offPath returns the tracked letters that the sender has not sent. It leaves out those from before the runs that the sender remembers.
func offPath(letters Spans, sent Sent) Spans {
	off := letters.Tracked().Minus(sent.Path)
	if first, found := sent.Path.Lowest(); found {
		return off.after(first - 1)
	}
	return off
}
