package owner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// A range is damaged while its lease names a pack that the store has lost or corrupted.
//
//	damage.go         which packs those are, and what they cost
//	damagerecords.go  telling later holders
//	inspector.go      reading such a pack again, and putting it back from the disk
//	loss.go           what giving it up would cost
//	repair.go         giving it up, which only an operator can order

// failureShows is how long other damage is reported after it was last met. That is to a lease or a log, which
// the leader keeps trying to have read, or to a catalog of history, which harms no cell.
const failureShows = 30 * time.Second

// damageWatch knows the damage that the node has met.
type damageWatch struct {
	*life
	table   *table
	journal *nodelog.Writer
	// failure is the last damage that was to no pack.
	failure atomic.Pointer[sighting]

	mu       sync.Mutex
	findings map[lease.Pack]finding

	// recording is held while records are read or saved. It guards the rest.
	recording *semaphore.Weighted
	// saved has the records that the store has of held ranges, and of those above them.
	saved map[keyspace.Range]damage.Record
	// The records are read when the table's gains differ from gainsSeen, and at readAt.
	gainsSeen uint64
	readAt    time.Duration
}

func newDamageWatch(l *life, t *table, journal *nodelog.Writer) *damageWatch {
	return &damageWatch{
		life: l, table: t, journal: journal, findings: map[lease.Pack]finding{},
		recording: semaphore.NewWeighted(1), saved: map[keyspace.Range]damage.Record{}, readAt: l.clock.Now() + rereadRecords,
	}
}

type sighting struct {
	message string
	first   time.Time
	at      time.Duration
}

// finding is what is known of a damaged pack.
type finding struct {
	damage.Pack
	// flaws is nil until the inspector has read the pack, and is never changed.
	flaws *flaws
	// lookAt is when the inspector is to look again.
	lookAt time.Duration
}

// packDamage is record.ErrDamaged from the read of a pack.
type packDamage struct{ error }

func (d packDamage) Unwrap() error { return d.error }

// ofPack returns the error of a read of some bytes of p. That shows damage only if a lease of the node still names the pack.
func (w *damageWatch) ofPack(ctx context.Context, p lease.Pack, read sparse.Span, err error) error {
	if !errors.Is(err, record.ErrDamaged) {
		return err
	}
	if holdings := w.table.naming(p); len(holdings) > 0 {
		if fenced := w.unfenced(ctx); fenced != nil {
			return fenced
		}
		met := damage.Pack{Pack: p, Cause: causeOf(p, err), Met: w.Calendar.Now().UTC()}
		// The range may be about to leave, so the read waits for the record.
		_ = startTask(func() error { return w.meet(met, read, holdings) }).wait(ctx) // tend tries again.
	}
	return packDamage{err}
}

// meet notes a pack that has failed a read. An earlier holder may have met it first, and it is then no news to a rollout.
func (w *damageWatch) meet(p damage.Pack, read sparse.Span, holdings []*holding) error {
	w.mu.Lock()
	_, known := w.findings[p.Pack]
	w.mu.Unlock()
	var unread error
	if !known {
		w.Log.Error("refusing to serve from damaged data", "error", p.Cause)
		unread = w.readRecords()
	}
	if !w.add(p, read) || unread != nil {
		return unread
	}
	return w.saveRecords(holdings)
}

// add reports whether the pack is news.
func (w *damageWatch) add(p damage.Pack, failed sparse.Span) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	f, known := w.findings[p.Pack]
	if !known || p.Met.Before(f.Met) {
		f.Pack = p
	}
	if f.flaws != nil && failed.Len() > 0 && !f.flaws.explain(failed) {
		f.flaws = nil
	}
	w.findings[p.Pack] = f
	return !known
}

// unfenced fails on a node that has been fenced, whose successor may rightly have deleted what it missed.
func (w *damageWatch) unfenced(ctx context.Context) error {
	// Safeguard: no damage is reported by a fenced node.
	if fenced := w.journal.Unfenced(ctx, w.clock.Wary()); fenced != nil {
		return fenced
	}
	return nil
}

// note returns err, and keeps it for the reports if it is damage to something else than a pack. A fenced node gets the error of its log instead.
func (w *damageWatch) note(ctx context.Context, err error) error {
	if !errors.Is(err, record.ErrDamaged) {
		return err
	}
	if fenced := w.unfenced(ctx); fenced != nil || errors.As(err, new(packDamage)) {
		return cmp.Or(fenced, err)
	}
	next := sighting{err.Error(), w.Calendar.Now().UTC(), w.clock.Now()}
	if last := w.lastFailure(); last != nil {
		next.first = last.first
	} else {
		w.Log.Error("refusing to serve from damaged data", "error", err)
	}
	w.failure.Store(&next)
	return err
}

// lastFailure returns nil once that has lapsed.
func (w *damageWatch) lastFailure() *sighting {
	if last := w.failure.Load(); last != nil && w.clock.Now()-last.at < failureShows {
		return last
	}
	return nil
}

// naming returns the served ranges whose leases name a pack.
func (t *table) naming(p lease.Pack) []*holding {
	return slices.DeleteFunc(t.all(), func(h *holding) bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.closed() || !slices.Contains(h.record.Value.Packs, p)
	})
}

// of returns the findings that bear on h. A pack from before a split may be flawed only in another range's cells.
func (w *damageWatch) of(h *holding) (found []finding) {
	packs := h.lease().Value.Packs
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := 0; i < len(packs) && len(w.findings) > 0; i++ {
		if f, ok := w.findings[packs[i]]; ok && (f.flaws == nil || f.flaws.index || len(f.flaws.within(h.span)) > 0) {
			found = append(found, f)
		}
	}
	return found
}

// needs reports whether a cell's present state has bytes in a block of p. The caller has mu.
func (h *holding) needs(p lease.Pack, b flawedBlock) bool {
	c, offset := h.cells[b.cell], b.Number*pack.BlockSize
	if c == nil || b.ofTrail || slices.ContainsFunc(c.tail, func(later patch.Patch) bool { return later.Keep <= offset }) {
		return false
	}
	return slices.ContainsFunc(pack.Surviving(pack.Pieces(h.layers, b.cell), offset), func(piece pack.Piece) bool { return piece.Pack == p })
}

// harmsCells reports whether a finding may bear on more than the past.
func (h *holding) harmsCells(f finding) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return f.flaws == nil || f.flaws.index || h.cells == nil ||
		slices.ContainsFunc(f.flaws.within(h.span), func(b flawedBlock) bool { return h.needs(f.Pack.Pack, b) })
}

// describe adds the damage to a report. It names what was met last.
func (w *damageWatch) describe(holdings []*holding, s *control.Storage) {
	if last := w.lastFailure(); last != nil {
		s.Damage, s.DamageMet = last.message, last.first
	}
	for _, h := range holdings {
		for _, f := range w.of(h) {
			switch what := fmt.Sprintf("range %s: %s", h.span, f.Cause); {
			case !h.harmsCells(f) && w.backlog(h) < 1:
				s.DamagedPast = what
			case s.Damage == "" || f.Met.After(s.DamageMet):
				s.Damage, s.DamageMet = what, f.Met
			}
		}
	}
}

// refusal says why h cannot be merged, or is nil.
func (w *damageWatch) refusal(h *holding) error {
	if found := w.of(h); len(found) > 0 {
		return packDamage{fmt.Errorf("%w: range %s cannot be merged until %s is put back, or `sluice fleet repair` gives it up", record.ErrDamaged, h.span, found[0].Key())}
	}
	return nil
}
