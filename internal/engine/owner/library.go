package owner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	maxIndexBytes = 1 << 30
	// A smallPack is fetched whole when its index is needed: a second request would cost the store as much as the rest does.
	smallPack = 64 << 10
	// parsedKept is how long an index waits for its range, unless its pack is on the shelf.
	parsedKept = 10 * time.Second
	// An upload that can be given up is, once it has failed so often and for so long.
	lastingFailures, lastingFailure = 8, time.Minute
)

// library reads packs, wherever they are, and saves new ones.
type library struct {
	*life
	shelf  *shelf.Shelf
	copier *copier
	scans  scans
	trials trialPages

	mu sync.Mutex
	// parsed has the indexes of expected packs, so that a cutover does not wait for them.
	parsed map[lease.Pack]parsedIndex
}

type parsedIndex struct {
	pack.Index
	at time.Duration
}

func newLibrary(l *life, s *shelf.Shelf, c *copier) *library {
	made := &library{life: l, shelf: s, copier: c, parsed: map[lease.Pack]parsedIndex{}}
	made.trials.budget = min(l.CacheBytes/trialParts, mostTrialBytes)
	return made
}

// inPassing marks the context of a reader that says nothing of what will be used next, such as a rehearsal. The disk keeps nothing for it.
type inPassing struct{}

func spanOf(b pack.Block) sparse.Span {
	return sparse.Span{From: b.Offset, To: b.Offset + int64(b.Length)}
}

// cut returns the bytes of a span, or none if the extent lacks any.
func cut(e patch.Extent, span sparse.Span) []byte {
	if span.From < e.Offset || span.To > e.End() {
		return nil
	}
	return e.Data[span.From-e.Offset : span.To-e.Offset]
}

// read returns verified bytes of a pack, from the disk if it has them. Otherwise it reads their pages from the store, and leaves those on the disk.
func (l *library) read(ctx context.Context, p lease.Pack, span sparse.Span, verify func([]byte) error) ([]byte, error) {
	counts := ctx.Value(inPassing{}) == nil
	if data, err := l.readCopy(p, span, verify); err == nil {
		if counts {
			l.shelf.Use(p, span)
		}
		return data, nil
	}
	// Safeguard: trials that fetch a cell once.
	if ctx.Value(forTrial{}) != nil {
		data, err := l.readForTrial(ctx, p, span, verify)
		return data, l.damage.ofPack(ctx, p, span, err)
	}
	ticket, needed := l.shelf.Ticket(), span.Widened(p.Size)
	wanted := needed
	if counts {
		wanted = l.scans.extend(p, needed, min(mostScanned, l.shelf.Capacity()/8))
	}
	pages, err := l.readStore(ctx, p, wanted)
	if err == nil {
		err = verify(cut(pages, span))
	}
	switch {
	case err != nil || !counts || int64(len(pages.Data)) != wanted.Len():
	case wanted == needed:
		l.shelf.AddLater(ticket, p, pages.Offset, pages.Data)
	case l.shelf.Add(ticket, p, pages.Offset, pages.Data) != nil: // The scan's next read is to find them.
		l.scans.forget(p)
	}
	return cut(pages, span), l.damage.ofPack(ctx, p, span, err)
}

// readStore does not verify what it returns, which may also be too short.
func (l *library) readStore(ctx context.Context, p lease.Pack, span sparse.Span) (patch.Extent, error) {
	read := patch.Extent{Offset: span.From}
	err := l.governor.Request(ctx, func() (err error) {
		read.Data, err = readObject(ctx, l.packStore(), p.Key(), span.From, span.Len())
		return err
	})
	if errors.Is(err, bucket.ErrNotFound) {
		err = missing(p)
	}
	l.copier.charge(int64(len(read.Data)))
	return read, err
}

// readCopy is read from the disk alone, and does not count as a use.
func (l *library) readCopy(p lease.Pack, span sparse.Span, verify func([]byte) error) ([]byte, error) {
	data, err := l.shelf.Read(p, span, verify)
	if errors.Is(err, shelf.ErrUnsound) {
		l.Log.Debug("a local copy is damaged or has lost pages", "pack", p.Key(), "error", err)
	}
	return data, err
}

// fetchCopied is a pack.Fetch from the disk alone.
func (l *library) fetchCopied(p lease.Pack, b pack.Block) ([]byte, error) {
	return l.readCopy(p, spanOf(b), b.Verify)
}

func (l *library) fetchBlocks(ctx context.Context) pack.Fetch {
	return func(p lease.Pack, b pack.Block) ([]byte, error) {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		return l.read(ctx, p, spanOf(b), b.Verify)
	}
}

// eachPack calls read n times: in turn for packs that are whole on the disk, at once for the others.
func (l *library) eachPack(n int, which func(int) lease.Pack, read func(int) error) error {
	var remote errgroup.Group
	var err error
	for i := 0; i < n && err == nil; i++ {
		if i == n-1 || l.shelf.Lacks(which(i)) == 0 {
			err = read(i)
		} else {
			remote.Go(func() error { return read(i) })
		}
	}
	return errors.Join(err, remote.Wait())
}

// cellBytes returns those in [from, to), which lie in one window. It takes a single round trip to the store at most.
func (l *library) cellBytes(ctx context.Context, pieces []pack.Piece, tail []patch.Patch, from, to int64) ([]byte, error) {
	if from >= to {
		return nil, nil
	}
	pieces = pack.Surviving(pieces, from)
	if slices.ContainsFunc(tail, func(p patch.Patch) bool { return p.Keep <= from }) {
		pieces = nil
	}
	saved := make([]patch.Patch, len(pieces))
	var stored []int // Of a large cell's many pieces, few have a block in any one window.
	for i := range pieces {
		saved[i] = pieces[i].Patch
		if _, has := pieces[i].Block(from / pack.BlockSize); has {
			stored = append(stored, i)
		}
	}
	err := l.eachPack(len(stored), func(i int) lease.Pack { return pieces[stored[i]].Pack }, func(i int) (err error) {
		saved[stored[i]], err = pieces[stored[i]].Read(from/pack.BlockSize, pack.SlicesOf(from, to), l.fetchBlocks(ctx))
		return err
	})
	if err != nil {
		return nil, err
	}
	data := make([]byte, to-from)
	for _, patches := range [][]patch.Patch{saved, tail} {
		for _, p := range patches {
			p.ApplyWindow(data, from)
		}
	}
	return data, nil
}

func (l *library) upload(ctx context.Context, p lease.Pack, body io.ReaderAt) error {
	_, err := bucket.RetryTransfer(ctx, l.clock, p.Size, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, l.Store.Bucket.Upload(ctx, p.Key(), body, p.Size)
	})
	return err
}

// uploadUnlessRefused gives up at a refusal, as of a pack that passes a quota, and takes lasting failure for one. A merge that went on trying would keep
// its range's turn and hold up every other compaction, and a large commit would keep its cell and its memory.
// From its first failure it is among the range's waits. If it is given up it stays there, until the next try may have taken its place.
func (l *library) uploadUnlessRefused(ctx context.Context, p lease.Pack, body io.ReaderAt, waits *storeWaits) error {
	var refusal error
	var failures int
	began, endWait := l.clock.Now(), func() {}
	defer func() { endWait() }()
	_, err := bucket.RetryTransfer(ctx, l.clock, p.Size, func(ctx context.Context) (struct{}, error) {
		err := l.Store.Bucket.Upload(ctx, p.Key(), body, p.Size)
		if failures++; err != nil && failures == 1 {
			endWait = waits.begin(p.Size)
		}
		if err != nil && failures >= lastingFailures && l.clock.Now()-began >= lastingFailure {
			err = fmt.Errorf("%w: %d attempts have failed: %w", bucket.ErrRefused, failures, err)
			l.clock.AfterFunc(failingAfter, endWait)
			endWait = func() {}
		}
		// Safeguard: giving up a merge that the store refuses.
		if errors.Is(err, bucket.ErrRefused) {
			refusal, err = err, nil
		}
		return struct{}{}, err
	})
	return cmp.Or(refusal, err)
}

func indexOf(p lease.Pack) sparse.Span {
	return sparse.Span{From: max(p.Size-p.IndexSize, 0), To: p.Size}
}

func missing(p lease.Pack) error {
	return fmt.Errorf("%w: %s %w", record.ErrDamaged, p.Key(), errMissing)
}

func checkSize(p lease.Pack) error {
	if p.IsGap() {
		return fmt.Errorf("%w: %s stands for writes that have been given up, until the repair has ended", record.ErrDamaged, p.Key())
	}
	if p.IndexSize <= 0 || p.IndexSize > min(p.Size, maxIndexBytes) {
		return fmt.Errorf("%w: the lease gives %s an impossible size", record.ErrDamaged, p.Key())
	}
	return nil
}

func (l *library) index(ctx context.Context, p lease.Pack) (pack.Index, error) {
	l.mu.Lock()
	index := l.parsed[p].Index
	l.mu.Unlock()
	if index != nil {
		return index, nil
	}
	if err := checkSize(p); err != nil {
		return nil, l.damage.ofPack(ctx, p, sparse.Span{}, err)
	}
	span := indexOf(p)
	if p.Size <= smallPack && !l.shelf.Has(p) && l.shelf.Fits(p.Size) {
		span.From = 0
	}
	_, err := l.read(ctx, p, span, func(data []byte) (err error) {
		index, err = pack.DecodeIndex(p, data[max(int64(len(data))-p.IndexSize, 0):])
		return err
	})
	return index, err
}

func (l *library) parseAhead(ctx context.Context, p lease.Pack) {
	l.copier.foresee(p)
	if index, err := l.index(ctx, p); err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.parsed[p] = parsedIndex{index, l.clock.Now()}
	}
}

// tidy frees the disk and memory of packs that are no longer needed.
func (l *library) tidy(needed []lease.Pack) {
	l.shelf.Tidy(needed)
	l.trials.tidy(l.clock.Now())
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.parsed, func(p lease.Pack, index parsedIndex) bool {
		return !l.shelf.Has(p) && l.clock.Now()-index.at > parsedKept
	})
}
