package kernel

// HoldUp says that the transaction does Sluice's own work until end is called. The cell's requests then wait, and are not refused.
func (v *View) HoldUp() (end func()) {
	v.holdUps.Begin()
	return v.holdUps.End
}
