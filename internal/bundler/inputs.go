package bundler

import (
	"path/filepath"
	"slices"
	"sync"

	"github.com/evanw/esbuild/pkg/api"
)

// inputs collects what a build reads. A nil one collects nothing.
type inputs struct {
	mu    sync.Mutex
	paths []string
}

// Inputs returns the files and the folders of migrations that the app in dir is bundled from. If the build fails, it has those that were read.
func Inputs(dir string) []string {
	var read inputs
	_, _ = buildNoting(dir, &read) // The deploy reports that.
	slices.Sort(read.paths)
	return slices.Compact(read.paths)
}

// plugins must come first. They load nothing, so the next loader is asked.
func (in *inputs) plugins(dir string) []api.Plugin {
	if in == nil {
		return nil
	}
	return []api.Plugin{{Name: "inputs", Setup: func(build api.PluginBuild) {
		build.OnLoad(api.OnLoadOptions{Filter: "."}, func(args api.OnLoadArgs) (api.OnLoadResult, error) {
			in.mu.Lock()
			defer in.mu.Unlock()
			switch args.Namespace {
			case "file":
				in.paths = append(in.paths, args.Path)
			case "migrations":
				in.paths = append(in.paths, filepath.Join(dir, args.Path))
			}
			return api.OnLoadResult{}, nil
		})
	}}}
}
