package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/proc"
)

const (
	maxThreads = 512
	// Each file counts as at least this much, which bounds their number.
	smallestFileBytes = 4096
	memoryCheckPeriod = 50 * time.Millisecond
	diskCheckPeriod   = 500 * time.Millisecond
)

// Allowance is what a confined process may use before it is ended.
type Allowance struct {
	MemoryBytes int64 `json:"memoryBytes"`
	DiskBytes   int64 `json:"diskBytes"`
	// KeepPriority is as in Limits.
	KeepPriority bool `json:"keepPriority,omitempty"`
}

// Limits are the kernel's backstop between two checks. They are wider, since address space that is mapped but untouched counts as data.
func (a Allowance) Limits() Limits {
	return Limits{DataBytes: uint64(2*a.MemoryBytes + 256<<20), FileBytes: uint64(a.DiskBytes), KeepPriority: a.KeepPriority}
}

// Watch calls offends whenever a process or its directory is found to exceed the allowance, until ctx ends.
func (a Allowance) Watch(ctx context.Context, pid int, dir string, offends func(error)) {
	every := func(period time.Duration, check func() error) {
		for clock.Sleep(ctx, clock.System(), period) == nil {
			if err := check(); err != nil {
				offends(err)
			}
		}
	}
	w := &watched{Allowance: a, pid: pid, dir: dir}
	var checks sync.WaitGroup
	checks.Go(func() { every(memoryCheckPeriod, w.checkMemory) })
	checks.Go(func() { every(diskCheckPeriod, w.checkDisk) })
	checks.Wait()
}

type watched struct {
	Allowance
	pid int
	dir string
	// headless counts the checks that found the main thread gone.
	headless int
}

func (w *watched) checkMemory() error {
	stat, _ := proc.ReadStat(w.pid) // One that has just ended uses nothing.
	switch {
	case stat.ResidentBytes > w.MemoryBytes:
		return fmt.Errorf("it used more than %d MiB of memory", w.MemoryBytes>>20)
	case stat.Threads > maxThreads:
		return fmt.Errorf("it ran more than %d threads", maxThreads)
	case stat.Zombie && stat.Threads > 1:
		// A process that is exiting passes through this state too, but does not stay in it.
		if w.headless++; w.headless > 20 {
			return errors.New("it ended its main thread, which hides what it uses")
		}
	}
	return nil
}

// checkDisk counts the process's directory, and the files that it has deleted but holds open.
func (w *watched) checkDisk() error {
	var used int64
	count := func(info fs.FileInfo) error {
		if used += max(info.Sys().(*syscall.Stat_t).Blocks*512, smallestFileBytes); used > w.DiskBytes {
			return fmt.Errorf("it used more than %d MiB of disk", w.DiskBytes>>20)
		}
		return nil
	}
	descriptors := filepath.Join("/proc", strconv.Itoa(w.pid), "fd")
	open, _ := os.ReadDir(descriptors) // One that has just ended has none.
	for _, fd := range open {
		if info, err := os.Stat(filepath.Join(descriptors, fd.Name())); err == nil && info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Nlink == 0 {
			if err := count(info); err != nil {
				return err
			}
		}
	}
	return filepath.WalkDir(w.dir, func(_ string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		switch {
		case err == nil:
			return count(info)
		case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.ENAMETOOLONG):
			return errors.New("it made files that cannot be counted")
		}
		return nil
	})
}
