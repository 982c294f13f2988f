package fleet

// IsHeldByPause reports whether a pause stops the newest release. A pause that outlasts a later rollback lets it
// pass if it SkipsStops. To every guard, any other rollback is a deploy.
func (f Fleet) IsHeldByPause() bool {
	newest := f.Newest()
	passes := f.pauseOutlastsRollback() && newest.SkipsStops() && newest.Number > f.PausedAt
	return f.Paused && !passes
}

// Unpaused returns the fleet without a pause, whoever gave it.
func (f Fleet) Unpaused() Fleet {
	f.Paused, f.PausedByAdmin, f.PausedBy = false, false, nil
	return f
}

// pauseOutlastsRollback reports whether there is a pause that not every deployer may lift.
func (f Fleet) pauseOutlastsRollback() bool { return f.PausedByAdmin || len(f.PausedBy) > 0 }
