package owner

// StoreAway implements engine.Engine.
func (e *Engine) StoreAway() bool { return e.books.journal.StoreAway() }
