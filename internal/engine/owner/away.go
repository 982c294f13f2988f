package owner

// StoreAway reports whether the store has taken nothing from this node for ten seconds.
func (e *Engine) StoreAway() bool { return e.books.journal.StoreAway() }
