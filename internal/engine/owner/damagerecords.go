package owner

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// recordPatience, and so many of the store's round trips, bound one round of reading or saving the records of damage.
	recordPatience, recordTrips = 5 * time.Second, 64
	// rereadRecords finds one that an earlier holder saved just after its range had left.
	rereadRecords = time.Hour
)

// tend reads the records of the ranges that have come, and makes those of the held ranges say what is known.
func (w *damageWatch) tend() {
	err := w.readRecords()
	if err == nil {
		err = w.saveRecords(w.table.all())
	}
	if err != nil && w.ctx.Err() == nil {
		w.Log.Warn("could not read or save the records of damage", "error", err)
		_ = clock.Sleep(w.ctx, w.clock, recordPatience) // The engine's end also ends the rounds.
	}
}

func (w *damageWatch) patience() (context.Context, context.CancelFunc) {
	return clock.WithTimeout(w.ctx, w.clock, recordPatience+recordTrips*w.Store.Latency())
}

// readRecords makes one listing for all the ranges that have come since the last. No request waits for it.
func (w *damageWatch) readRecords() error {
	ctx, cancel := w.patience()
	defer cancel()
	if err := w.recording.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.recording.Release(1)
	gains := w.table.gained()
	if gains == w.gainsSeen && w.clock.Now() < w.readAt {
		return nil
	}
	held := w.table.all()
	records, err := damage.Read(ctx, w.Store, func(r keyspace.Range) bool { return shareWithin(held, r) > 0 })
	if err != nil {
		return err
	}
	for _, r := range slices.Sorted(maps.Keys(records)) {
		for _, p := range records[r] {
			if len(w.table.naming(p.Pack)) > 0 {
				w.add(p, sparse.Span{})
			}
		}
	}
	w.saved, w.gainsSeen, w.readAt = records, gains, w.clock.Now()+rereadRecords
	return nil
}

// shareWithin is the part of the key space that some holdings have of r.
func shareWithin(holdings []*holding, r keyspace.Range) (share float64) {
	for _, h := range holdings {
		if r.Covers(h.span) {
			share += h.span.Share()
		}
	}
	return share
}

// saveRecords saves those that have changed. It then deletes the record of a range that has split, if the holdings are all its parts.
func (w *damageWatch) saveRecords(holdings []*holding) (err error) {
	ctx, cancel := w.patience()
	defer cancel()
	if err := w.recording.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.recording.Release(1)
	save := func(r keyspace.Range, next damage.Record) error {
		last, exists := w.saved[r]
		if exists == (len(next) > 0) && slices.EqualFunc(last, next, func(a, b damage.Pack) bool { return a.Pack == b.Pack && a.Met.Equal(b.Met) }) {
			return nil
		}
		if err := damage.Save(ctx, w.Store, r, next); err != nil {
			return err
		}
		if w.saved[r] = next; len(next) == 0 {
			delete(w.saved, r)
		}
		return nil
	}
	for _, h := range holdings {
		var next damage.Record
		for _, f := range w.of(h) {
			next = append(next, f.Pack)
		}
		// The findings of a range that has left are forgotten, which says nothing of its packs.
		if len(next) > 0 || h.isSettled() && w.table.gained() == w.gainsSeen {
			err = errors.Join(err, save(h.span, next))
		}
	}
	for _, r := range slices.Sorted(maps.Keys(w.saved)) {
		isHeld := slices.ContainsFunc(holdings, func(h *holding) bool { return h.span == r })
		if err == nil && !isHeld && shareWithin(holdings, r) == r.Share() {
			err = save(r, nil)
		}
	}
	return err
}

// isSettled reports whether h is served under a lease that has all its packs.
func (h *holding) isSettled() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.state == serving
}

// forgetUnnamed drops the findings of packs that have been merged, or whose ranges have left. It returns the others.
func (w *damageWatch) forgetUnnamed() (named []finding) {
	w.mu.Lock()
	packs := slices.SortedFunc(maps.Keys(w.findings), func(a, b lease.Pack) int { return strings.Compare(a.Key(), b.Key()) })
	w.mu.Unlock()
	for _, p := range packs {
		isNamed := slices.Contains(w.table.packs(), p)
		w.mu.Lock()
		if f, ok := w.findings[p]; ok && isNamed {
			named = append(named, f)
		} else {
			delete(w.findings, p)
		}
		w.mu.Unlock()
	}
	return named
}
