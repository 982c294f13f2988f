package control

import "time"

// Feed says what a node's cells have that the feed's consumer has yet to take.
type Feed struct {
	// Cells counts those that have entries, and Lag is the age of the oldest entry.
	Cells int           `json:"cells"`
	Lag   time.Duration `json:"lag"`
	// Failure says why the last try to send that entry has failed, if it has.
	Failure string `json:"failure,omitempty"`
}
