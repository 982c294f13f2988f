package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"sluice.dev/sluice/internal/protocol/assets"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/program"
)

// shipAssets uploads the static files that go with the program from source. It returns their digest, or nothing if the fleet wants none.
func (p *shipping) shipAssets(ctx context.Context, s session, source string, wanted fleet.Assets) (digest string, _ error) {
	if wanted.Dir == "" && p.assetsDir != "" {
		return "", badInput("--assets needs `assets` in the fleet file")
	} else if wanted.Dir == "" {
		return "", nil
	}
	folder, err := p.openAssets(source, wanted.Dir)
	if err != nil {
		return "", badInput("%w", err)
	}
	defer folder.Close()
	archive, err := assets.Pack(folder, wanted.Fallback)
	if err != nil {
		return "", badInput("the assets in %s: %w", folder.Name(), err)
	}
	packed, err := program.OfBundle(archive, "the assets")
	if err != nil {
		return "", err
	}
	return packed.Digest, s.Upload(ctx, packed)
}

// openAssets looks for dir in the app's folder, and then in the current one. Dir comes from the cluster, so it may lead out of neither.
func (p *shipping) openAssets(source, dir string) (*os.Root, error) {
	if p.assetsDir != "" {
		return os.OpenRoot(p.assetsDir)
	}
	for _, place := range []string{source, "."} {
		app, err := os.OpenRoot(place)
		if err != nil { // An executable or an import path has no folder.
			continue
		}
		defer app.Close()
		if folder, err := app.OpenRoot(dir); !errors.Is(err, fs.ErrNotExist) {
			return folder, err
		}
	}
	return nil, fmt.Errorf("assets.dir is %q, and neither the app's folder nor the current one has that: build it, or name a folder with --assets", dir)
}
