// Package twin makes releases of typescript/apps/notes, which is the notes example in TypeScript, and of the apps beside it.
package twin

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bundler"
)

// Write makes out a folder that `sluice deploy` takes, given a checkout. Its bundle has a digest that no host has seen.
func Write(source, out string, n rig.Notes) error {
	migrations := []string{}
	if n.Migration != "" {
		migrations = strings.Split(n.Migration, "/* next */")
	}
	release, _ := json.Marshal(map[string]any{"version": n.Version, "fault": n.Fault, "migrations": migrations, "build": rand.Text()}) // These types cannot fail.
	return Copy(source, "notes", out, "src/release.json", release)
}

// Copy makes out such a folder from any of typescript/apps that needs only Hono and Zod, with one file replaced.
func Copy(source, app, out, file string, content []byte) error {
	modules, err := filepath.Abs(filepath.Join(source, "typescript/node_modules"))
	if err == nil {
		_, err = os.Stat(filepath.Join(modules, "hono"))
	}
	if err != nil {
		return fmt.Errorf("the app in TypeScript needs a checkout of Sluice, and `npm ci` in its folder typescript: %w", err)
	}
	return errors.Join(
		os.RemoveAll(out),
		os.CopyFS(out, os.DirFS(filepath.Join(source, "typescript/apps", app))),
		os.WriteFile(filepath.Join(out, file), content, 0o644),
		os.WriteFile(filepath.Join(out, "package.json"), fmt.Appendf(nil, `{"name": %q}`, app), 0o644),
		bundler.Install(out),
		os.Symlink(filepath.Join(modules, "hono"), filepath.Join(out, "node_modules/hono")),
		os.Symlink(filepath.Join(modules, "zod"), filepath.Join(out, "node_modules/zod")),
	)
}
