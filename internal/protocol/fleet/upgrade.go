package fleet

// IsUpgraded holds for every fleet, since every program that can run has protocol 6 or later.
func (Progress) IsUpgraded() bool { return true }
