package scaffold

import (
	"errors"
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/modfile"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/protocol/program"
	"sluice.dev/sluice/internal/testkit"
)

var update = flag.Bool("update", false, "write unneeded.txt")

const checkout = "../../.."

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readText(t *testing.T, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	check(t, err)
	return string(text)
}

// runGo returns the words that the go command prints. It has no network.
func runGo(t *testing.T, dir string, env []string, args ...string) []string {
	t.Helper()
	var problems strings.Builder
	cmd := exec.Command("go", args...)
	cmd.Dir, cmd.Stderr = dir, &problems
	cmd.Env = slices.Concat(os.Environ(), []string{"GOPROXY=off", "GOWORK=off"}, env)
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("go %s: %v\n%s%s", args, err, output, &problems)
	}
	return strings.Fields(string(output))
}

// imported describes each package that some public ones import, on any system that an app is written on.
func imported(t *testing.T, format string, packages []string) (words []string) {
	for _, system := range []string{"linux", "darwin", "windows"} {
		words = append(words, runGo(t, checkout, []string{"GOOS=" + system}, append([]string{"list", "-deps", "-f", format}, packages...)...)...)
	}
	return words
}

func TestUnneededModulesFollowTheImportGraph(t *testing.T) {
	mod, err := modfile.Parse("go.mod", []byte(readText(t, checkout, "go.mod")), nil)
	check(t, err)
	const module = "{{with .Module}}{{.Path}}{{end}}"
	needed, common := imported(t, module, publicPackages), imported(t, module, commonPackages)
	var never, forClouds []string
	for _, r := range mod.Require {
		if !slices.Contains(needed, r.Mod.Path) {
			never = append(never, r.Mod.Path)
		} else if !slices.Contains(common, r.Mod.Path) {
			forClouds = append(forClouds, r.Mod.Path)
		}
	}
	wantList(t, "unneeded.txt", unneeded, never)
	wantList(t, "cloudonly.txt", cloudOnly, forClouds)
}

func wantList(t *testing.T, file, embedded string, want []string) {
	slices.Sort(want)
	if *update {
		check(t, os.WriteFile(file, []byte(strings.Join(want, "\n")+"\n"), 0o644))
	} else if !slices.Equal(strings.Fields(embedded), want) {
		t.Errorf("%s is out of date: run go generate ./internal/cli/scaffold", file)
	}
}

func TestANewAppHasOnlyWhatItNeeds(t *testing.T) {
	testkit.Slow(t)
	dir := t.TempDir()
	check(t, App(sluice.Source(), dir, "hello"))
	for _, name := range []string{"go.mod", "go.sum", LibraryDir + "/go.mod", LibraryDir + "/go.sum"} {
		for _, stranger := range []string{"pebble", "sentry", "porcupine", "cobra"} {
			if strings.Contains(readText(t, dir, name), stranger) {
				t.Errorf("%s names %s", name, stranger)
			}
		}
	}
	if mod := readText(t, dir, "go.mod"); strings.Contains(mod, "Azure") || strings.Contains(mod, "google.golang.org/api") {
		t.Errorf("the app requires a cloud's library:\n%s", mod)
	}
	needed := imported(t, "{{.ImportPath}}", publicPackages)
	check(t, fs.WalkDir(os.DirFS(filepath.Join(dir, LibraryDir)), ".", func(name string, _ fs.DirEntry, err error) error {
		if filepath.Ext(name) == ".go" && !slices.Contains(needed, filepath.Join(program.Module, filepath.Dir(name))) {
			t.Errorf("nothing imports %s", name)
		}
		return err
	}))
	for _, part := range []string{"controller", "store", "bench", "sim", "supervisor", "cli"} {
		if _, err := os.Stat(filepath.Join(dir, LibraryDir, "internal", part)); err == nil {
			t.Errorf("the copy has internal/%s", part)
		}
	}
	runGo(t, dir, nil, "test", "./...")
}

func TestTheLibraryJoinsAnExistingModule(t *testing.T) {
	const head = "module example.com/old // kept\n\ngo 1.26.0\n"
	for name, before := range map[string]string{
		"that lacks it":    head,
		"with another one": head + "\nrequire sluice.dev/sluice v0.1.0\n\nreplace sluice.dev/sluice v0.1.0 => ../elsewhere\n",
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			check(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte(before), 0o644))
			check(t, Library(sluice.Source(), dir))
			once := readText(t, dir, "go.mod")
			check(t, Library(sluice.Source(), dir))
			if twice := readText(t, dir, "go.mod"); twice != once || !strings.HasPrefix(once, head) {
				t.Errorf("go.mod became\n%s\nand then\n%s", once, twice)
			}
			// With -mod=mod, go adds the library's requirements from its cache, as `go mod tidy` would.
			found := runGo(t, dir, []string{"GOFLAGS=-mod=mod", "GOSUMDB=off"}, "list", "-f", "{{.Module.Replace.Path}}", program.Module)
			if !slices.Equal(found, []string{"./" + LibraryDir}) {
				t.Errorf("the library is taken from %s", found)
			}
		})
	}
}

func TestTheLibraryIsNotWrittenBesideABrokenModule(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte("modul oops\n"), 0o644))
	for _, dir := range []string{dir, t.TempDir()} {
		err := Library(sluice.Source(), dir)
		if _, missing := os.Stat(filepath.Join(dir, LibraryDir)); !errors.Is(err, ErrNoModule) || missing == nil {
			t.Errorf("got %v, and of the copy: %v", err, missing)
		}
	}
}
