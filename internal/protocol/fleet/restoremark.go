package fleet

// RestoreMark tells a backup whether restores have changed a fleet's cells while it read them. If
// two marks are equal and have nothing under way, then no restore has changed a cell or its mail in between.
type RestoreMark struct {
	// Many counts the restores of a fleet or of a backup that have begun to change cells, and Single those of one cell.
	Many   int `json:"many"`
	Single int `json:"single"`
	// UnderWay describes one that has yet to take all its cells or to settle their mail. It changes as that goes on.
	UnderWay string `json:"underWay,omitempty"`
	// Damaged says that the record of restores is, so one may have stopped half way.
	Damaged bool `json:"damaged,omitempty"`
}

// Mark returns the fleet's.
func (all Restores) Mark(f Fleet) RestoreMark {
	mark := RestoreMark{Many: all.FleetPlans + f.Loads, Single: all.CellPlans}
	if r, found := all.latest(func(r Restore) bool { return r.Planned() && r.Holds() }); found {
		mark.UnderWay = r.Status().String()
	}
	if f.Loading != nil {
		mark.UnderWay = "the restore of backup " + f.Loading.Backup
	}
	return mark
}
