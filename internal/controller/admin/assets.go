package admin

import (
	"context"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// PreviewAssets says which files a fleet's previews take along. A preview token may not describe the fleet.
const PreviewAssets Endpoint[Ref, fleet.Assets] = "/v1/previews/assets"

// needUploads is needProgram for a release's program and any assets.
func (s *server) needUploads(ctx context.Context, digest, assets string) error {
	if err := s.needProgram(ctx, digest); err != nil || assets == "" {
		return err
	}
	return s.needProgram(ctx, assets)
}
