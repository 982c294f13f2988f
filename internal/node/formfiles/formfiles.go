// Package formfiles removes the temporary files that multipart forms leave behind. They hold users' data.
//
// A form that is parsed on middleware's copy of a request cannot be reached from the original, and a file does not say whose it is.
// But only work that was running when a file was first seen can have made it. So the file is removed once all of that has ended.
// If a long task keeps it past a purge, or keeps too many, the node asks to be replaced, and its folder goes with it.
package formfiles

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// formFile matches the names that mime/multipart gives its files.
var formFile = regexp.MustCompile(`^multipart-\d+$`)

const (
	// sweepEvery is how often Run looks at the folder, and eraseEvery how often Erase does.
	sweepEvery, eraseEvery = time.Second, 50 * time.Millisecond
	// mostStale bounds the time that a look takes.
	mostStale = 10_000
)

// Limits say when files have stayed too long.
type Limits struct {
	// Age is how long a request can need a file. An older one is stale.
	Age time.Duration
	// StaleBytes is how much of the disk stale files may take.
	StaleBytes int64
}

// Folder is a temporary folder that no other process uses. It is safe for concurrent use.
type Folder struct {
	path   string
	limits Limits
	// newest is the cohort that work joins as it begins.
	newest atomic.Pointer[cohort]
	spent  atomic.Bool

	mu sync.Mutex
	// earlier has the other cohorts that may still have work, the oldest first.
	earlier []*cohort
	files   map[string]sighting
}

// cohort is the work that began between two looks which found new files.
type cohort struct {
	number  int
	running atomic.Int64
}

// sighting says when a file was first seen. Work of a later cohort did not make it.
type sighting struct {
	at     time.Time
	cohort int
}

// NewFolder does not touch the folder. One with an empty path never has a file.
func NewFolder(path string, limits Limits) *Folder {
	f := &Folder{path: path, limits: limits}
	f.newest.Store(new(cohort))
	return f
}

// Work is one run of the app's code.
type Work struct{ cohort *cohort }

// Begin must be called before any of the app's code that may parse a form.
func (f *Folder) Begin() Work {
	for {
		c := f.newest.Load()
		c.running.Add(1)
		if f.newest.Load() == c { // Otherwise a look may have forgotten the cohort.
			return Work{c}
		}
		c.running.Add(-1)
	}
}

// End says that the work needs no file any more.
func (w Work) End() { w.cohort.running.Add(-1) }

// Spent reports whether the node must be replaced.
func (f *Folder) Spent() bool { return f.spent.Load() }

// Run sweeps until ctx ends.
func (f *Folder) Run(ctx context.Context) {
	if f.path == "" {
		return
	}
	for c := clock.System(); clock.Sleep(ctx, c, clock.Beat(c, sweepEvery)) == nil; {
		f.Sweep()
	}
}

// Sweep removes the files that no running work can have made.
func (f *Folder) Sweep() { _, _ = f.sweep() } // A purge reports a folder that cannot be read.

// sweep returns when the oldest file that is left was first seen, or zero.
func (f *Folder) sweep() (oldest time.Time, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	entries, err := os.ReadDir(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return oldest, err
	}
	entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return !e.Type().IsRegular() || !formFile.MatchString(e.Name()) })
	now := time.Now()
	f.note(entries, now)
	busy := f.oldestBusy()
	var staleFiles, staleBytes int64
	for _, e := range entries {
		seen := f.files[e.Name()]
		if seen.cohort < busy && f.remove(e.Name()) {
			continue
		}
		if oldest.IsZero() || seen.at.Before(oldest) {
			oldest = seen.at
		}
		if now.Sub(seen.at) <= f.limits.Age {
			continue
		}
		if info, err := e.Info(); err == nil {
			staleFiles, staleBytes = staleFiles+1, staleBytes+info.Size()
		}
	}
	if staleFiles > mostStale || staleBytes > f.limits.StaleBytes {
		f.giveUp("they take too much room")
	}
	return oldest, nil
}

// note makes files those of a listing. If any is new, work from now on joins a new cohort.
func (f *Folder) note(entries []fs.DirEntry, now time.Time) {
	newest, anyNew := f.newest.Load(), false
	files := make(map[string]sighting, len(entries))
	for _, e := range entries {
		seen, known := f.files[e.Name()]
		if !known {
			seen, anyNew = sighting{now, newest.number}, true
		}
		files[e.Name()] = seen
	}
	if f.files = files; anyNew {
		f.earlier = append(f.earlier, newest)
		f.newest.Store(&cohort{number: newest.number + 1})
	}
}

// oldestBusy returns the number of the first cohort that may have work.
func (f *Folder) oldestBusy() int {
	f.earlier = slices.DeleteFunc(f.earlier, func(c *cohort) bool { return c.running.Load() == 0 })
	if len(f.earlier) > 0 {
		return f.earlier[0].number
	}
	return f.newest.Load().number
}

// remove reports whether the file is gone.
func (f *Folder) remove(name string) bool {
	if err := os.Remove(filepath.Join(f.path, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	delete(f.files, name)
	return true
}

func (f *Folder) giveUp(why string) {
	if !f.spent.Swap(true) {
		slog.Warn("the node asks to be replaced, since work that is still running may need its uploads' temporary files", "why", why)
	}
}

// Erase returns once every file that is there now has gone, since any may be a purged cell's. It fails if one is stale.
func (f *Folder) Erase(ctx context.Context) error {
	ticker := time.NewTicker(eraseEvery)
	defer ticker.Stop()
	oldest, err := f.sweep()
	for began := time.Now(); err == nil && !oldest.IsZero() && !oldest.After(began); oldest, err = f.sweep() {
		if time.Since(oldest) > f.limits.Age {
			f.giveUp("one may be a purged cell's")
			return errors.New("it keeps an upload's temporary file for a task that is still running, and is being replaced")
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return fmt.Errorf("an upload's temporary file may still be in use: %w", context.Cause(ctx))
		}
	}
	return err
}
