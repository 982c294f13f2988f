package owner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	maxIndexBytes = 1 << 30
	// readAheadBytes is shared among the packs that a compaction reads from the store.
	readAheadBytes = 16 << 20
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

	mu sync.Mutex
	// parsed has the indexes of expected packs, so that a cutover does not wait for them.
	parsed map[lease.Pack]parsedIndex
}

type parsedIndex struct {
	pack.Index
	at time.Duration
}

func newLibrary(l *life, s *shelf.Shelf, c *copier) *library {
	return &library{life: l, shelf: s, copier: c, parsed: map[lease.Pack]parsedIndex{}}
}

// read returns verified bytes of a pack, from the local copy if that is sound, else from the store.
func (l *library) read(ctx context.Context, p lease.Pack, offset, length int64, verify func([]byte) error) ([]byte, error) {
	if data, err := l.readCopy(p, offset, length, verify); err == nil {
		return data, nil
	}
	var data []byte
	err := l.turnstile.pass(ctx, func() (err error) {
		data, err = readObject(ctx, l.Store, p.Key(), offset, length)
		return err
	})
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, fmt.Errorf("%w: %s is missing", record.ErrDamaged, p.Key())
	}
	if err != nil {
		return nil, err
	}
	l.copier.charge(length)
	return data, verify(data)
}

// readCopy is read from the local copy alone. It fails with fs.ErrNotExist if that is missing or unsound, or its disk hangs.
func (l *library) readCopy(p lease.Pack, offset, length int64, verify func([]byte) error) ([]byte, error) {
	data, err := l.shelf.Read(p, offset, length)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, shelf.ErrHung) {
		return nil, fs.ErrNotExist
	}
	// Safeguard: verifying local files.
	if err == nil && verify(data) == nil {
		return data, nil
	}
	l.Log.Warn("dropping a damaged local copy", "pack", p.Key())
	l.shelf.Drop(p)
	return nil, fs.ErrNotExist
}

func (l *library) fetchBlocks(ctx context.Context) pack.Fetch {
	return func(p lease.Pack, b pack.Block) ([]byte, error) {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		return l.read(ctx, p, b.Offset, int64(b.Length), b.Verify)
	}
}

// eachPack calls read n times: in turn for local packs, at once for the others.
func (l *library) eachPack(n int, which func(int) lease.Pack, read func(int) error) error {
	var remote errgroup.Group
	var err error
	for i := 0; i < n && err == nil; i++ {
		if l.shelf.Has(which(i)) {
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
	saved := make([]patch.Patch, len(pieces))
	err := l.eachPack(len(pieces), func(i int) lease.Pack { return pieces[i].Pack }, func(i int) (err error) {
		saved[i], err = pieces[i].Read(from/pack.BlockSize, pack.SlicesOf(from, to), l.fetchBlocks(ctx))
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

func (l *library) index(ctx context.Context, p lease.Pack) (pack.Index, error) {
	l.mu.Lock()
	index := l.parsed[p].Index
	l.mu.Unlock()
	if index != nil {
		return index, nil
	}
	if p.IndexSize <= 0 || p.IndexSize > min(p.Size, maxIndexBytes) {
		return nil, fmt.Errorf("%w: the lease gives %s an impossible size", record.ErrDamaged, p.Key())
	}
	from, whole := p.Size-p.IndexSize, p.Size <= smallPack && !l.shelf.Has(p) && l.shelf.Fits(p)
	skip := int64(0)
	if whole {
		from, skip = 0, from
	}
	data, err := l.read(ctx, p, from, p.Size-from, func(data []byte) (err error) {
		index, err = pack.DecodeIndex(p, data[min(skip, int64(len(data))):])
		return err
	})
	if err == nil && whole {
		l.shelf.PutLater(p, data)
	}
	return index, err
}

func (l *library) parseAhead(ctx context.Context, p lease.Pack) {
	if index, err := l.index(ctx, p); err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.parsed[p] = parsedIndex{index, l.clock.Now()}
	}
}

// tidy frees the disk and memory of packs that are no longer needed.
func (l *library) tidy(needed []lease.Pack) {
	l.shelf.Tidy(needed)
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.parsed, func(p lease.Pack, index parsedIndex) bool {
		return !l.shelf.Has(p) && l.clock.Now()-index.at > parsedKept
	})
}

// fetchInOrder is fetchBlocks for one reader that goes through so many packs from start to end.
// From the store it reads far ahead, since a request for each small block would be slow and dear.
func (l *library) fetchInOrder(ctx context.Context, packs int) pack.Fetch {
	fetch, ahead := l.fetchBlocks(ctx), map[lease.Pack]patch.Extent{}
	return func(p lease.Pack, b pack.Block) ([]byte, error) {
		if ctx.Err() != nil || l.shelf.Has(p) {
			return fetch(p, b)
		}
		length := int64(b.Length)
		if have := ahead[p]; have.Offset <= b.Offset && b.Offset+length <= have.End() {
			if data := have.Data[b.Offset-have.Offset:][:length]; b.Verify(data) == nil {
				return data, nil
			}
		}
		// A small pack is read whole, for a second pass.
		from, share, end := b.Offset, cmp.Or(l.ReadAheadBytes, readAheadBytes)/int64(packs), p.Size-p.IndexSize
		if end <= share {
			from = 0
		}
		block := func(data []byte) []byte {
			return data[min(int64(len(data)), b.Offset-from):min(int64(len(data)), b.Offset-from+length)]
		}
		data, err := l.read(ctx, p, from, max(length, min(share, end-from)), func(data []byte) error { return b.Verify(block(data)) })
		if err != nil {
			return nil, err
		}
		ahead[p] = patch.Extent{Offset: from, Data: data}
		return block(data), nil
	}
}
