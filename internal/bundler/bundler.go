// Package bundler makes a release of an app in TypeScript or JavaScript, and packs the npm package that such an app imports.
// Neither needs Node.js.
package bundler

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/evanw/esbuild/pkg/api"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/protocol/bundle"
)

const (
	defaultNodeJS = ">=20"
	guestModule   = "sluice/guest"
	startModule   = "sluice:start"
	// The app's import is static, since under import() esbuild makes each module a function.
	entryScript = `import { loaded } from "` + startModule + `"; import * as app from %s; loaded(app);`
	// startScript runs before the app, so that the guest can report what that throws as it loads. The guest takes code for that of the
	// resource which was entered last. A worker thread runs the same bundle, and must not use the guest's pipes.
	// It has a pool of buffers of its own, which would mix cells' data as the main thread's would.
	startScript = `import { AsyncResource } from "node:async_hooks";
import { isMainThread } from "node:worker_threads";
import { serve } from "` + guestModule + `";
Buffer.poolSize = 0;
export let loaded = () => {};
if (isMainThread) {
  let loading;
  serve(() => new Promise((resolve) => ([loaded, loading] = [resolve, new AsyncResource("sluice.load")])));
  loading.runInAsyncScope(() => {});
}`
	// banner gives packages in CommonJS what a module lacks.
	banner = `import { createRequire as sluiceCreateRequire } from "node:module"; ` +
		`Object.assign(globalThis, { require: sluiceCreateRequire("/app/"), __dirname: "/app", __filename: "/app/` + bundle.Script + `" }); ` + awaitImport
	// bannerWithFiles is for a script that has files beside it, which it must be able to find.
	bannerWithFiles = `import { createRequire as sluiceCreateRequire } from "node:module"; import { fileURLToPath as sluicePathOf } from "node:url"; ` +
		`Object.assign(globalThis, { require: sluiceCreateRequire(import.meta.url), __dirname: sluicePathOf(new URL(".", import.meta.url)).slice(0, -1), ` +
		`__filename: sluicePathOf(import.meta.url) }); ` + awaitImport
	migrationsPrefix = "migrations:"
)

// entryFiles are tried in order, unless package.json has a main.
var entryFiles = []string{"src/index.ts", "src/index.tsx", "src/index.js", "index.ts", "index.js"}

// target is the oldest Node.js that a bundle may meet.
var target = []api.Engine{{Name: api.EngineNode, Version: "20"}}

// Result is an app that has been bundled.
type Result struct {
	Bundle []byte
	// Label names the app for people.
	Label    string
	Warnings []string
}

// packageFile is what matters of a package.json.
type packageFile struct {
	Name, Version, Main string
	Engines             struct{ Node string }
	Sluice              beside
}

// IsApp reports whether path is a folder that has a package.json, and no Go package.
func IsApp(path string) bool {
	entries, _ := os.ReadDir(path) // Anything else is no such folder.
	found := false
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".go" {
			return false
		}
		found = found || entry.Name() == "package.json"
	}
	return found
}

// Build bundles the app in dir with all that it imports. It runs none of the app's code, and checks no types.
func Build(dir string) (Result, error) { return buildNoting(dir, nil) }

func buildNoting(dir string, read *inputs) (Result, error) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return Result{}, err
	}
	pkg, err := readPackage[packageFile](dir)
	if err != nil {
		return Result{}, err
	}
	entry, err := entryOf(dir, pkg)
	if err != nil {
		return Result{}, err
	}
	manifest := bundle.Manifest{NodeJS: cmp.Or(pkg.Engines.Node, defaultNodeJS)}
	if _, err := manifest.Versions(); err != nil {
		return Result{}, fmt.Errorf("engines.node in %s: %w", filepath.Join(dir, "package.json"), err)
	}
	external, head := &externals{names: pkg.Sluice.External}, banner
	if len(pkg.Sluice.External)+len(pkg.Sluice.Files) > 0 {
		head = bannerWithFiles
	}
	quoted, _ := json.Marshal("./" + entry) // A string cannot fail.
	built := api.Build(api.BuildOptions{
		Stdin:         &api.StdinOptions{Contents: fmt.Sprintf(entryScript, quoted), ResolveDir: dir, Sourcefile: "node_modules/sluice/entry.js"},
		AbsWorkingDir: dir, Outfile: bundle.Script, Bundle: true, Metafile: true,
		Platform: api.PlatformNode, Format: api.FormatESModule, Engines: target, KeepNames: true, Banner: map[string]string{"js": head},
		Sourcemap: api.SourceMapLinked, SourcesContent: api.SourcesContentExclude, SourceRoot: "/app/",
		Loader: map[string]api.Loader{".html": api.LoaderText, ".css": api.LoaderText, ".wasm": api.LoaderBinary, ".node": api.LoaderEmpty},
		Plugins: append(read.plugins(dir), api.Plugin{Name: "sluice", Setup: func(build api.PluginBuild) {
			resolveStart(build, dir)
			external.resolve(build)
			resolveOwnImports(build, dir)
			resolveBrowserScripts(build, dir, read)
			loadSQL(build)
		}}),
	})
	if len(built.Errors) > 0 {
		return Result{}, buildError(dir, built.Errors)
	}
	files := map[string][]byte{}
	for _, file := range built.OutputFiles {
		files[filepath.Base(file.Path)] = file.Contents
	}
	script, err := mendImports(files[bundle.Script], built)
	if err != nil {
		return Result{}, err
	}
	warnings, err := checkLeftOut(dir, built, pkg.Sluice.External)
	if err != nil {
		return Result{}, err
	}
	var shipped shipment
	if err := errors.Join(shipped.addOwn(dir, pkg.Sluice.Files), external.ship(dir, &shipped)); err != nil {
		return Result{}, err
	}
	packed, err := bundle.Pack(bundle.Contents{
		NodeJS: manifest.NodeJS, Script: script, SourceMap: files[bundle.Script+".map"], Files: shipped.files, Addons: shipped.addons,
	})
	label := strings.TrimSuffix(cmp.Or(pkg.Name, filepath.Base(dir))+"@"+pkg.Version, "@")
	return Result{packed, label, append(describe(built.Warnings), warnings...)}, err
}

func readPackage[T any](dir string) (pkg T, _ error) {
	path := filepath.Join(dir, "package.json")
	text, err := os.ReadFile(path)
	if err != nil {
		return pkg, err
	}
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &pkg); err != nil {
		return pkg, fmt.Errorf("%s: %w", path, err)
	}
	return pkg, nil
}

func entryOf(dir string, pkg packageFile) (string, error) {
	candidates := entryFiles
	if pkg.Main != "" {
		candidates = []string{pkg.Main}
	}
	for _, name := range candidates {
		if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
			return name, nil
		}
	}
	return "", fmt.Errorf("%s has no %s: set \"main\" in its package.json to the file that exports the app", dir, candidates[0])
}

func resolveStart(build api.PluginBuild, dir string) {
	build.OnResolve(api.OnResolveOptions{Filter: "^" + startModule + "$"}, func(api.OnResolveArgs) (api.OnResolveResult, error) {
		return api.OnResolveResult{Namespace: "sluice", Path: "/node_modules/sluice/start.js"}, nil
	})
	build.OnLoad(api.OnLoadOptions{Filter: ".", Namespace: "sluice"}, func(api.OnLoadArgs) (api.OnLoadResult, error) {
		return api.OnLoadResult{Contents: new(startScript), ResolveDir: dir}, nil
	})
}

// resolveOwnImports turns an import of "migrations:FOLDER" into the folder's scripts, and refuses CSS modules.
func resolveOwnImports(build api.PluginBuild, dir string) {
	build.OnResolve(api.OnResolveOptions{Filter: "^" + migrationsPrefix}, func(args api.OnResolveArgs) (api.OnResolveResult, error) {
		folder := filepath.Join(args.ResolveDir, strings.TrimPrefix(args.Path, migrationsPrefix))
		if _, err := os.Stat(folder); err != nil {
			return api.OnResolveResult{}, err
		}
		relative, err := filepath.Rel(dir, folder) // The bundle must not depend on where the app is.
		return api.OnResolveResult{Namespace: "migrations", Path: relative}, err
	})
	build.OnLoad(api.OnLoadOptions{Filter: ".", Namespace: "migrations"}, func(args api.OnLoadArgs) (api.OnLoadResult, error) {
		scripts, err := sluice.ReadMigrations(os.DirFS(filepath.Join(dir, args.Path)))
		text, _ := json.Marshal(append([]string{}, scripts...)) // Strings cannot fail.
		return api.OnLoadResult{Contents: new(string(text)), Loader: api.LoaderJSON}, err
	})
	build.OnLoad(api.OnLoadOptions{Filter: `\.module\.css$`}, func(args api.OnLoadArgs) (api.OnLoadResult, error) {
		return api.OnLoadResult{}, fmt.Errorf("%s is a CSS module, whose styles nothing would serve: import a plain .css file, which gives its text", filepath.Base(args.Path))
	})
}

func buildError(dir string, messages []api.Message) error {
	for _, m := range messages {
		if m.Text == fmt.Sprintf("Could not resolve %q", guestModule) {
			return fmt.Errorf("the package sluice is not installed in %s: run `npm install` there, after `sluice init --library` if package.json does not list it", dir)
		}
	}
	return errors.New("cannot bundle " + dir + ":\n" + strings.Join(describe(messages), "\n"))
}

// describe returns a line for each message, as a compiler prints it.
func describe(messages []api.Message) (lines []string) {
	for _, m := range messages {
		if at := m.Location; at != nil {
			m.Text = fmt.Sprintf("%s:%d:%d: %s", at.File, at.Line, at.Column+1, m.Text)
		}
		lines = append(lines, m.Text)
	}
	return lines
}
