package owner

import (
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// reporter describes the engine to its controller.
type reporter struct {
	*life
	heir      *heir
	started   time.Duration
	table     *table
	journal   *nodelog.Writer
	shelf     *shelf.Shelf
	copier    *copier
	cache     *cache
	archivist *archivist
}

func (r *reporter) report(o control.ReportOrder) control.Report {
	holdings, version := r.table.versioned()
	s := control.Storage{
		RangesVersion: version, DiskBytes: r.shelf.Bytes(), CachedBytes: r.cache.size() + r.heir.size(),
		RestoredBytes: r.copier.restored.Load(), CopiedBytes: r.copier.copied.Load(), RecoverySteps: r.recoverySteps.Load(),
	}
	r.damage.describe(holdings, &s)
	s.LogNext, s.LogLag = r.journal.Progress()
	s.LogChecking, s.MayBeFenced, s.StrictReads = r.journal.Checking(), r.journal.LeaseLapsed(), r.journal.IsStrict()
	if seen := r.Store.Bucket.Gauge().Health(); seen.Trouble() != "" {
		s.Store = seen
	}
	s.UnreadPack = r.unreadPack()
	s.WithoutRelay, s.Unsettled = r.journal.WithoutRelay(), r.table.unsettled()
	for _, h := range holdings {
		load := r.describe(h, &s)
		if o.KnownRanges != version {
			s.Ranges = append(s.Ranges, control.Held{Range: h.span, Epoch: h.epoch})
		}
		if o.WithLoads {
			s.Loads = append(s.Loads, load)
		}
	}
	// The leader wakes a preview by the cluster's clock, and timers go by this host's.
	if s.NextWake != 0 {
		s.NextWake = max(s.NextWake-r.Calendar.Offset().Milliseconds(), 1)
	}
	return control.Report{
		Node: r.Node.Name, Release: r.number.get(), Protocol: rpc.Protocol, Nonce: o.Nonce, Uptime: r.clock.Now() - r.started, Storage: s,
	}
}

// describe adds h to the totals in s.
func (r *reporter) describe(h *holding, s *control.Storage) control.RangeLoad {
	h.mu.Lock()
	load := control.RangeLoad{Range: h.span, Cells: h.living, Bytes: h.tailBytes, Requests: h.requests.Load(), Busy: time.Duration(h.busy.Load()), Revision: h.record.Revision}
	if h.living == 1 {
		for name, c := range h.cells {
			if c.size > 0 {
				load.Only = keyspace.HashOf(name)
				break
			}
		}
	}
	if h.stock.partial {
		load.WorkingSet, load.DiskBytes = 1+uint64(h.stock.noted.savedAt), h.stock.noted.bytes
	}
	packs, loaded, indexing := h.record.Value.Packs, h.cells != nil, h.loading != nil
	for _, count := range h.schemas {
		s.Schemas.Add(count.Schema, count.Cells)
	}
	if h.state == inheriting {
		s.LeaseLag, s.CachedBytes = max(s.LeaseLag, r.clock.Now()-h.legacy.since), s.CachedBytes+h.legacy.bytes
	}
	if h.waits.failing() || h.state == inheriting && r.clock.Now()-h.legacy.since >= failingAfter {
		s.Stuck = append(s.Stuck, h.span)
	}
	if h.record.Value.Wills > 0 {
		s.Willed++
	}
	if h.closed() {
		s.Moving++
	}
	if len(h.timers) > 0 && (s.NextWake == 0 || h.nextWake < s.NextWake) {
		s.NextWake = h.nextWake
	}
	if r.Confined {
		var unpacked int64
		if len(h.tail) > 0 {
			unpacked = h.tail[0].At
		}
		s.NextExpiry = 1000 * r.archivist.nextExpiry(h.record.Value, unpacked)
	}
	h.mu.Unlock()

	for _, p := range packs {
		// After a split, a pack is shared with the range's relatives.
		shared := max(h.span.Depth()-p.Range.Depth(), 0)
		load.Bytes += p.Size >> shared
		if !loaded {
			load.Cells = max(load.Cells, p.Cells>>shared)
		}
	}
	s.Cells += load.Cells
	s.StoredBytes += load.Bytes
	if indexing && len(r.damage.of(h)) == 0 || r.copier.restoring(h) {
		s.Restoring += load.Cells
	}
	return load
}
