package cellops

// Difference says whether an app can tell two states of its cell apart. That of a whole is the greatest of its parts'.
type Difference uint8

const (
	// Same means that it cannot.
	Same Difference = iota
	// Unsure means that the states do not show whether a release has done harm. A restore names such a cell, and leaves it.
	Unsure
	// Different means that it can.
	Different
)
