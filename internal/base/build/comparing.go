package build

// Compares is true: every build compares releases.
func Compares() bool { return true }
