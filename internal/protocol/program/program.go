// Package program builds, checks and packs the executables that become releases. It never runs one.
package program

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"debug/buildinfo"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/frames"
)

// MaxBytes is the size of the largest program.
const MaxBytes = 512 << 20

// Module is the module of the library that every app links.
const Module = "sluice.dev/sluice"

// sqliteModule tells an app from a program that links only other parts of Module.
const sqliteModule = "github.com/ncruces/go-sqlite3"

// Program is a Sluice app. It must be closed.
type Program struct {
	// Digest is the executable's SHA-256, in hex.
	Digest string
	// Label names the program for people: its package, and its commit if that is known.
	Label string
	// Source is the same for two builds of one commit with the same flags, although their folders make their digests differ.
	// It is Digest if those are not known.
	Source string
	file   contents
	size   int64
}

type contents interface {
	io.ReaderAt
	io.Closer
}

type inMemory struct{ *bytes.Reader }

func (inMemory) Close() error { return nil }

// OfBundle returns the program that a bundle is. Its digest does not depend on the folder that it was made in.
func OfBundle(bundle []byte, label string) (Program, error) {
	if len(bundle) > MaxBytes {
		return Program{}, fmt.Errorf("the bundle of %s has over %d MiB", label, MaxBytes>>20)
	}
	digest := fmt.Sprintf("%x", sha256.Sum256(bundle))
	return Program{digest, label, digest, inMemory{bytes.NewReader(bundle)}, int64(len(bundle))}, nil
}

// Load reads an executable, or builds a Go package and reads the result.
func Load(ctx context.Context, source, ldflags string) (Program, error) {
	info, err := os.Stat(source)
	switch {
	case err == nil && info.IsDir():
		return build(ctx, source, source, ".", ldflags)
	case err == nil && filepath.Ext(source) == ".go":
		return build(ctx, source, filepath.Dir(source), "./"+filepath.Base(source), ldflags)
	case err == nil && ldflags != "":
		return Program{}, fmt.Errorf("%s is already built, so linker flags cannot apply", source)
	case err == nil:
		return read(source, source)
	case isImportPath(source):
		return build(ctx, source, "", source, ldflags)
	}
	return Program{}, fmt.Errorf("%s is neither an executable nor a Go package: %w", source, errors.Unwrap(err))
}

func isImportPath(source string) bool {
	return strings.Contains(source, "/") && !strings.ContainsAny(source[:1], "./-")
}

// LoadToDebug builds the Go package in a folder so that a debugger can follow its code.
func LoadToDebug(ctx context.Context, dir string) (Program, error) {
	return buildWith(ctx, dir, dir, ".", "-gcflags", "./...=-N -l")
}

func build(ctx context.Context, name, dir, pkg, ldflags string) (Program, error) {
	// Without DWARF the program is smaller to ship, and its stack traces are the same.
	return buildWith(ctx, name, dir, pkg, "-ldflags", "-w "+ldflags)
}

func buildWith(ctx context.Context, name, dir, pkg string, flags ...string) (Program, error) {
	scratch, err := os.MkdirTemp("", "sluice-build-")
	if err != nil {
		return Program{}, err
	}
	defer os.RemoveAll(scratch)
	out := filepath.Join(scratch, "app")
	if output, err := goCommand(ctx, dir, slices.Concat([]string{"build"}, flags, []string{"-o", out, pkg})...).CombinedOutput(); err != nil {
		return Program{}, fmt.Errorf("go build %s: %w\n%s", name, err, bytes.TrimSpace(output))
	}
	if err := checkEmbeddedMigrations(ctx, out, dir, pkg); err != nil {
		return Program{}, fmt.Errorf("%s: %w", name, err)
	}
	return read(name, out)
}

func goCommand(ctx context.Context, dir string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GOOS=linux") // Hosts run Linux, whatever this machine does.
	return cmd
}

func read(name, path string) (Program, error) {
	if stat, err := os.Stat(path); err == nil && (!stat.Mode().IsRegular() || stat.Size() > MaxBytes) {
		return Program{}, fmt.Errorf("%s is not a regular file of at most %d MiB", name, MaxBytes>>20)
	}
	file, err := os.Open(path)
	if err != nil {
		return Program{}, err
	}
	p, err := identify(name, file)
	if err != nil {
		file.Close()
	}
	return p, err
}

func identify(name string, file *os.File) (Program, error) {
	info, err := buildinfo.Read(file)
	if err != nil {
		return Program{}, fmt.Errorf("%s is not a Sluice app: it is not a Go executable or a main package", name)
	}
	if !links(info, Module) || !links(info, sqliteModule) || info.Path == Module+"/cmd/sluice" {
		return Program{}, fmt.Errorf("%s is not a Sluice app: %s does not serve cells with the library %s", name, info.Path, Module)
	}
	if system := setting(info, "GOOS"); system != "linux" {
		return Program{}, fmt.Errorf("%s was built for %s, and hosts run Linux: build it with GOOS=linux", name, system)
	}
	hash := sha256.New()
	size, err := io.Copy(hash, file)
	digest := hex.EncodeToString(hash.Sum(nil))
	return Program{digest, label(info), cmp.Or(source(info), digest), file, size}, err
}

// Close releases the executable's file.
func (p Program) Close() error { return p.file.Close() }

func links(info *debug.BuildInfo, module string) bool {
	return info.Main.Path == module || slices.ContainsFunc(info.Deps, func(m *debug.Module) bool { return m.Path == module })
}

// setting returns one of a build's settings, or nothing.
func setting(info *debug.BuildInfo, key string) string {
	for _, s := range info.Settings {
		if s.Key == key {
			return s.Value
		}
	}
	return ""
}

func label(info *debug.BuildInfo) string {
	if revision := setting(info, "vcs.revision"); revision != "" {
		return fmt.Sprintf("%s@%.7s", info.Path, revision)
	}
	return info.Path
}

// source hashes a build's package, commit and flags, or returns nothing if they are not known. With -trimpath, Go records no linker flags.
func source(info *debug.BuildInfo) string {
	if setting(info, "vcs.revision") == "" || setting(info, "-trimpath") == "true" {
		return ""
	}
	// Any stray file in the checkout, such as a job's output, makes a build "modified".
	flags := slices.DeleteFunc(slices.Clone(info.Settings), func(s debug.BuildSetting) bool { return s.Key == "vcs.modified" })
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q", info.Path, flags)))
}

// Contents returns the executable or the bundle.
func (p Program) Contents() io.Reader { return io.NewSectionReader(p.file, 0, p.size) }

// Compress writes the executable in the form in which it travels and is stored.
func (p Program) Compress(w io.Writer) error {
	return frames.Compress(w, p.Contents(), p.size)
}

// Receive reads what Compress made, and returns it with the digest of the executable in it.
func Receive(r io.Reader) (compressed []byte, digest string, err error) {
	var kept bytes.Buffer
	hash := sha256.New()
	err = frames.Decompress(frames.Limit(hash, MaxBytes), io.TeeReader(r, frames.Limit(&kept, MaxBytes)))
	return kept.Bytes(), hex.EncodeToString(hash.Sum(nil)), err
}
