package scaffold

import (
	"bytes"
	_ "embed"
	"errors"
	"os"
	"slices"
	"strings"

	"golang.org/x/mod/modfile"

	"sluice.dev/sluice/internal/protocol/program"
)

//go:generate go test -run TestUnneededModules . -update

// unneeded names the modules of go.mod of which the library imports nothing, even indirectly. Only
// the go command can tell, with their source at hand, and `sluice init` needs neither that nor a network.
//
//go:embed unneeded.txt
var unneeded string

// cloudOnly names those that only a cloud's driver imports. An app neither requires nor downloads them until it imports that.
//
//go:embed cloudonly.txt
var cloudOnly string

// dropUnneededModules trims the library's go.mod and go.sum.
func (f files) dropUnneededModules() error {
	const modName, sumName = LibraryDir + "/go.mod", LibraryDir + "/go.sum"
	mod, err := modfile.Parse(modName, f[modName], nil)
	if err != nil {
		return err
	}
	for _, module := range strings.Fields(unneeded) {
		if err := mod.DropRequire(module); err != nil {
			return err
		}
	}
	mod.Cleanup()
	var sums []byte
	for line := range bytes.Lines(f[sumName]) {
		if module, _, _ := strings.Cut(string(line), " "); requires(mod, module) {
			sums = append(sums, line...)
		}
	}
	f[modName], f[sumName] = modfile.Format(mod.Syntax), sums
	return nil
}

func requires(mod *modfile.File, module string) bool {
	return slices.ContainsFunc(mod.Require, func(r *modfile.Require) bool { return r.Mod.Path == module })
}

// appModule returns a new app's go.mod. It has the library's requirements, so that the app builds with no `go mod tidy`.
func appModule(name string, libraryMod []byte) ([]byte, error) {
	library, err := modfile.Parse("go.mod", libraryMod, nil)
	if err != nil {
		return nil, err
	}
	var app modfile.File
	if err := errors.Join(app.AddModuleStmt("example.com/"+name), app.AddGoStmt(library.Go.Version)); err != nil {
		return nil, err
	}
	library.Require = slices.DeleteFunc(library.Require, func(r *modfile.Require) bool { return slices.Contains(strings.Fields(cloudOnly), r.Mod.Path) })
	for _, r := range library.Require {
		r.Indirect = true
	}
	app.SetRequireSeparateIndirect(library.Require)
	return link(&app)
}

// linkedModule returns what an existing go.mod must become.
func linkedModule(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	app, err := modfile.Parse(path, text, nil)
	if err != nil {
		return nil, err
	}
	return link(app)
}

// link makes an app use its copy of the library, whichever version it asks for.
func link(app *modfile.File) ([]byte, error) {
	if !requires(app, program.Module) {
		app.AddNewRequire(program.Module, "v0.0.0", false)
		app.SetRequireSeparateIndirect(app.Require)
	}
	if err := app.AddReplace(program.Module, "", "./"+LibraryDir, ""); err != nil {
		return nil, err
	}
	app.Cleanup()
	return app.Format()
}
