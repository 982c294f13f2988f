package damage

// Age places one state of a cell among its others.
type Age struct {
	// Second is the Unix second of its last commit, and Commit that commit's number. Each is zero if it is not known.
	Second int64
	Commit uint64
}

// BackupIsNewer reports whether a cell's copy, in a backup that began in some second, has writes that its last whole state lacks.
//
// Times alone cannot say, since they are whole seconds and a backup reads a cell some time after it has begun.
// Numbers alone cannot either, since they go back with a repair. So they decide only until the copy was written.
func BackupIsNewer(began int64, copied, left Age) bool {
	return left.Second < began || left.Second <= max(began, copied.Second) && left.Commit < copied.Commit
}

// IsOrderInDoubt is for a backup whose beginning is by another machine's clock, and whose copies have no times.
// It reports whether that beginning and the commits' numbers disagree on which state is the newer.
func IsOrderInDoubt(began int64, copied, left Age) bool {
	return copied.Commit != left.Commit && BackupIsNewer(began, copied, left) != (copied.Commit > left.Commit)
}
