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
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bytebudget"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	parallelCopies = 32
	copyChunk      = 256 << 10
	// firstBudget holds until a controller gives the node its share.
	firstBudget = 64 << 20
	// stall is how long a source may send nothing.
	stall         = 5 * time.Second
	retryCopyWait = 2 * time.Second
	forgetFailure = 10 * time.Minute
)

var errNoRoom = errors.New("the local disk cannot take the pack")

// copier brings whole packs to the shelf, within the node's share of the byte budget.
type copier struct {
	*life
	table    *table
	shelf    *shelf.Shelf
	budget   *bytebudget.Budget
	restored atomic.Int64
	copied   atomic.Int64
	// peerFactor is as in control.Order.
	peerFactor atomic.Int64

	mu      sync.Mutex
	running map[lease.Pack]*task
	failed  map[lease.Pack]failure
}

type failure struct {
	at     time.Duration
	noRoom bool
}

func newCopier(l *life, t *table, s *shelf.Shelf) *copier {
	return &copier{
		life: l, table: t, shelf: s, budget: bytebudget.New(l.clock, firstBudget, 4*copyChunk),
		running: map[lease.Pack]*task{}, failed: map[lease.Pack]failure{},
	}
}

// allow takes the node's share of the budget from an order, if that has one.
func (c *copier) allow(bytesPerSecond int64, peerFactor int) {
	c.budget.Set(bytesPerSecond)
	if bytesPerSecond > 0 {
		c.peerFactor.Store(int64(peerFactor))
	}
}

// charge counts bytes that a request has read from the store. It does not wait: warming does, in its place.
func (c *copier) charge(n int64) {
	c.restored.Add(n)
	c.budget.Owe(int(n))
}

// awaited reports whether p is missing and is meant to become resident.
func (c *copier) awaited(p lease.Pack) bool {
	if c.shelf.Has(p) || !c.shelf.Fits(p) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.failed[p].noRoom
}

// warm starts copies of the held ranges' missing packs, for the hottest ranges first.
func (c *copier) warm() {
	type wanted struct {
		pack  lease.Pack
		giver lease.Node
		heat  uint64
	}
	var missing []wanted
	for _, h := range c.table.all() {
		h.mu.Lock()
		packs, indexing := h.record.Value.Packs, h.loading != nil
		h.mu.Unlock()
		for _, p := range packs {
			if !c.shelf.Has(p) && c.shelf.Fits(p) && (!indexing || p.Size > smallPack) {
				missing = append(missing, wanted{p, h.giver, h.requests.Load()})
			}
		}
	}
	slices.SortStableFunc(missing, func(a, b wanted) int { return cmp.Compare(b.heat, a.heat) })
	most := c.turnstile.copies()
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.failed, func(_ lease.Pack, f failure) bool { return c.clock.Now() > f.at+forgetFailure })
	for _, w := range missing {
		if f, failed := c.failed[w.pack]; len(c.running) < most && (!failed || c.clock.Now() > f.at+retryCopyWait) {
			c.start(w.pack, w.giver)
		}
	}
}

// copy returns once p is on the shelf. The copy goes on if ctx ends.
func (c *copier) copy(ctx context.Context, p lease.Pack, from lease.Node) error {
	if c.shelf.Has(p) {
		return nil
	}
	c.mu.Lock()
	t := c.start(p, from)
	c.mu.Unlock()
	return t.wait(ctx)
}

// start returns the running copy of p. The caller has mu.
func (c *copier) start(p lease.Pack, from lease.Node) *task {
	if c.running[p] == nil {
		c.running[p] = startTask(func() error {
			err := c.fetch(p, from)
			c.mu.Lock()
			delete(c.running, p)
			delete(c.failed, p)
			if err != nil {
				c.failed[p] = failure{c.clock.Now(), errors.Is(err, errNoRoom)}
			}
			c.mu.Unlock()
			if err == nil {
				c.warm()
			}
			return err
		})
	}
	return c.running[p]
}

func (c *copier) fetch(p lease.Pack, from lease.Node) error {
	if c.shelf.Has(p) {
		return nil
	}
	release, ok := c.shelf.Reserve(p)
	if !ok {
		return errNoRoom
	}
	defer release()
	if from.Name != "" && from.Name != c.Node.Name {
		err := c.download(p, &c.copied, max(c.peerFactor.Load(), 1), func(ctx context.Context) (io.ReadCloser, error) { return c.Dial(from).ReadPack(ctx, p) })
		if err == nil || errors.Is(err, errNoRoom) {
			return err
		}
	}
	err := c.download(p, &c.restored, 1, func(ctx context.Context) (io.ReadCloser, error) {
		return c.Store.Bucket.Open(ctx, p.Key(), 0, p.Size)
	})
	if errors.Is(err, bucket.ErrNotFound) && slices.Contains(c.table.packs(), p) {
		return c.damage.note(fmt.Errorf("%w: %s is missing", record.ErrDamaged, p.Key()))
	}
	return err
}

// download counts factor bytes as one against the budget.
func (c *copier) download(p lease.Pack, counter *atomic.Int64, factor int64, open func(context.Context) (io.ReadCloser, error)) error {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	// A source sends as soon as it is asked, so the first chunk is paid for before that.
	// Safeguard: the byte budget, for a first chunk.
	if err := c.budget.Spend(ctx, int(min(max(p.Size, 0), copyChunk)/factor)); err != nil {
		return err
	}
	patient := c.clock.AfterFunc(stall, cancel)
	body, err := open(ctx)
	patient()
	if err != nil {
		return err
	}
	defer body.Close()
	var broken error
	err = c.shelf.Write(func(w io.Writer) (lease.Pack, error) {
		chunk := make([]byte, min(max(p.Size, 0), copyChunk))
		for left := p.Size; left > 0; left -= int64(len(chunk)) {
			chunk = chunk[:min(left, copyChunk)]
			if left < p.Size {
				// Safeguard: the byte budget, for each chunk.
				if broken = c.budget.Spend(ctx, len(chunk)/int(factor)); broken != nil {
					return p, broken
				}
			}
			patient := c.clock.AfterFunc(stall, cancel)
			_, broken = io.ReadFull(body, chunk)
			if patient(); broken != nil {
				return p, broken
			}
			counter.Add(int64(len(chunk)))
			if _, err := w.Write(chunk); err != nil {
				return p, err
			}
		}
		return p, nil
	})
	if err != nil && broken == nil {
		return fmt.Errorf("%w: %w", errNoRoom, err)
	}
	return err
}
