package dev

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/bundler"
	"sluice.dev/sluice/internal/protocol/program"
)

const lookEvery = 150 * time.Millisecond

// inputsOf returns what the app is built from, wherever that is, but for installed packages.
func inputsOf(ctx context.Context, app string) []string {
	if !bundler.IsApp(app) {
		return slices.Compact(slices.Sorted(slices.Values(program.Inputs(ctx, app))))
	}
	return slices.DeleteFunc(bundler.Inputs(app), func(path string) bool { return strings.Contains(path, "/node_modules/") })
}

// fingerprint changes when a file in the app's folder does, or one of its inputs, or when a file of an input's kind is put beside that.
func fingerprint(app string, inputs []string) uint64 {
	hash := xxhash.New()
	noteFolder(hash, app)
	kinds := map[string][]string{}
	for _, path := range inputs {
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			noteFolder(hash, path)
		} else if err == nil {
			noteFile(hash, path, info)
			kinds[filepath.Dir(path)] = append(kinds[filepath.Dir(path)], filepath.Ext(path))
		}
	}
	for _, folder := range slices.Sorted(maps.Keys(kinds)) {
		entries, _ := os.ReadDir(folder) // Its inputs are missed too.
		for _, entry := range entries {
			if name := entry.Name(); !isIgnored(name) && slices.Contains(kinds[folder], filepath.Ext(name)) {
				fmt.Fprintln(hash, name)
			}
		}
	}
	return hash.Sum64()
}

func noteFile(hash io.Writer, path string, info fs.FileInfo) {
	fmt.Fprintln(hash, path, info.Size(), info.ModTime().UnixNano())
}

// isIgnored is for logs, installed packages and hidden files, such as the cluster's data.
func isIgnored(name string) bool {
	return strings.HasPrefix(name, ".") || strings.HasSuffix(name, ".log") || name == "node_modules"
}

func noteFolder(hash io.Writer, folder string) {
	_ = filepath.WalkDir(folder+"/.", func(path string, entry fs.DirEntry, err error) error { // What cannot be read cannot be deployed either.
		if err != nil || filepath.Clean(path) == folder {
			return nil
		}
		ignored := isIgnored(entry.Name())
		if ignored && entry.IsDir() {
			return fs.SkipDir
		}
		if info, err := entry.Info(); err == nil && !ignored && !entry.IsDir() {
			noteFile(hash, path, info)
		}
		return nil
	})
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
