package custody

import (
	"context"
	"slices"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/program"
)

// checkPrograms fails if some fleet's nodes could not reach the target.
func (m *move) checkPrograms(ctx context.Context) error {
	service := m.To.Store.Service
	if service == "" {
		return nil
	}
	listed, err := m.from.list(ctx, cluster.FleetsPrefix)
	if err != nil {
		return err
	}
	for _, info := range listed {
		found, err := record.Read[fleet.Fleet](ctx, m.from.Store, info.Key)
		switch f := found.Value; {
		case err != nil:
			return err
		case !f.Exists() || f.Deleted:
			continue
		case f.Parent != "":
			return unfit("previews cannot run on %s: delete %s first", m.to, f.Name)
		}
		for _, digest := range programsToRun(found.Value) {
			if reaches, err := program.Reaches(ctx, m.from.Store, digest, service); err != nil {
				return err
			} else if !reaches {
				return unfit("%s could not run on %s, where %v. Deploy that first", found.Value.Name, m.to, service.Unlinked())
			}
		}
	}
	return nil
}

// programsToRun returns those of the last release that was completed, of the later ones, of a queued one, and of those that still have cells.
func programsToRun(f fleet.Fleet) (digests []string) {
	if f.Queued != nil {
		digests = append(digests, f.Queued.Release.Digest)
	}
	for _, kept := range f.Progress.Kept {
		if r, found := f.Release(kept.Release); found {
			digests = append(digests, r.Digest)
		}
	}
	for _, r := range slices.Backward(f.Releases) {
		if digests = append(digests, r.Digest); f.Progress.Reached(r.Number) {
			break
		}
	}
	return digests
}
