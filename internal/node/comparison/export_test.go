package comparison

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	stored "sluice.dev/sluice/internal/protocol/samples"
	"sluice.dev/sluice/internal/testkit"
)

// OfferLostTimer gives a route a sample whose cell's state can no longer be read.
func (svc *Service) OfferLostTimer(route, cell string) {
	svc.samples.offer(sample{route: route, served: compare.Succeeds, inherited: true, trial: sealed.Trial{Task: sealed.Replay, Cell: cell}})
}

// SampledCells returns the cells that the standing sample has anything of.
func (svc *Service) SampledCells() map[string]bool {
	cells := map[string]bool{}
	svc.samples.drop(func(s *sample) bool {
		cells[s.trial.Cell] = true
		return false
	})
	svc.doubts.drop(func(d doubt) bool {
		cells[d.sample.trial.Cell] = true
		return false
	})
	return cells
}

// DropSamples drops all but those of doubts, as other cells' requests would.
func (svc *Service) DropSamples() { svc.samples.drop(func(*sample) bool { return true }) }

// AgeStored makes some stored samples older.
func (svc *Service) AgeStored(index []stored.Stored, by time.Duration) {
	for _, entry := range index {
		s, _ := svc.fetch(context.Background(), *listed(entry))
		data := testkit.Must(object{Trial: s.trial, Heard: s.heard, At: s.kept.Add(-by), Served: s.served, Wrote: s.wrote}.encode(entry.Place))
		testkit.Must(svc.Store.Bucket.Put(context.Background(), stored.Prefix+entry.Object, data, bucket.Condition{}))
	}
}
