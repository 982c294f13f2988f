package dev

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/base/clock"
)

const lookEvery = 150 * time.Millisecond

// fingerprint changes when a file of the app does. It leaves out logs, installed packages and hidden files, such as the cluster's data.
func fingerprint(app string) uint64 {
	hash := xxhash.New()
	_ = filepath.WalkDir(app+"/.", func(path string, entry fs.DirEntry, err error) error { // What cannot be read cannot be deployed either.
		if err != nil || filepath.Clean(path) == app {
			return nil
		}
		name := entry.Name()
		ignored := strings.HasPrefix(name, ".") || strings.HasSuffix(name, ".log") || name == "node_modules"
		if ignored && entry.IsDir() {
			return fs.SkipDir
		}
		if info, err := entry.Info(); err == nil && !ignored && !entry.IsDir() {
			fmt.Fprintln(hash, path, info.Size(), info.ModTime().UnixNano())
		}
		return nil
	})
	return hash.Sum64()
}

// awaitChange returns once look differs from deployed and has then stayed the same for a moment, or ctx has ended.
func awaitChange(ctx context.Context, deployed uint64, look func() uint64) {
	for last := deployed; clock.Sleep(ctx, clock.System(), lookEvery) == nil; {
		now := look()
		if now != deployed && now == last {
			return
		}
		last = now
	}
}
