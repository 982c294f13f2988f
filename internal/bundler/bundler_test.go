package bundler_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/build"
	"sluice.dev/sluice/internal/bundler"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

const smallApp = `import migrations from "migrations:../sql"; import page from "browser:./page.ts"; export default { fetch: () => page, migrations };`

func appWith(t *testing.T, files map[string]string) string {
	dir := tsapp.New(t)
	tsapp.Write(dir, "src/index.ts", smallApp)
	tsapp.Write(dir, "src/page.ts", `import { send } from "sluice/client"; await send("notes");`)
	tsapp.Write(dir, "sql/10_second.sql", "CREATE TABLE second (a)")
	tsapp.Write(dir, "sql/2_first.sql", "CREATE TABLE first (a)")
	for path, text := range files {
		tsapp.Write(dir, path, text)
	}
	return dir
}

func TestABundleIsTheSameWhereverItIsMade(t *testing.T) {
	files := map[string]string{"package.json": "\ufeff{\r\n\"name\": \"shop\", \"version\": \"1.2.0\"}\r\n"}
	here, there := testkit.Must(bundler.Build(appWith(t, files))), testkit.Must(bundler.Build(appWith(t, files)))
	if !bytes.Equal(here.Bundle, there.Bundle) || here.Label != "shop@1.2.0" || len(here.Warnings) > 0 {
		t.Errorf("the bundles differ, or have the label %q and the warnings %q", here.Label, here.Warnings)
	}
	if !bytes.Contains(here.Bundle, []byte(`["CREATE TABLE first (a)", "CREATE TABLE second (a)"]`)) {
		t.Error("the migrations are not in the order of their numbers")
	}
}

func TestAnAppThatCannotBeBundledSaysWhy(t *testing.T) {
	for want, files := range map[string]map[string]string{
		"package.json: invalid character":          {"package.json": "{,}"},
		"has no dist/main.js":                      {"package.json": `{"main": "dist/main.js"}`},
		`"newest" is not a range of versions`:      {"package.json": `{"engines": {"node": "newest"}}`},
		"src/index.ts:2:9: Unexpected":             {"src/index.ts": "\nlet a = ;"},
		"nowhere: no such file":                    {"src/index.ts": strings.Replace(smallApp, "sql", "nowhere", 1)},
		"reading migrations":                       {"sql/2_twin.sql": "SELECT 1"},
		`page.ts:1:8: Could not resolve "node:fs"`: {"src/page.ts": `import "node:fs";`},
		"cannot import CSS":                        {"src/page.ts": `import "./page.css";`, "src/page.css": "b { color: red }"},
		"fast.node is a native addon":              {"src/index.ts": `import "./fast.node";`, "src/fast.node": "ELF"},
		"a.module.css is a CSS module":             {"src/index.ts": `import "./a.module.css";`, "src/a.module.css": ".b { color: red }"},
		"the package sluice is not installed in":   {"node_modules/sluice/package.json": `{"exports": {}}`},
	} {
		if _, err := bundler.Build(appWith(t, files)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAPackageWhosePartsReachNoHostIsRefusedWithTheLineToAdd(t *testing.T) {
	dir := appWith(t, map[string]string{
		"src/index.ts":                           `import "@img/fast"; import "tokens"; import "plain"; import "fonts"; import "hash"; import "given"; import bytes from "given/given.wasm"; export default { bytes };`,
		"node_modules/@img/fast/index.js":        `require("./more.js");`,
		"node_modules/@img/fast/more.js":         `console.log(1);`,
		"node_modules/@img/fast/src/binding.gyp": `{}`,
		"node_modules/tokens/index.js":           `require("fs").readFileSync(__dirname + "/tokens.wasm");`,
		"node_modules/tokens/tokens.wasm":        "",
		"node_modules/given/index.js":            `exports.usual = __dirname + "/given.wasm";`,
		"node_modules/given/given.wasm":          "",
		"node_modules/hash/index.js":             `require("hash-linux/hash.node");`,
		"node_modules/hash-linux/hash.node":      "",
		"node_modules/fonts/index.js":            `exports.load = () => require("fs").readFileSync(__dirname + "/font");`,
		"node_modules/plain/index.js":            `console.log(__dirname);`,
		"node_modules/unused/binding.gyp":        `{}`,
	})
	const line = `"sluice": {"external": ["@img/fast", "hash", "tokens"]}`
	if _, err := bundler.Build(dir); err == nil || !strings.Contains(err.Error(), "@img/fast has a native addon") || !strings.HasSuffix(err.Error(), "\n"+line) {
		t.Errorf("got %v", err)
	}
	tsapp.Write(dir, "package.json", "{"+line+"}")
	if got := testkit.Must(bundler.Build(dir)).Warnings; len(got) != 1 || !strings.Contains(got[0], "fonts may read a file of its own") {
		t.Errorf("got %q", got)
	}
}

func TestAGoPackageWithAPackageFileIsStillGo(t *testing.T) {
	if !bundler.IsApp(appWith(t, nil)) || bundler.IsApp(appWith(t, map[string]string{"main.go": "package main"})) || bundler.IsApp(t.TempDir()) {
		t.Error("a folder is taken for the wrong language")
	}
}

func TestThePackageHasSluicesVersion(t *testing.T) {
	if text := string(testkit.Must(bundler.Library())["package.json"]); !strings.Contains(text, fmt.Sprintf(`"version": %q`, build.Version)) {
		t.Errorf("want %s in %s", build.Version, text)
	}
}

func TestTheManualsExamplesHaveTheRightTypes(t *testing.T) {
	testkit.Slow(t)
	nodeJS, dir := tsapp.Versions(t)[0], tsapp.New(t, "hono", "drizzle-orm", "@types")
	manual := string(testkit.Must(os.ReadFile("../../docs/typescript.md")))
	for i, example := range regexp.MustCompile("(?s)```ts\n(.*?)```").FindAllStringSubmatch(manual, -1) {
		tsapp.Write(dir, fmt.Sprintf("src/example%d.ts", i+1), example[1])
	}
	tsapp.Write(dir, "tsconfig.json", string(testkit.Must(os.ReadFile("../cli/scaffold/template-typescript/tsconfig.json.txt"))))
	if output, err := exec.Command(nodeJS.Path, filepath.Join(tsapp.Installed(t, "typescript"), "bin/tsc"), "-p", dir).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func TestSQLIsDecodedOrRefused(t *testing.T) {
	const wide = "\xff\xfeS\x00E\x00L\x00E\x00C\x00T\x00 \x007\x007\x00"
	for _, app := range []string{smallApp, `import first from "../sql/2_first.sql"; export default { fetch() {}, migrations: [first] };`} {
		built, err := bundler.Build(appWith(t, map[string]string{"src/index.ts": app, "sql/2_first.sql": wide}))
		if err != nil || !bytes.Contains(built.Bundle, []byte(`"SELECT 77"`)) {
			t.Errorf("%s: UTF-16 is not decoded: %v", app, err)
		}
		_, err = bundler.Build(appWith(t, map[string]string{"src/index.ts": app, "sql/2_first.sql": "SELECT 'Caf\xe9'"}))
		if !strings.Contains(fmt.Sprint(err), "2_first.sql: line 1 is not UTF-8") {
			t.Errorf("%s: Windows-1252 gives %v", app, err)
		}
	}
}
