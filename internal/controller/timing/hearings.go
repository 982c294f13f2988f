package timing

import "time"

const (
	// SaveHearings is the pace at which a leader saves how far it has come in judging. Its death loses no more than that.
	SaveHearings = 2 * time.Second
	// OwnLook is the least time for which a new leader judges a release on trial. A fault that began unseen raises a doubt by then.
	OwnLook = 5 * time.Second
)
