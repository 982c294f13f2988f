// Package scaffold writes a new app, with its own copy of the library.
package scaffold

import (
	"bytes"
	"embed"
	"errors"
	"fmt"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"sluice.dev/sluice/internal/protocol/program"
)

// LibraryDir is where an app keeps its copy of the library.
const LibraryDir = "third_party/sluice"

// publicPackages are the directories that an app can import. A new app imports only commonPackages.
var (
	publicPackages = slices.Concat(commonPackages, []string{"./sluiceazure", "./sluicegcs"})
	commonPackages = []string{".", "./sluicetest"}
)

// ErrNoModule means that a directory has no go.mod that can be read.
var ErrNoModule = errors.New("the library goes beside an app's go.mod")

//go:embed template template-typescript
var template embed.FS

// files maps slash-separated paths to contents.
type files map[string][]byte

// App writes an app for the named fleet into dir. It overwrites nothing: if any of its files exists, it writes none.
func App(source fs.FS, dir, name string) error {
	app, err := library(source)
	if err != nil {
		return err
	}
	if err := app.addTemplates("template", name); err != nil {
		return err
	}
	if app["go.mod"], err = appModule(name, app[LibraryDir+"/go.mod"]); err != nil {
		return err
	}
	app["go.sum"] = app[LibraryDir+"/go.sum"]
	return app.create(dir, "")
}

// addTemplates adds a template, or a folder of them, for the named fleet.
func (f files) addTemplates(root, fleet string) error {
	return fs.WalkDir(template, root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := template.ReadFile(path)
		_, name, _ := strings.Cut(strings.TrimSuffix(path, ".txt"), "/")
		f[name] = bytes.ReplaceAll(text, []byte("FLEET"), []byte(fleet))
		return err
	})
}

// create writes the files unless any of them exists, and a .gitignore with further lines if there is none.
func (f files) create(dir, ignored string) error {
	for name := range f {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("%s: %w", filepath.Join(dir, name), fs.ErrExist)
		}
	}
	// The cluster's directory has its credentials in it.
	if _, err := os.Lstat(filepath.Join(dir, ".gitignore")); err != nil {
		f[".gitignore"] = []byte("/.sluice/\n" + ignored)
	}
	return f.write(dir)
}

// Library writes the library into the app in dir, in place of any earlier copy, and points the app's go.mod at it.
func Library(source fs.FS, dir string) error {
	copied, err := library(source)
	if err != nil {
		return err
	}
	if copied["go.mod"], err = linkedModule(filepath.Join(dir, "go.mod")); err != nil {
		return fmt.Errorf("%w: %w", ErrNoModule, err)
	}
	old, err := os.ReadFile(filepath.Join(dir, LibraryDir, "go.mod"))
	if err == nil && bytes.HasPrefix(old, []byte("module "+program.Module+"\n")) {
		err = os.RemoveAll(filepath.Join(dir, LibraryDir))
	} else if _, err = os.Lstat(filepath.Join(dir, LibraryDir)); err == nil {
		err = fmt.Errorf("%s is not a copy of the library: %w", filepath.Join(dir, LibraryDir), fs.ErrExist)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return copied.write(dir)
}

func (f files) write(dir string) error {
	for name, data := range f {
		target := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(target), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(target, data, 0o644); err != nil {
			return err
		}
	}
	return nil
}

// library picks the packages that an app can import, and all that they need of the module.
func library(source fs.FS) (files, error) {
	picked := files{}
	for _, name := range []string{"go.mod", "go.sum", "LICENSE"} {
		data, err := fs.ReadFile(source, name)
		if err != nil {
			return nil, err
		}
		picked[path.Join(LibraryDir, name)] = data
	}
	if err := picked.dropUnneededModules(); err != nil {
		return nil, err
	}
	seen := map[string]bool{}
	for queue := slices.Clone(publicPackages); len(queue) > 0; queue = queue[1:] {
		if seen[queue[0]] {
			continue
		}
		seen[queue[0]] = true
		needs, err := picked.addPackage(source, path.Clean(queue[0]))
		if err != nil {
			return nil, err
		}
		queue = append(queue, needs...)
	}
	return picked, nil
}

// addPackage returns the directories of the module that the package in dir imports.
func (f files) addPackage(source fs.FS, dir string) (needs []string, err error) {
	entries, err := fs.ReadDir(source, dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name := path.Join(dir, entry.Name())
		// source.go embeds the whole module, of which the copy has only a part.
		if path.Ext(name) != ".go" || name == "source.go" {
			continue
		}
		data, err := fs.ReadFile(source, name)
		if err != nil {
			return nil, err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), name, data, parser.ImportsOnly)
		if err != nil {
			return nil, err
		}
		f[path.Join(LibraryDir, name)] = data
		for _, spec := range parsed.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			if inner, ok := strings.CutPrefix(imported, program.Module+"/"); ok {
				needs = append(needs, inner)
			}
		}
	}
	return needs, nil
}
