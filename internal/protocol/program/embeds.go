package program

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/protocol/migration"
)

// This file finds migrations that Go has left out of a program. It embeds no link in a folder, and without `all:` no name that
// begins with _. The program cannot see that it lacks them.

// embedder is a package, as `go list` describes it. Its patterns and files are relative to Dir.
type embedder struct {
	Dir                       string
	EmbedPatterns, EmbedFiles []string
}

func checkEmbeddedMigrations(ctx context.Context, executable, dir, pkg string) error {
	// An executable has the names of the functions that it can call, for its stack traces.
	if code, err := os.ReadFile(executable); err != nil || !bytes.Contains(code, []byte(Module+".ReadMigrations\x00")) {
		return err
	}
	listing, err := goCommand(ctx, dir, "list", "-deps", "-json=Dir,EmbedPatterns,EmbedFiles", pkg).Output()
	if err != nil {
		return fmt.Errorf("go list: %w", err)
	}
	for packages := json.NewDecoder(bytes.NewReader(listing)); err == nil && packages.More(); {
		var e embedder
		if err = packages.Decode(&e); err == nil {
			err = e.check(os.DirFS(e.Dir))
		}
	}
	return err
}

func (e embedder) check(source fs.FS) error {
	scripts := slices.DeleteFunc(slices.Clone(e.EmbedFiles), func(file string) bool { return !migration.IsNumbered(file) })
	for _, pattern := range e.EmbedPatterns {
		matches, _ := fs.Glob(source, strings.TrimPrefix(pattern, "all:")) // The build has checked the pattern.
		for _, folder := range matches {
			if len(within(folder, scripts)) == 0 {
				continue
			}
			if err := e.checkFolder(source, folder); err != nil {
				return err
			}
		}
	}
	for i, script := range scripts {
		if folder := path.Dir(script); i == 0 || folder != path.Dir(scripts[i-1]) {
			if err := e.checkIndexes(source, folder, within(folder, scripts)); err != nil {
				return err
			}
		}
	}
	return nil
}

func within(folder string, files []string) []string {
	return slices.DeleteFunc(slices.Clone(files), func(file string) bool { return folder != "." && !strings.HasPrefix(file, folder+"/") })
}

// checkFolder fails if a folder that is embedded as a whole has SQL that is not.
func (e embedder) checkFolder(source fs.FS, folder string) error {
	return fs.WalkDir(source, folder, func(file string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.Contains(file, "/.") || slices.Contains(e.EmbedFiles, file) {
			return err
		}
		if target, err := fs.Stat(source, file); path.Ext(file) == ".sql" || err == nil && target.IsDir() {
			return fmt.Errorf("%s is among the migrations, but Go embeds no link, and no name that begins with _: "+
				"rename it, put there what it links to, or take it out of the folder", file)
		}
		return nil
	})
}

// checkIndexes fails if a tool's list of migrations is not embedded, and would change what runs.
func (e embedder) checkIndexes(source fs.FS, folder string, scripts []string) error {
	for _, index := range migration.Indexes() {
		index = path.Join(folder, index)
		text, err := fs.ReadFile(source, index)
		if err != nil || slices.Contains(e.EmbedFiles, index) {
			continue
		}
		files := migration.Folder{}
		for _, script := range scripts {
			files[script] = ""
		}
		byNames, _ := files.Order() // It is then empty, and so differs.
		files[index] = string(text)
		if listed, err := files.Order(); err != nil {
			return err
		} else if !slices.Equal(listed, byNames) {
			return fmt.Errorf("%s gives the migrations another order than their names do: embed it too, as with `//go:embed all:%s`", index, folder)
		}
	}
	return nil
}
