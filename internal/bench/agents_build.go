package bench

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/bench/rig"
)

// buildAgents compiles the agents app that this program carries, with the library of the tree at source.
// That tree may be of a version that has no such app.
func buildAgents(ctx context.Context, source, out string, n rig.Notes) error {
	dir, err := os.MkdirTemp("", "sluice-agents-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	app, err := fs.Sub(sluice.Source(), "internal/bench/agents")
	if err != nil {
		return err
	}
	if err := os.CopyFS(dir, app); err != nil {
		return err
	}
	files, err := filepath.Glob(filepath.Join(dir, "*.go"))
	if err != nil {
		return err
	}
	// Files that are named on the command line get their imports from the module of the working directory.
	return rig.Build(ctx, source, files[0], out, n.LinkerFlags(), files[1:]...)
}
