package bundler_test

import (
	"bytes"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bundler"
	"sluice.dev/sluice/internal/protocol/bundle"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// twoVersions returns an app whose packages a and b need different versions of c. Each is in the folder that at gives it.
func twoVersions(t *testing.T, at map[string]string) string {
	files := map[string]string{
		"package.json": `{"type": "module", "sluice": {"external": ["b", "a"], "files": ["data", "*.txt"]}}`,
		"src/index.ts": `import { a } from "a"; import b from "b"; export default { fetch: () => a + b };`,
		"data/x/y":     "y", "data/.env": "secret", "top.txt": "top", "other": "other",
	}
	for name, parts := range map[string]map[string]string{
		"a":  {"package.json": `{"dependencies": {"c": "1"}, "optionalDependencies": {"absent": "1"}}`, "index.js": `exports.a = require("c");`, ".env": "secret"},
		"b":  {"package.json": `{"dependencies": {"c": "2"}}`, "index.js": `module.exports = require("c");`},
		"c1": {"package.json": `{"peerDependencies": {"a": "1"}}`, "index.js": `module.exports = "one";`},
		"c2": {"index.js": `module.exports = "two";`},
	} {
		for path, text := range parts {
			files["node_modules/"+at[name]+"/"+path] = text
		}
	}
	return appWith(t, files)
}

func TestExternalPackagesShipAlikeFromAnyLayout(t *testing.T) {
	flat := twoVersions(t, map[string]string{"a": "a", "b": "b", "c1": "a/node_modules/c", "c2": "c"})
	linked := twoVersions(t, map[string]string{"a": ".pnpm/a/node_modules/a", "b": ".pnpm/b/node_modules/b", "c1": ".pnpm/c1/node_modules/c", "c2": ".pnpm/c2/node_modules/c"})
	for link, target := range map[string]string{
		"a": ".pnpm/a/node_modules/a", "b": ".pnpm/b/node_modules/b", ".pnpm/a/node_modules/a/python": "../../../../../other",
		".pnpm/a/node_modules/c": "../../c1/node_modules/c", ".pnpm/b/node_modules/c": "../../c2/node_modules/c",
	} {
		testkit.Must(0, os.Symlink(target, filepath.Join(linked, "node_modules", link)))
	}
	built := testkit.Must(bundler.Build(flat)).Bundle
	if !bytes.Equal(built, testkit.Must(bundler.Build(linked)).Bundle) || bytes.Contains(built, []byte("/.env")) || bytes.Contains(built, []byte("files/other")) {
		t.Error("the bundles differ, or have a file that was not asked for")
	}
	path := filepath.Join(t.TempDir(), "program")
	testkit.Must(0, os.WriteFile(path, built, 0o600))
	testkit.Must(0, bundle.PlaceFiles(path))
	node := exec.Command(tsapp.Versions(t)[0].Path, "-p", `[require("a").a, require("b"), fs.readFileSync("data/x/y"), fs.readFileSync("top.txt")].join()`)
	node.Dir = bundle.FilesDir(path)
	if got, err := node.CombinedOutput(); string(got) != "one,two,y,top\n" {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestWhatCannotShipIsRefused(t *testing.T) {
	for want, c := range map[string]struct {
		sluice string
		files  map[string]string
	}{
		`unknown field "externals"`:       {`"externals": []`, nil},
		"name a whole package":            {`"external": ["../data"]`, nil},
		`"sluice" cannot be`:              {`"external": ["sluice"]`, nil},
		"but is not installed":            {`"external": ["a"]`, nil},
		"depends on c, which is not":      {`"external": ["a"]`, map[string]string{"node_modules/a/package.json": `{"dependencies": {"c": "1"}}`}},
		"has no such file":                {`"files": ["data"]`, nil},
		"name a file or a folder within":  {`"files": ["../app"]`, nil},
		"leads out of the app's folder":   {`"files": ["out"]`, nil},
		`the release has "app.mjs" twice`: {`"files": ["app.mjs"]`, map[string]string{"app.mjs": ""}},
		"a has no build of its addon for Linux": {`"external": ["a"]`, map[string]string{
			"node_modules/a/package.json":        `{"optionalDependencies": {"a-darwin": "1"}}`,
			"node_modules/a-darwin/package.json": `{"os": ["darwin"]}`, "node_modules/a-darwin/a.node": "\xcf\xfa\xed\xfe",
		}},
		"imports a from both": {`"external": ["a"]`, map[string]string{
			"src/index.ts": `import "a"; import "b";`, "node_modules/a/index.js": "", "node_modules/b/index.js": `require("a");`, "node_modules/b/node_modules/a/index.js": "",
		}},
	} {
		files := map[string]string{"package.json": `{"sluice": {` + c.sluice + `}}`}
		maps.Copy(files, c.files)
		dir := appWith(t, files)
		testkit.Must(0, os.Symlink(t.TempDir(), filepath.Join(dir, "out")))
		if _, err := bundler.Build(dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
