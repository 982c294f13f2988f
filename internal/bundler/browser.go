package bundler

import (
	"errors"
	"path/filepath"
	"strings"

	"github.com/evanw/esbuild/pkg/api"
)

const browserPrefix = "browser:"

// resolveBrowserScripts turns an import of "browser:FILE" into the text of a module for browsers, which has the file and all that it imports.
func resolveBrowserScripts(build api.PluginBuild, dir string, read *inputs) {
	build.OnResolve(api.OnResolveOptions{Filter: "^" + browserPrefix}, func(args api.OnResolveArgs) (api.OnResolveResult, error) {
		relative, err := filepath.Rel(dir, filepath.Join(args.ResolveDir, strings.TrimPrefix(args.Path, browserPrefix)))
		return api.OnResolveResult{Namespace: "browser", Path: relative}, err
	})
	build.OnLoad(api.OnLoadOptions{Filter: ".", Namespace: "browser"}, func(args api.OnLoadArgs) (api.OnLoadResult, error) {
		built := api.Build(api.BuildOptions{
			EntryPoints: []string{"./" + args.Path}, AbsWorkingDir: dir, Outfile: "page.js", Bundle: true, Plugins: read.plugins(dir),
			Platform: api.PlatformBrowser, Format: api.FormatESModule, Target: api.ES2022,
			Metafile: true, Banner: map[string]string{"js": awaitImport}, Define: map[string]string{"process.env.NODE_ENV": `"production"`},
		})
		switch {
		case len(built.Errors) > 0:
			return api.OnLoadResult{Errors: built.Errors}, nil
		case len(built.OutputFiles) > 1:
			return api.OnLoadResult{}, errors.New("a script for browsers cannot import CSS: put that in the page")
		}
		script, err := mendImports(built.OutputFiles[0].Contents, built)
		small := api.Transform(string(script), api.TransformOptions{
			Platform: api.PlatformBrowser, Format: api.FormatESModule, Target: api.ES2022, TreeShaking: api.TreeShakingTrue,
			MinifyWhitespace: true, MinifyIdentifiers: true, MinifySyntax: true,
		})
		return api.OnLoadResult{Contents: new(string(small.Code)), Loader: api.LoaderText, Errors: small.Errors, Warnings: built.Warnings}, err
	})
}
