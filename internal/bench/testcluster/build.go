package testcluster

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/base/checkout"
	"sluice.dev/sluice/internal/bench/rig"
)

// workspace is shared by every test binary of one source tree.
type workspace struct{ source, dir string }

var findWorkspace = sync.OnceValues(func() (workspace, error) {
	source, err := checkout.Find()
	if err != nil {
		return workspace{}, err
	}
	// `go test` reuses a result until a directory that the test has read changes,
	// and cannot see what the compiler reads on the test's behalf.
	err = filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && path != source && entry.IsDir() && strings.HasPrefix(entry.Name(), ".") {
			return filepath.SkipDir
		}
		return err
	})
	if err != nil {
		return workspace{}, err
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return workspace{}, err
	}
	dir := filepath.Join(cache, "sluice-tests", digest(source))
	return workspace{source, dir}, os.MkdirAll(dir, 0o700)
})

func digest(s string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(s))) }

func mustWorkspace(t testing.TB) workspace {
	t.Helper()
	w, err := findWorkspace()
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// lock waits for a lock that all test binaries share, and holds it until the file is closed.
func (w workspace) lock(t testing.TB, name string) *os.File {
	t.Helper()
	file, err := os.OpenFile(filepath.Join(w.dir, name+".lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		t.Fatal(err)
	}
	return file
}

// built has the programs that this test binary has brought up to date.
var built sync.Map

// Program builds pkg, a path such as ./examples/notes, and returns the executable.
// It is kept from run to run, and linked again only if its source has changed.
// One with further build flags lasts only as long as the test. It skips under -short.
func Program(t testing.TB, pkg, ldflags string, flags ...string) string {
	t.Helper()
	SkipIfShort(t)
	w := mustWorkspace(t)
	name := digest(pkg + " " + ldflags)
	out := filepath.Join(w.dir, name, filepath.Base(pkg))
	if len(flags) > 0 {
		out = filepath.Join(t.TempDir(), filepath.Base(pkg))
	}
	defer w.lock(t, name).Close()
	if _, done := built.Load(out); !done {
		if err := rig.Build(t.Context(), w.source, pkg, out, ldflags, flags...); err != nil {
			t.Fatal(err)
		}
		built.Store(out, true)
	}
	return out
}

// Sluice returns the sluice program.
func Sluice(t testing.TB) string {
	t.Helper()
	return Program(t, "./cmd/sluice", "")
}

// Notes returns a healthy build of the example app.
func Notes(t testing.TB, version string) string {
	t.Helper()
	return Program(t, "./examples/notes", rig.Notes{Version: version}.LinkerFlags())
}

// SourceOf returns a folder that has the source of a git revision, until the test ends. It skips under -short.
func SourceOf(t testing.TB, revision string) string {
	t.Helper()
	SkipIfShort(t)
	dir := t.TempDir()
	archive := filepath.Join(dir, "source.tar")
	for _, args := range [][]string{{"git", "-C", mustWorkspace(t).source, "archive", "-o", archive, revision}, {"tar", "-xf", archive, "-C", dir}} {
		if output, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", args[0], err, output)
		}
	}
	return dir
}
