package bundler

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/evanw/esbuild/pkg/api"
)

var (
	// inPackage matches the folder and the name of the innermost package that has a file.
	inPackage = regexp.MustCompile(`^((?:.*/)?node_modules/((?:@[^/]+/)?[^/]+))/`)
	// ownFolder matches how a script finds the files beside it, and readsOwnFile a line that reads one.
	ownFolder    = regexp.MustCompile(`__dirname|import\.meta\.(url|dirname)`)
	readsOwnFile = regexp.MustCompile(`(readFile|readdir|createReadStream)(Sync)?\(.{0,80}(__dirname|import\.meta\.(url|dirname))`)
)

const hasAddon, readsWasm, readsFile = "has a native addon", "reads a .wasm file of its own", "may read a file of its own"

// checkLeftOut refuses a build with a package that needs what no bundle has, and warns of each that may.
func checkLeftOut(dir string, built api.BuildResult, external []string) (warnings []string, _ error) {
	var meta metafile
	if err := json.Unmarshal([]byte(built.Metafile), &meta); err != nil {
		return nil, err
	}
	type installed struct{ folder, name string }
	inputs, lacks := map[installed][]string{}, map[string]string{}
	for file, input := range meta.Inputs {
		found := inPackage.FindStringSubmatch(file)
		addon := slices.IndexFunc(input.Imports, func(i importOf) bool { return path.Ext(i.Path) == ".node" && !i.External })
		switch {
		case addon >= 0 && found == nil:
			return nil, fmt.Errorf(`%s is a native addon, which a bundle cannot have: name its package in "external" under "sluice" in package.json`, input.Imports[addon].Path)
		case addon >= 0:
			lacks[found[2]] = hasAddon
		case found != nil && path.Ext(file) != ".node" && path.Ext(file) != ".json": // The package that imports an addon is the one to name.
			inputs[installed{found[1], found[2]}] = append(inputs[installed{found[1], found[2]}], filepath.Join(dir, file))
		}
	}
	for p, files := range inputs {
		if part := leftOut(filepath.Join(dir, p.folder), files); part != "" && (lacks[p.name] == "" || lacks[p.name] == readsFile) {
			lacks[p.name] = part
		}
	}
	var reasons []string
	wanted := slices.Clone(external)
	for _, name := range slices.Sorted(maps.Keys(lacks)) {
		if lacks[name] == readsFile {
			warnings = append(warnings, fmt.Sprintf("the package %s %s, which no bundle has. If it does, give package.json %s", name, readsFile, lineFor(append(slices.Clip(external), name))))
		} else {
			reasons, wanted = append(reasons, "the package "+name+" "+lacks[name]), append(wanted, name)
		}
	}
	if len(reasons) > 0 {
		return nil, fmt.Errorf("%s, which no bundle can have. Give package.json this line:\n%s", strings.Join(reasons, ", and "), lineFor(wanted))
	}
	return warnings, nil
}

func lineFor(external []string) string {
	return `"sluice": {"external": ["` + strings.Join(external, `", "`) + `"]}`
}

// leftOut says what a package lacks in a bundle that has some of its files.
func leftOut(folder string, bundled []string) (part string) {
	hasWasm := false
	_ = fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error { // What cannot be read is of no use on a host either.
		switch {
		case err != nil:
		case entry.Name() == modulesDir:
			return skip(entry)
		case name == "binding.gyp" || name == "src/binding.gyp" || path.Ext(name) == ".node" && !entry.IsDir():
			part = hasAddon
			return fs.SkipAll
		case path.Ext(name) == ".wasm":
			hasWasm = true
		}
		return nil
	})
	if part != "" {
		return part
	}
	// An app that imports the .wasm file hands its bytes to the package.
	lacksWasm := hasWasm && !slices.ContainsFunc(bundled, func(file string) bool { return filepath.Ext(file) == ".wasm" })
	for _, file := range bundled {
		text, _ := os.ReadFile(file) // A plugin's module has no file.
		switch {
		case !bytes.Contains(text, []byte("__dirname")) && !bytes.Contains(text, []byte("import.meta")):
		case lacksWasm && bytes.Contains(text, []byte(".wasm")) && ownFolder.Match(text):
			return readsWasm
		case readsOwnFile.Match(text):
			part = readsFile
		}
	}
	return part
}
