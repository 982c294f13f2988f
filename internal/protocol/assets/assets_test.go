package assets

import (
	"archive/tar"
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

// folder has files that contain their own names, and lies beside a file named "private".
func folder(t *testing.T, names ...string) *os.Root {
	dir := filepath.Join(t.TempDir(), "public")
	for _, name := range append(names, "../private") {
		testkit.Must(0, os.MkdirAll(dir+"/"+filepath.Dir(name), 0o755))
		testkit.Must(0, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o644))
	}
	root := testkit.Must(os.OpenRoot(dir))
	t.Cleanup(func() { root.Close() })
	return root
}

func TestAnArchiveHasTheFilesThatAreNotHidden(t *testing.T) {
	names := []string{"index.html", "js/é b.js", ".well-known/security.txt", ".env", ".git/config", "js/.DS_Store", ".well-known/.env"}
	var archives [2][]byte
	for i := range archives {
		root := folder(t, names...)
		testkit.Must(0, root.Symlink("index.html", "home.html"))
		archives[i] = testkit.Must(Pack(root, "index.html"))
	}
	files := map[string]File{}
	fallback := testkit.Must(Scan(bytes.NewReader(archives[0]), func(name string, file File) { files[name] = file }))
	if got := fmt.Sprint(slices.Sorted(maps.Keys(files))); got != "[.well-known/security.txt home.html index.html js/é b.js]" {
		t.Errorf("it has %s", got)
	}
	if string(files["home.html"].Data) != "index.html" || fallback != "index.html" || !bytes.Equal(archives[0], archives[1]) {
		t.Errorf("got %+v, or another archive of the same files", files)
	}
}

func TestAFolderThatCannotBeServedIsRefused(t *testing.T) {
	for want, spoil := range map[string]func(*os.Root) error{
		"escapes":        func(r *os.Root) error { return r.Symlink("../private", "link") },
		"neither a file": func(r *os.Root) error { return r.Symlink(".", "loop") },
		"no files":       func(r *os.Root) error { return r.Remove("index.html") },
		"the fallback":   func(r *os.Root) error { return r.Rename("index.html", "other.html") },
		"64 MiB in all":  func(r *os.Root) error { return os.Truncate(filepath.Join(r.Name(), "index.html"), MostBytes+1) },
	} {
		root := folder(t, "index.html")
		testkit.Must(0, spoil(root))
		if _, err := Pack(root, "index.html"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnArchiveThatNoDeployMadeIsRefused(t *testing.T) {
	for want, entries := range map[string][]tar.Header{
		"no archive": {{Name: "file/a"}},
		"at most":    {{Name: fallbackEntry}, {Name: "file/a", Size: 1 << 40}},
		"stray":      {{Name: fallbackEntry}, {Name: "gzip/a", Size: 1 << 40}},
		"EOF":        {{Name: fallbackEntry}, {Name: "file/a", Size: 10}},
	} {
		var archive bytes.Buffer
		out := tar.NewWriter(&archive)
		for _, entry := range entries {
			testkit.Must(0, out.WriteHeader(&entry))
		}
		if _, err := Scan(&archive, func(string, File) {}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
