package bundler

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/evanw/esbuild/pkg/api"

	"sluice.dev/sluice/internal/protocol/migration"
)

// loadSQL turns an import of a .sql file into its text. esbuild's own loader would replace bytes that are not UTF-8, without a word.
func loadSQL(build api.PluginBuild) {
	build.OnLoad(api.OnLoadOptions{Filter: `\.sql$`, Namespace: "file"}, func(args api.OnLoadArgs) (api.OnLoadResult, error) {
		file, err := os.ReadFile(args.Path)
		if err != nil {
			return api.OnLoadResult{}, err
		}
		text, err := migration.Text(string(file))
		if err != nil {
			return api.OnLoadResult{}, fmt.Errorf("%s: %w", filepath.Base(args.Path), err)
		}
		return api.OnLoadResult{Contents: &text, Loader: api.LoaderText}, nil
	})
}
