package fleet

import "sluice.dev/sluice/internal/base/build"

// HasFixedTimes reports whether new cells store times in the fixed form. A program of protocol 4 knows only the other, so a fleet that has run one keeps that.
func (f Fleet) HasFixedTimes() bool { return f.FixedTimes && !f.Progress.RanPrevious }

// TakeTimes gives new cells the form of times that a backup's fleet had.
func (f Fleet) TakeTimes(fixed bool) (Fleet, error) {
	if fixed && (f.Progress.RanPrevious || f.Progress.Upgraded == 0 && !f.FixedTimes) {
		return f, conflict("the backup's cells store times in the form `fixed`, and %s has run a program of Sluice %s, which has another: restore into a new fleet",
			f.Name, build.Previous)
	}
	f.FixedTimes = fixed
	return f, nil
}
