package program

import (
	"bytes"
	"crypto/sha256"
	"debug/elf"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"sluice.dev/sluice/internal/testkit"
)

func TestAProgramArrivesAsItWasSent(t *testing.T) {
	const frameBytes, compressors = 1 << 20, 8
	for _, size := range []int{1, frameBytes, compressors*frameBytes + 1, (2*compressors + 3) * frameBytes} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		file, err := os.Create(filepath.Join(t.TempDir(), "app"))
		if err != nil {
			t.Fatal(err)
		}
		p := Program{file: file, size: int64(size)}
		defer p.Close()
		var sent bytes.Buffer
		_, err = file.Write(data)
		if err = errors.Join(err, p.Compress(&sent)); err != nil {
			t.Fatal(err)
		}
		sum := sha256.Sum256(data)
		kept, digest, err := Receive(bytes.NewReader(sent.Bytes()))
		if err != nil || digest != hex.EncodeToString(sum[:]) || !bytes.Equal(kept, sent.Bytes()) {
			t.Errorf("%d bytes: digest %s, %d of %d bytes kept, %v", size, digest, len(kept), sent.Len(), err)
		}
		if p.size++; p.Compress(io.Discard) == nil {
			t.Errorf("%d bytes: a file that has shrunk was sent", size)
		}
	}
}

// What is kept must unpack, as a supervisor will unpack it, to the digest that it is stored under.
func FuzzReceive(f *testing.F) {
	f.Add(zstd.EncodeTo(zstd.EncodeTo(nil, []byte("one")), []byte("two")))
	f.Fuzz(func(t *testing.T, upload []byte) {
		kept, digest, err := Receive(bytes.NewReader(upload))
		if err != nil {
			return
		}
		plain, err := zstd.DecodeTo(nil, kept)
		if sum := sha256.Sum256(plain); err != nil || hex.EncodeToString(sum[:]) != digest {
			t.Fatalf("digest %s, and %v", digest, err)
		}
	})
}

// stubApp returns a folder with stand-ins for the two modules that mark an app, which are slow to build.
func stubApp(t *testing.T) string {
	dir := t.TempDir()
	writeFiles(t, dir, map[string]string{
		"go.mod":           "module " + Module + "\nrequire " + sqliteModule + " v0.0.0\nreplace " + sqliteModule + " => ./sqlite\n",
		"main.go":          "package main\nimport _ \"" + sqliteModule + "\"\nfunc main() {}\n",
		"sqlite/go.mod":    "module " + sqliteModule + "\n",
		"sqlite/sqlite.go": "package sqlite\n",
	})
	return dir
}

func writeFiles(t *testing.T, dir string, files map[string]string) {
	for name, text := range files {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestBuildsOfOneCommitHaveOneSource(t *testing.T) {
	testkit.Slow(t)
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("needs git")
	}
	t.Setenv("GOFLAGS", "-buildvcs=auto")
	first, second := stubApp(t), t.TempDir()
	git := func(dir string, args ...string) {
		args = append([]string{"-C", dir, "-c", "user.name=test", "-c", "user.email=test@example.com", "-c", "commit.gpgSign=false"}, args...)
		if output, err := exec.Command("git", args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	load := func(dir, ldflags string) Program {
		p, err := Load(t.Context(), dir, ldflags)
		if err != nil {
			t.Fatal(err)
		}
		defer p.Close()
		return p
	}
	if load(first, "").Source == load(stubApp(t), "").Source {
		t.Error("two programs of no known commit have one source")
	}
	git(first, "init")
	git(first, "add", ".")
	git(first, "commit", "-m", "first")
	git(first, "clone", ".", second)
	git(second, "tag", "v1.0.0")
	if err := os.WriteFile(filepath.Join(second, "result.json"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	original := load(first, "")
	if again := load(second, ""); again.Source != original.Source || again.Digest == original.Digest {
		t.Errorf("a build in another folder is %+v, and the first was %+v", again, original)
	}
	if load(first, "-X main.version=2").Source == original.Source {
		t.Error("other linker flags make no other source")
	}
	git(first, "commit", "--allow-empty", "-m", "second")
	if load(first, "").Source == original.Source {
		t.Error("another commit makes no other source")
	}
	t.Setenv("GOFLAGS", "-buildvcs=auto -trimpath")
	if load(first, "").Source == load(first, "-X main.version=2").Source {
		t.Error("with -trimpath, other linker flags make no other source")
	}
}

func TestAProgramIsForLinuxWhereverItIsBuilt(t *testing.T) {
	testkit.Slow(t)
	dir := stubApp(t)
	t.Chdir(dir)
	t.Setenv("GOOS", "darwin")
	p, err := Load(t.Context(), dir, "")
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	if _, err := elf.NewFile(p.file); err != nil {
		t.Errorf("the package was not built for Linux: %v", err)
	}
	if output, err := exec.Command("go", "build", "-o", "app").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if _, err := Load(t.Context(), "app", ""); err == nil || !strings.Contains(err.Error(), "GOOS=linux") {
		t.Errorf("loading an executable for macOS gave %v", err)
	}
}

func TestABuildThatLeavesOutAMigrationIsRefused(t *testing.T) {
	testkit.Slow(t)
	dir := stubApp(t)
	writeFiles(t, dir, map[string]string{
		"main.go":         "package sluice\nimport _ \"" + sqliteModule + "\"\n//go:noinline\nfunc ReadMigrations(interface{}) {}\n",
		"app/main.go":     "package main\nimport (\"embed\"; \"" + Module + "\")\n//go:embed db\nvar db embed.FS\nfunc main() { sluice.ReadMigrations(db) }\n",
		"app/db/1_a.sql":  "",
		"app/db/_2_b.sql": "",
	})
	if _, err := Load(t.Context(), filepath.Join(dir, "app"), ""); err == nil || !strings.Contains(err.Error(), "db/_2_b.sql is among the migrations") {
		t.Errorf("got %v", err)
	}
}
