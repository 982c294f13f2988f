package fleet

// IsHeldByPause reports whether a pause stops the newest release. An admin's pause outlasts a later rollback, and lets it
// pass if its target has had every cell.
func (f Fleet) IsHeldByPause() bool {
	newest := f.Newest()
	goesBack := newest.SkipsStops() || newest.RollbackTo != 0 && f.Progress.Reached(newest.RollbackTo)
	passes := f.PausedByAdmin && goesBack && newest.Number > f.PausedAt
	return f.Paused && !passes
}

// Unpaused returns the fleet without a pause, whoever gave it.
func (f Fleet) Unpaused() Fleet {
	f.Paused, f.PausedByAdmin = false, false
	return f
}
