package owner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// lookEvery is how often one flaw of each damaged pack is read again.
	lookEvery = 5 * time.Second
	// scanBytes is how much of a pack one request reads for a scan.
	scanBytes = 8 << 20
)

var errMissing = errors.New("is missing")

// flaws has the parts of a pack that the store does not return soundly.
type flaws struct {
	// index says that the index is one of them. Unless the node has it elsewhere, no block is then known.
	index bool
	// blocks is in the order of the pack, and so by hash.
	blocks []flawedBlock
}

type flawedBlock struct {
	pack.Block
	cell string
	hash keyspace.Hash
	// ofTrail says that only the cell's past needs the block, and lost that the disk lacks it too.
	ofTrail, lost bool
}

func (f *flaws) none() bool { return !f.index && len(f.blocks) == 0 }

func (f *flaws) within(r keyspace.Range) []flawedBlock {
	return keyspace.Within(f.blocks, r, func(b flawedBlock) keyspace.Hash { return b.hash })
}

// explain reports whether a read of some bytes is known to fail.
func (f *flaws) explain(read sparse.Span) bool {
	return f.index && len(f.blocks) == 0 || slices.ContainsFunc(f.blocks, func(b flawedBlock) bool {
		return b.lost && spanOf(b.Block).From < read.To && read.From < spanOf(b.Block).To
	})
}

func causeOf(p lease.Pack, err error) string {
	if strings.Contains(err.Error(), p.Key()) {
		return err.Error()
	}
	return p.Key() + ": " + err.Error()
}

// inspector finds out what a damaged pack lacks, and when it is whole again. It uploads one that the disk can make whole.
type inspector struct {
	*life
	table   *table
	library *library
}

func (i *inspector) inspectDue() {
	for _, f := range i.damage.forgetUnnamed() {
		if i.clock.Now() < f.lookAt {
			continue
		}
		if err := i.inspect(i.ctx, f); err != nil && i.ctx.Err() == nil {
			i.Log.Warn("could not inspect a damaged pack", "pack", f.Key(), "error", err)
		}
	}
}

// inspectAfresh returns h's findings, each with its flaws as they are now. It reads all of h's packs, since a repair's merge passes over any flaw.
func (i *inspector) inspectAfresh(ctx context.Context, h *holding) ([]finding, error) {
	known := i.damage.of(h)
	for _, p := range h.lease().Value.Packs {
		if p.IsGap() || slices.ContainsFunc(known, func(f finding) bool { return f.Pack.Pack == p }) {
			continue
		}
		found, err := i.scan(ctx, p)
		if err != nil {
			return nil, err
		}
		if found.index || len(found.within(h.span)) > 0 {
			_ = i.damage.ofPack(ctx, p, sparse.Span{}, fmt.Errorf("%w: it is missing or corrupt", record.ErrDamaged)) // The findings show the outcome.
		}
	}
	for _, f := range i.damage.of(h) {
		f.flaws = nil
		if err := i.inspect(ctx, f); err != nil {
			return nil, err
		}
	}
	found := i.damage.of(h)
	if slices.ContainsFunc(found, func(f finding) bool { return f.flaws == nil }) {
		return nil, errChanged
	}
	return found, nil
}

// inspect reads the whole pack only if its flaws are unknown, or the first of them has gone.
func (i *inspector) inspect(ctx context.Context, f finding) (err error) {
	p, found := f.Pack.Pack, f.flaws
	if found == nil || i.hasChanged(ctx, p, found) {
		found, err = i.scan(ctx, p)
	}
	if err == nil && !found.none() && !slices.ContainsFunc(found.blocks, func(b flawedBlock) bool { return b.lost }) && i.putBack(ctx, p) {
		found = &flaws{}
	}
	isWhole := err == nil && found.none()
	w := i.damage
	w.mu.Lock()
	if now, ok := w.findings[p]; isWhole {
		delete(w.findings, p)
	} else if ok {
		if now.lookAt = i.clock.Now() + lookEvery; found != f.flaws {
			now.flaws = found
		}
		w.findings[p] = now
	}
	w.mu.Unlock()
	if isWhole {
		i.Log.Info("a damaged pack is whole again", "pack", p.Key())
		changeRest(i.table.naming(p), func(r *rest) { r.until = min(r.until, i.clock.Now()+restAfterMove) })
	}
	return err
}

func (i *inspector) hasChanged(ctx context.Context, p lease.Pack, known *flaws) bool {
	if at := slices.IndexFunc(known.blocks, func(b flawedBlock) bool { return b.lost }); at >= 0 {
		if _, err := i.library.fetchCopied(p, known.blocks[at].Block); err == nil { // The disk has got it since.
			return true
		}
	}
	if known.index {
		_, err := i.storedIndex(ctx, p)
		return err == nil
	}
	first := known.blocks[0].Block
	read, err := i.library.readStore(ctx, p, spanOf(first))
	return err == nil && first.Verify(cut(read, spanOf(first))) == nil
}

func (i *inspector) storedIndex(ctx context.Context, p lease.Pack) (pack.Index, error) {
	if err := checkSize(p); err != nil {
		return nil, err
	}
	read, err := i.library.readStore(ctx, p, indexOf(p))
	if err != nil {
		return nil, err
	}
	return pack.DecodeIndex(p, read.Data)
}

// keptIndex returns that of a pack from memory or the disk, or nil.
func (i *inspector) keptIndex(p lease.Pack) (index pack.Index) {
	for _, h := range i.table.naming(p) {
		h.mu.Lock()
		layers := h.layers
		h.mu.Unlock()
		if at := slices.IndexFunc(layers, func(l pack.Layer) bool { return l.Pack == p }); at >= 0 {
			return layers[at].Index
		}
	}
	_, _ = i.library.readCopy(p, indexOf(p), func(data []byte) (err error) { // After a failure there is none.
		index, err = pack.DecodeIndex(p, data)
		return err
	})
	return index
}

// scan reads all of a pack from the store. It returns nil if it fails for another cause than damage.
func (i *inspector) scan(ctx context.Context, p lease.Pack) (*flaws, error) {
	index, err := i.storedIndex(ctx, p)
	found, missing := &flaws{index: errors.Is(err, record.ErrDamaged)}, errors.Is(err, errMissing)
	if found.index {
		index = i.keptIndex(p)
	} else if err != nil {
		return nil, err
	}
	var ahead patch.Extent
	var aheadEnd int64
	read := func(span sparse.Span) ([]byte, error) {
		if span.To > aheadEnd {
			aheadEnd = max(span.To, min(span.From+scanBytes, p.Size-p.IndexSize))
			ahead, _ = i.library.readStore(ctx, p, sparse.Span{From: span.From, To: aheadEnd}) // Its blocks are then read one by one.
		}
		if data := cut(ahead, span); data != nil {
			return data, nil
		}
		alone, err := i.library.readStore(ctx, p, span)
		return alone.Data, err
	}
	for _, e := range index {
		for _, b := range e.Stored() {
			if !missing {
				data, err := read(spanOf(b))
				if err != nil && !errors.Is(err, record.ErrDamaged) {
					return nil, err
				} else if err == nil && b.Verify(data) == nil {
					continue
				}
			}
			own, _ := e.Block(b.Number)
			_, onDisk := i.library.fetchCopied(p, b)
			found.blocks = append(found.blocks, flawedBlock{b, e.Cell, e.Hash, own != b, onDisk != nil})
		}
	}
	return found, nil
}

// putBack uploads a pack from what the disk and the store have of it together, and reports whether that has worked.
// It has the turn of a range whose lease names the pack. Otherwise it could bring back one that a purge has deleted.
func (i *inspector) putBack(ctx context.Context, p lease.Pack) bool {
	holdings, index := i.table.naming(p), i.keptIndex(p)
	if len(holdings) == 0 || index == nil {
		return false
	}
	err := holdings[0].withTurn(context.WithValue(ctx, inPassing{}, true), func(ctx context.Context) error {
		// Safeguard: putting back only a pack that the lease names.
		if !slices.Contains(holdings[0].lease().Value.Packs, p) {
			return errChanged
		}
		if err := i.damage.unfenced(ctx); err != nil {
			return err
		}
		ctx, cancel := clock.WithTimeout(ctx, i.clock, lastingFailure+stuckPatience(p.Size))
		defer cancel()
		ctx, giveUp := context.WithCancelCause(ctx)
		defer giveUp(nil)
		body := pack.Reassemble(pack.Layer{Pack: p, Index: index}, i.library.fetchBlocks(ctx), func(verify func([]byte) error) ([]byte, error) {
			return i.library.read(ctx, p, indexOf(p), verify)
		})
		return i.library.upload(ctx, p, orGiveUp{body, giveUp})
	})
	if err != nil {
		i.Log.Warn("could not put a damaged pack back from the disk", "pack", p.Key(), "error", err)
	}
	return err == nil
}
