package bundler

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/evanw/esbuild/pkg/api"
)

// inPackage matches the folder and the name of the innermost package that has a script.
var inPackage = regexp.MustCompile(`^((?:.*/)?node_modules/((?:@[^/]+/)?[^/]+))/.*\.[cm]?js$`)

// describeLeftOut names each package in a build that has parts which no bundle has. It cannot be refused, since it may do without them.
func describeLeftOut(dir string, built api.BuildResult) ([]string, error) {
	var meta metafile
	if err := json.Unmarshal([]byte(built.Metafile), &meta); err != nil {
		return nil, err
	}
	warnings := map[string]bool{}
	for script := range meta.Inputs {
		if found := inPackage.FindStringSubmatch(script); found != nil {
			if part := leftOut(filepath.Join(dir, found[1]), filepath.Join(dir, script)); part != "" {
				warnings[fmt.Sprintf("the package %s %s, which reaches no host: unless it does without that, the app will fail there", found[2], part)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(warnings)), nil
}

func leftOut(folder, script string) string {
	for _, recipe := range []string{"binding.gyp", "src/binding.gyp"} {
		if _, err := os.Stat(filepath.Join(folder, recipe)); err == nil {
			return "has a native addon"
		}
	}
	text, _ := os.ReadFile(script) // A plugin's module has no file.
	if bytes.Contains(text, []byte("__dirname")) && bytes.Contains(text, []byte(".wasm")) {
		return "reads a .wasm file of its own"
	}
	return ""
}
