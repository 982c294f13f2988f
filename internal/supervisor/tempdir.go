package supervisor

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"

	"sluice.dev/sluice/internal/supervisor/sandbox"
)

// tempLink leads to the node's folder in its fleet's TMPDIR, if it has one. It is out of a confined node's reach.
func (h home) tempLink() string { return filepath.Join(string(h), "tmp") }

// withOwnTempDir returns a trusted node's settings with a new folder inside their TMPDIR, which others may share.
// So what the node leaves there, such as users' uploads, can be deleted with its other files.
func (h home) withOwnTempDir(env map[string]string) map[string]string {
	if !filepath.IsAbs(env["TMPDIR"]) {
		return env
	}
	own := filepath.Join(env["TMPDIR"], "sluice-"+rand.Text()[:10])
	err := os.MkdirAll(own, 0o700)
	if err == nil {
		err = os.Symlink(own, h.tempLink())
	}
	if err != nil { // An app that needs no temporary files still runs.
		slog.Warn("cannot give a node a folder in its TMPDIR", "err", errors.Unwrap(err))
		return env
	}
	env = maps.Clone(env)
	env["TMPDIR"] = own
	return env
}

// deleteFiles deletes all that a node which has exited was given to write in.
func (h home) deleteFiles() error {
	temp, err := os.Readlink(h.tempLink())
	if err == nil {
		if err = sandbox.RemoveTree(temp); err != nil && hasNoFile(temp) { // Its disk may have turned read-only.
			err = nil
		}
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return errors.Join(err, sandbox.RemoveTree(h.data()))
}

// hasNoFile reports whether a tree is known to be gone, or to have only folders.
func hasNoFile(root string) bool {
	return filepath.WalkDir(root, func(_ string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err == nil && !entry.IsDir():
			return fs.ErrExist
		}
		return err
	}) == nil
}
