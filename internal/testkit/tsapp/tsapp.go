// Package tsapp gives tests the apps in typescript/apps, and the machine's versions of Node.js.
package tsapp

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/base/checkout"
	"sluice.dev/sluice/internal/bundler"
	"sluice.dev/sluice/internal/testkit"
)

// NodeJS is one that is on the PATH. Its version is like "20.1.0".
type NodeJS struct{ Path, Version string }

var onPath = sync.OnceValue(func() (found []NodeJS) {
	for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
		path := filepath.Join(dir, "node")
		said, err := exec.Command(path, "--version").Output()
		version := strings.Trim(string(said), "v\n")
		if err == nil && !slices.ContainsFunc(found, func(other NodeJS) bool { return other.Version == version }) {
			found = append(found, NodeJS{testkit.Must(filepath.EvalSymlinks(path)), version})
		}
	}
	return found
})

// Versions returns each Node.js on the PATH. It skips the test if there is none, since someone who uses only Go needs none.
func Versions(t testing.TB) []NodeJS {
	if len(onPath()) == 0 {
		t.Skip("Node.js is not installed")
	}
	return onPath()
}

// root is found before any test can change the working directory.
var root, rootErr = checkout.Find()

// PackageDir is that of the npm package's source.
func PackageDir() string {
	if rootErr != nil {
		panic(rootErr)
	}
	return filepath.Join(root, "typescript")
}

// Installed returns the folder of a package that the npm package's lock file lists. It skips the test if that is not installed.
func Installed(t testing.TB, name string) string {
	dir := filepath.Join(PackageDir(), "node_modules", name)
	if _, err := os.Stat(dir); err != nil {
		t.Skipf("%s is not installed: run `npm ci` in typescript", name)
	}
	return dir
}

// Copy returns a new folder with one of the apps, in which the package sluice and the named others are installed.
func Copy(t testing.TB, name string, packages ...string) string {
	dir := New(t, packages...)
	testkit.Must(0, os.CopyFS(dir, os.DirFS(filepath.Join(PackageDir(), "apps", name))))
	testkit.Must(0, os.CopyFS(filepath.Join(dir, "../common"), os.DirFS(filepath.Join(PackageDir(), "apps/common"))))
	return dir
}

// Release is Copy for an app whose src/release.json has what the linker would set in Go.
func Release(t testing.TB, name string, settings map[string]any) string {
	Versions(t)
	dir := Copy(t, name)
	Write(dir, "src/release.json", string(testkit.Must(json.Marshal(settings))))
	return dir
}

// New is Copy for an app that has no source yet.
func New(t testing.TB, packages ...string) string {
	dir := filepath.Join(t.TempDir(), "app")
	Write(dir, "package.json", `{"type": "module"}`)
	testkit.Must(0, bundler.Install(dir))
	for _, name := range packages {
		testkit.Must(0, os.Symlink(Installed(t, name), filepath.Join(dir, "node_modules", name)))
	}
	return dir
}

// Write sets one of an app's files.
func Write(dir, path, text string) {
	path = filepath.Join(dir, path)
	testkit.Must(0, os.MkdirAll(filepath.Dir(path), 0o755))
	testkit.Must(0, os.WriteFile(path, []byte(text), 0o644))
}

// Edit replaces a text in an app's entry file.
func Edit(t testing.TB, dir, old, new string) {
	const entry = "src/index.ts"
	text := string(testkit.Must(os.ReadFile(filepath.Join(dir, entry))))
	if !strings.Contains(text, old) {
		t.Fatalf("the app has no %q", old)
	}
	Write(dir, entry, strings.Replace(text, old, new, 1))
}
