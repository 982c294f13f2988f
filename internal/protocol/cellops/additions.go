package cellops

// Additions says what a later state of a cell may have besides the values of an earlier one, and still count as the same.
type Additions uint8

const (
	// NoAdditions asks for the same schema.
	NoAdditions Additions = iota
	// EmptyAdditions allows other indexes, views and triggers, new tables that have no rows, and new columns that have their defaults.
	EmptyAdditions
	// FilledAdditions allows any values in those tables and columns.
	FilledAdditions
)
