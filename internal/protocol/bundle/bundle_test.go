package bundle

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func saved(t *testing.T, bundle []byte) string {
	path := filepath.Join(t.TempDir(), "program")
	testkit.Must(0, os.WriteFile(path, bundle, 0o600))
	return path
}

func TestFilesAreWrittenOnceAndMendedWhenDamaged(t *testing.T) {
	path := saved(t, testkit.Must(Pack(Contents{Script: []byte("script"), Files: map[string]File{
		"data/a": {Data: []byte("aaa")}, "data/b": {Data: []byte("bbb")}, "tool": {Data: []byte("#!"), Executable: true},
	}})))
	at := func(name string) string { return filepath.Join(FilesDir(path), name) }
	testkit.Must(0, PlaceFiles(path))
	first := testkit.Must(os.Stat(at("tool")))
	for _, name := range []string{"data/a", "data/b"} {
		testkit.Must(0, os.Remove(at(name)))
	}
	testkit.Must(0, os.WriteFile(at("data/a"), []byte("aax"), 0o600))
	testkit.Must(0, PlaceFiles(path))
	if again := testkit.Must(os.Stat(at("tool"))); !os.SameFile(first, again) || again.Mode() != 0o500 {
		t.Errorf("a sound file was written again, or has the mode %v", again.Mode())
	}
	for name, want := range map[string]string{Script: "script", "data/a": "aaa", "data/b": "bbb"} {
		if got := string(testkit.Must(os.ReadFile(at(name)))); got != want {
			t.Errorf("%s has %q", name, got)
		}
	}
}

// handMade returns a bundle that has these entries, as Pack would not.
func handMade(t *testing.T, headers ...zip.FileHeader) string {
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	testkit.Must(0, add(archive, manifestFile, File{Data: []byte(`{"format": 2}`)}))
	for _, header := range headers {
		testkit.Must(testkit.Must(archive.CreateHeader(&header)).Write([]byte("..")))
	}
	testkit.Must(0, archive.Close())
	return saved(t, packed.Bytes())
}

func TestAMalformedBundleIsRefusedAndWritesNothing(t *testing.T) {
	var many []zip.FileHeader
	for i := range MaxFiles / 100 {
		many = append(many, zip.FileHeader{Name: fmt.Sprint("files/", i, strings.Repeat("/d", 100))})
	}
	for i, headers := range [][]zip.FileHeader{
		{{Name: "files/../out"}}, {{Name: "files//out"}}, {{Name: "files/a/../../out"}}, {{Name: "files/."}}, {{Name: "files/a\x00"}},
		{{Name: "files/a"}, {Name: "files/a"}}, {{Name: "files/a"}, {Name: "files/a/b"}}, {{Name: "files/a/b"}, {Name: "files/a"}},
		{{Name: "files/" + Script}}, {{Name: "files/a", Method: zip.Deflate}}, {{Name: "files/" + strings.Repeat("a", 250)}}, many,
	} {
		path := handMade(t, headers...)
		testkit.Must(0, PlaceFiles(path))
		if _, err := Unpack(path, t.TempDir()); err == nil || len(testkit.Must(os.ReadDir(filepath.Dir(path)))) != 1 {
			t.Errorf("bundle %d: got %v, or it has left files", i, err)
		}
	}
}

func TestALinkBecomesAPlainFile(t *testing.T) {
	link := zip.FileHeader{Name: "files/link"}
	link.SetMode(fs.ModeSymlink | fs.ModeSetuid | 0o777)
	path := handMade(t, link)
	testkit.Must(0, PlaceFiles(path))
	if mode := testkit.Must(os.Lstat(filepath.Join(FilesDir(path), "link"))).Mode(); mode != 0o500 {
		t.Errorf("it has the mode %v", mode)
	}
}

func TestAHostMustFitOneBuildOfAnAddon(t *testing.T) {
	host := Platform{CPU: "x64", Libc: "glibc", Glibc: "2.31", ABI: 115}
	for build, fits := range map[Platform]bool{
		host: true, {CPU: "x64"}: true, {CPU: "x64", Libc: "glibc", Glibc: "2.2.5"}: true,
		{CPU: "arm64"}: false, {CPU: "x64", Libc: "musl"}: false, {CPU: "x64", ABI: 127}: false, {CPU: "x64", Libc: "glibc", Glibc: "2.34"}: false,
	} {
		err := Addon{"fast", []Platform{{CPU: "arm"}, build}}.Check(host)
		if (err == nil) != fits || !fits && !strings.Contains(err.Error(), "fast was built for arm and for "+build.String()+", and the host has x64 glibc 2.31 with Node.js ABI 115") {
			t.Errorf("%v: got %v", build, err)
		}
	}
}
