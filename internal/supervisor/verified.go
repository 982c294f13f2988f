package supervisor

import (
	"maps"
	"os"
	"sync"
	"time"
)

// verifiedFor is how long a program that has not been touched is used without being read again. It spans a rollout, in which a host
// starts many nodes of one program. Reading that for each would be a quarter of their starts.
const verifiedFor = 30 * time.Second

// verified remembers the files that have lately had the digest that they should.
type verified struct {
	mu    sync.Mutex
	files map[string]verifiedFile
}

type verifiedFile struct {
	info os.FileInfo
	at   time.Time
}

// has reports whether the file is as it was when it was noted, and that was not long ago.
func (v *verified) has(path string) bool {
	v.mu.Lock()
	was, ok := v.files[path]
	v.mu.Unlock()
	if !ok || time.Since(was.at) >= verifiedFor {
		return false
	}
	is, err := os.Stat(path)
	return err == nil && os.SameFile(was.info, is) && was.info.Size() == is.Size() && was.info.ModTime().Equal(is.ModTime())
}

// note also marks the file as used now. That time is finer than those that the kernel gives to writes, so the next write changes it.
func (v *verified) note(path string) error {
	now := time.Now()
	if err := os.Chtimes(path, time.Time{}, now); err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.files == nil {
		v.files = map[string]verifiedFile{}
	}
	maps.DeleteFunc(v.files, func(_ string, f verifiedFile) bool { return now.Sub(f.at) >= verifiedFor })
	v.files[path] = verifiedFile{info, now}
	return nil
}
