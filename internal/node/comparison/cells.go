package comparison

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
)

// load returns a sample whose trial has its cell's bytes. A client's request gets the cell as it is now,
// if the state that it found is on another node or has been compacted away. Any other event is then no sample any more.
func (svc *Service) load(ctx context.Context, s sample, maxBytes int64) (_ sample, skip compare.Skip) {
	if s.stored != nil {
		return svc.fetch(ctx, s)
	}
	skip = compare.CellUnread
	if !s.inherited {
		skip = svc.read(ctx, &s, maxBytes)
	}
	if skip != compare.CellUnread {
		return s, skip
	}
	image, proof, err := svc.kernel.Glance(ctx, s.trial.Cell)
	if _, moved := errors.AsType[*engine.MovedError](err); moved {
		return s, compare.NoSample
	}
	if err != nil {
		return s, skip
	}
	s.image, s.proof, s.inherited, s.outdated = image, proof, false, true
	skip = svc.read(ctx, &s, maxBytes)
	if skip == "" && !request.IsClients(s.trial.Request) && s.trial.Task != sealed.Migrate {
		return s, compare.NoSample
	}
	return s, skip
}

// largestCell is the size of the largest that is ever tried.
func (svc *Service) largestCell() int64 { return max(smallCellBytes, svc.samples.maxBytes) }

// read gives a sample's trial the bytes of its image.
func (svc *Service) read(ctx context.Context, s *sample, maxBytes int64) compare.Skip {
	if s.image.Info.Bytes > svc.largestCell() {
		return compare.CellTooLarge
	}
	if s.image.Info.Bytes > maxBytes {
		return compare.NoTimeForLarge
	}
	if s.proof != nil && s.proof.Wait(ctx) != nil {
		return compare.CellUnread
	}
	s.trial.File, s.trial.Age = make([]byte, s.image.Info.Bytes), s.image.Age
	if len(s.trial.File) == 0 {
		return ""
	}
	if _, err := svc.kernel.Engine.Open(ctx, s.image).ReadAt(s.trial.File, 0); err != nil {
		return compare.CellUnread
	}
	return ""
}
