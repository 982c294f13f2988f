package main

import (
	"fmt"
	"syscall"
)

const (
	// A run of every job from cold caches takes more than wholeRunBytes of disk, and one of a few packages less than partRunBytes.
	wholeRunBytes = 15 << 30
	partRunBytes  = 2 << 30
)

// checkRoom fails if a folder's disk has less free. On a full disk the clusters' stores refuse writes, and hundreds of tests fail for that alone.
func checkRoom(dir string, needed uint64) error {
	var disk syscall.Statfs_t
	if err := syscall.Statfs(dir, &disk); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if free := disk.Bavail * uint64(disk.Bsize); free < needed {
		return fmt.Errorf("the disk of %s has %.1f GiB free, and these tests need %d GiB", dir, float64(free)/(1<<30), needed>>30)
	}
	return nil
}
