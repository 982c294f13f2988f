package bundler

import (
	"encoding/json"
	"path"
	"strings"

	"github.com/evanw/esbuild/pkg/api"
)

// Node.js would load a static import of an external package before the bundle's first line. The package would then keep the clock and the
// network functions that the guest has yet to replace, and what it throws would reach no verdict. So three modules stand in for it,
// each in the namespace of its name. esbuild looks up the names of a module in CommonJS as they are used, so they stay live.
const lateImport = "external"

var standIns = map[string]string{
	lateImport:           `import loaded from "external-load:"; export * from "external-names:"; export default loaded.default;`,
	lateImport + "-load": `export default (globalThis.sluiceExternals ??= {})[$PATH] = await import($PATH);`,
	lateImport + "-names": `const loaded = globalThis.sluiceExternals[$PATH];
for (const from of [loaded, Object(loaded.default)]) {
  for (const name of Object.keys(from)) {
    if (!Object.hasOwn(exports, name)) Object.defineProperty(exports, name, { enumerable: true, get: () => from[name] });
  }
}`,
}

func resolveExternal(args api.OnResolveArgs) api.OnResolveResult {
	if args.Kind == api.ResolveJSImportStatement && path.Ext(args.Path) != ".json" {
		return api.OnResolveResult{Namespace: lateImport, Path: args.Path}
	}
	return api.OnResolveResult{Path: args.Path, External: true}
}

func loadLateImports(build api.PluginBuild) {
	build.OnResolve(api.OnResolveOptions{Filter: ":$", Namespace: lateImport}, func(args api.OnResolveArgs) (api.OnResolveResult, error) {
		return api.OnResolveResult{Namespace: strings.TrimSuffix(args.Path, ":"), Path: args.Importer}, nil
	})
	for namespace, script := range standIns {
		build.OnLoad(api.OnLoadOptions{Filter: ".", Namespace: namespace}, func(args api.OnLoadArgs) (api.OnLoadResult, error) {
			quoted, _ := json.Marshal(args.Path) // A string cannot fail.
			return api.OnLoadResult{Contents: new(strings.ReplaceAll(script, "$PATH", string(quoted)))}, nil
		})
	}
}
