package fleet

// RollsOutNewestSchema reports whether a program that has all of the fleet's migrations is on its way to every cell.
func (f Fleet) RollsOutNewestSchema() bool {
	newest := f.Newest()
	bringer, found := f.LastToMigrate()
	hasThem := found && (bringer.Number == newest.Number || bringer.Digest == newest.Digest && newest.RollbackTo == 0)
	return hasThem && !f.Progress.Reached(newest.Number) && f.Verdict(newest) == ""
}
