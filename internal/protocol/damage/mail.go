package damage

import (
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/letters"
)

// HoldMailPath takes a range, and gives a MailHold. It comes before letters.AgainPath, and that before the repair.
const HoldMailPath = "/damage/hold-mail"

// MailHold says that the cells which a repair would overwrite take no letters, for as long as their node holds their range.
type MailHold struct {
	// Token is for Terms.
	Token   string          `json:"token"`
	Setback letters.Setback `json:"setback"`
}

// WithBackup returns the setback if the loss's cells that are FromBackup get their states from one that began at some time.
func (h MailHold) WithBackup(loss Loss, began time.Time) letters.Setback {
	s := h.Setback
	s.Cells = slices.Clone(s.Cells)
	for _, c := range loss.Cells {
		if id := cellops.IDOf(c.Name); c.FromBackup {
			s.Set(id, max(s.Since(id), LettersSince(began.Unix())))
		}
	}
	return s
}

// ErrHoldLost refuses a repair that must begin again with HoldMailPath.
var ErrHoldLost = &rpc.Error{Status: http.StatusPreconditionFailed, Message: "the range has moved since its cells' letters were queued again"}

// skewSeconds is how much earlier than its arrival a letter's delivery may be stamped, by its sender's copy of the cluster's clock.
const skewSeconds = 5

// LettersSince returns the second from which a state of a Unix second may lack letters. It knows the earlier ones that this takes in.
func LettersSince(state int64) int64 { return max(state-skewSeconds, 0) }
