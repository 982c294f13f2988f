package fleet

// HasFixedTimes reports whether new cells store times in the fixed form. A program of protocol 4 knows only the other, so a fleet that has run one keeps that.
func (f Fleet) HasFixedTimes() bool { return f.FixedTimes && !f.Progress.RanPrevious }

// TakeTimes gives new cells the form of times that a backup's fleet had.
func (f Fleet) TakeTimes(fixed bool) (Fleet, error) {
	if fixed && f.Progress.RanPrevious {
		return f, conflict("the backup's cells store times in the form `fixed`, and %s has run a program of Sluice 0.3.0, which has another: restore into a new fleet", f.Name)
	}
	f.FixedTimes = fixed
	return f, nil
}
