package bundler

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"

	"github.com/evanw/esbuild/pkg/api"
)

// metafile is what matters of esbuild's account of a build.
type metafile struct {
	Inputs map[string]struct{ Imports []importOf }
}

type importOf struct {
	Path, Kind string
	External   bool
}

var unawaitedImport = regexp.MustCompile(`(?m)^(    )?(init_[^\s(]+)\(\);$`)

// mendImports returns the script of a build that has a metafile, with the order of its modules mended.
func mendImports(script []byte, built api.BuildResult) ([]byte, error) {
	var meta metafile
	if err := json.Unmarshal([]byte(built.Metafile), &meta); err != nil {
		return nil, err
	}
	return breakCycles(awaitReExports(script, meta)), nil
}

// awaitReExports adds the await that esbuild leaves out of an `export *` from an asynchronous module.
// An import() whose result is not used looks the same, and only the metafile tells them apart.
func awaitReExports(script []byte, meta metafile) []byte {
	// Each file's code follows a comment with its path.
	const comment = "\n// "
	sections := bytes.Split(script, []byte(comment))
	files, fileOf := make([]string, len(sections)), map[string]string{}
	var file string
	for i, section := range sections {
		line, _, _ := bytes.Cut(section, []byte("\n"))
		if _, isPath := meta.Inputs[string(line)]; isPath {
			file = string(line)
		}
		files[i] = file
		if module := asyncModule.FindSubmatch(section); module != nil {
			fileOf[string(module[1])] = file
		}
	}
	for i, section := range sections {
		mend := func(line []byte) []byte {
			parts := unawaitedImport.FindSubmatch(line)
			imported, isAsync := fileOf[string(parts[2])]
			if !isAsync || !slices.Contains(meta.Inputs[files[i]].Imports, importOf{Path: imported, Kind: "import-statement"}) {
				return line
			}
			return slices.Concat(parts[1], []byte("await "), line[len(parts[1]):])
		}
		section = asyncModule.ReplaceAllFunc(section, func(module []byte) []byte { return unawaitedImport.ReplaceAllFunc(module, mend) })
		sections[i] = unawaitedImport.ReplaceAllFunc(section, func(line []byte) []byte {
			if line[0] == ' ' { // It is within some function.
				return line
			}
			return mend(line)
		})
	}
	return bytes.Join(sections, []byte(comment))
}
