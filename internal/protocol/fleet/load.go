package fleet

import "time"

// Load is the restore of a backup that has begun and not ended. Until it ends, the timers and mail of all the fleet's cells wait:
// a letter to a cell that is yet to be loaded would be overwritten. It has no time limit, so a command that was interrupted can be run again.
type Load struct {
	// Backup is the backup's ID.
	Backup string `json:"backup"`
	// Key is random. Each cell takes its file once under it, whichever run of the command sends that.
	Key   string    `json:"key,omitempty"`
	Began time.Time `json:"began"`
}

// BeginLoad returns the fleet with a load under way. If that of the same backup was interrupted, it goes on.
// That of another backup gives way only if the cells are to be replaced.
func (f Fleet) BeginLoad(l Load, replace bool) (Fleet, error) {
	switch {
	case f.Loading == nil, f.Loading.Backup != l.Backup && replace:
		f.Loading, f.Loads = &l, f.Loads+1
	case f.Loading.Backup != l.Backup:
		return f, f.BarredByLoad()
	}
	return f, nil
}

// LoadKey is that of the load under way, or empty.
func (f Fleet) LoadKey() string {
	if f.Loading == nil {
		return ""
	}
	return f.Loading.Key
}

// EndLoad lets timers and mail go on, once every cell of the load with this key is in place.
func (f Fleet) EndLoad(key string) (Fleet, error) {
	if f.Loading == nil || f.Loading.Key != key {
		return f, conflict("the restore was cancelled or ended by another command meanwhile, so timers and mail may not have waited for it")
	}
	return f.CancelLoad()
}

// CancelLoad lets timers and mail go on, whichever cells are in place.
func (f Fleet) CancelLoad() (Fleet, error) {
	if f.Loading == nil {
		return f, conflict("no backup is being restored into %s", f.Name)
	}
	f.Loading = nil
	return f, nil
}

// BarredByLoad refuses another restore while a load is under way.
func (f Fleet) BarredByLoad() error {
	if f.Loading == nil {
		return nil
	}
	return conflict("backup %s is being restored into %s: let `sluice backup restore` finish, or end it with `sluice backup cancel %[2]s`", f.Loading.Backup, f.Name)
}
