package control

import "sluice.dev/sluice/internal/protocol/evidence"

// Answered counts the requests of users that the node has answered. Its hits are those that failed or were invalid.
func (t Traffic) Answered() evidence.Share {
	return evidence.Share{Hits: t.Users.Hits + t.Invalid, Of: t.Users.Of + t.Invalid}
}
