package delivery

import (
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/tracing"
)

// LetterKey is that of a letter's cause.
func LetterKey(from, to string, p maildb.Postmark) tracing.Key {
	return tracing.KeyOf(to, from, p.Origin+p.Seq)
}

// TaskKey is that of the cause of a task's progress and result.
func TaskKey(cell, timer string) tracing.Key { return tracing.KeyOf(cell, timer, 0) }

// addCauses has those of a parcel's items go with it to another node.
func (s *Sender) addCauses(r *link.Request, p Parcel) {
	if r.Errand == link.TaskNews {
		s.kernel.Pending.Send(r.Header, TaskKey(r.Cell, p.From))
		return
	}
	for _, letter := range p.Items {
		s.kernel.Pending.Send(r.Header, LetterKey(p.From, r.Cell, letter.Postmark))
	}
}
