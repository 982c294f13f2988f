package owner

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bytebudget"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/governor"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	copyChunk = governor.ChunkBytes
	// stall is how long a source may send nothing.
	stall = 5 * time.Second
)

var errOutgrown = errors.New("the node's packs no longer fit on its disk")

// copier brings packs to the shelf in bulk, from a peer or from the store, within the node's share of the byte budget.
// stock.go decides which.
type copier struct {
	*life
	table    *table
	shelf    *shelf.Shelf
	budget   *bytebudget.Budget
	restored atomic.Int64
	copied   atomic.Int64
	// outgrown says that the packs of the held and the coming ranges were too large for the disk when warm last looked.
	outgrown atomic.Bool

	mu      sync.Mutex
	running map[lease.Pack]*task
	failed  map[lease.Pack]failure
	// coming has the packs of ranges that are on their way, and until when they count.
	coming map[lease.Pack]time.Duration
	// partialGivers has the Partial of each node's last Notice.
	partialGivers map[string]bool
	// rest lasts while the leader says that the fleet is at rest. Otherwise it is nil.
	rest    context.Context
	endRest context.CancelFunc
}

type failure struct {
	at     time.Duration
	noRoom bool
}

// copyJob says where to get a pack: whatever the peer has of it, if there is one, and then the rest from the store, if fromStore.
type copyJob struct {
	pack      lease.Pack
	peer      lease.Node
	fromStore bool
	// during, unless nil, bounds the reading of the store.
	during context.Context
}

func newCopier(l *life, t *table, s *shelf.Shelf) *copier {
	return &copier{
		life: l, table: t, shelf: s, budget: l.governor.Bytes(),
		running: map[lease.Pack]*task{}, failed: map[lease.Pack]failure{}, partialGivers: map[string]bool{},
		coming: map[lease.Pack]time.Duration{},
	}
}

// charge counts bytes that a request has read from the store. It does not wait: warming does, in its place.
func (c *copier) charge(n int64) {
	c.restored.Add(n)
	c.budget.Owe(int(n))
}

// copyFrom returns once the shelf has what a peer has of p, or a copy from earlier. The work goes on if ctx ends.
func (c *copier) copyFrom(ctx context.Context, p lease.Pack, peer lease.Node) error {
	c.mu.Lock()
	t := c.running[p]
	if !c.shelf.Has(p) {
		t = c.start(copyJob{pack: p, peer: peer})
	}
	c.mu.Unlock()
	if t == nil {
		return nil
	}
	return t.wait(ctx)
}

// start returns the running copy of the job's pack. The caller has mu.
func (c *copier) start(job copyJob) *task {
	p := job.pack
	if c.running[p] == nil {
		c.running[p] = startTask(func() error {
			err := c.fetch(job)
			c.mu.Lock()
			delete(c.running, p)
			delete(c.failed, p)
			if err != nil && job.fromStore {
				c.failed[p] = failure{c.clock.Now(), errors.Is(err, shelf.ErrNoRoom)}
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

func (c *copier) fetch(job copyJob) (err error) {
	p := job.pack
	if job.peer.Name != "" && job.peer.Name != c.Node.Name && c.shelf.Lacks(p) > 0 {
		err = c.fromPeer(p, c.Dial(job.peer))
	}
	if !job.fromStore || errors.Is(err, shelf.ErrNoRoom) {
		return err
	}
	err = c.fromStore(cmp.Or(job.during, c.ctx), p)
	if errors.Is(err, bucket.ErrNotFound) {
		err = missing(p)
	}
	return c.damage.ofPack(c.ctx, p, sparse.Span{}, err)
}

// source is a stream of parts of a pack.
type source struct {
	open func(context.Context) (io.ReadCloser, error)
	// next says which part of the pack follows in the stream. It ends with io.EOF.
	next    func(io.Reader) (sparse.Span, error)
	counter *atomic.Int64
}

// inChunks is the next of a source that sends the bytes of one span.
func inChunks(rest sparse.Span) func(io.Reader) (sparse.Span, error) {
	return func(io.Reader) (sparse.Span, error) {
		chunk := sparse.Span{From: rest.From, To: min(rest.From+copyChunk, rest.To)}
		if rest.From = chunk.To; chunk.Len() <= 0 {
			return chunk, io.EOF
		}
		return chunk, nil
	}
}

func (c *copier) fromPeer(p lease.Pack, peer Peer) error {
	return c.download(c.ctx, p, c.governor.PeerFactor(), source{
		open: func(ctx context.Context) (io.ReadCloser, error) { return peer.ReadPack(ctx, p) },
		next: readSpanOf(p), counter: &c.copied,
	})
}

// fromStore fetches all that the shelf lacks of p, in one request.
func (c *copier) fromStore(ctx context.Context, p lease.Pack) error {
	gaps := slices.Collect(sparse.Of(sparse.Span{To: min(p.Size, bucket.MaxObjectBytes)}).Without(c.shelf.Pages(p)).Spans(p.Size))
	if len(gaps) == 0 {
		return nil
	}
	span := sparse.Span{From: gaps[0].From, To: gaps[len(gaps)-1].To}
	next := inChunks(span)
	return c.download(ctx, p, 1, source{
		open: func(ctx context.Context) (io.ReadCloser, error) {
			return c.packStore().Bucket.Open(ctx, p.Key(), span.From, span.Len())
		},
		next: func(body io.Reader) (sparse.Span, error) {
			if c.outgrown.Load() { // A taker's first ranges may fit, and then the rest arrive.
				return sparse.Span{}, errOutgrown
			}
			return next(body)
		},
		counter: &c.restored,
	})
}

// download counts factor bytes as one against the budget.
func (c *copier) download(ctx context.Context, p lease.Pack, factor int64, from source) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patiently := func(read func() error) error {
		defer c.clock.AfterFunc(stall, cancel)()
		return read()
	}
	// A source sends as soon as it is asked, so the first chunk is paid for before that.
	// Safeguard: the byte budget, for a first chunk.
	err := c.budget.Spend(ctx, int(min(max(p.Size, 0), copyChunk)/factor))
	ticket := c.shelf.Ticket()
	var body io.ReadCloser
	if err == nil {
		err = patiently(func() (err error) { body, err = from.open(ctx); return err })
	}
	if err != nil {
		return err
	}
	defer body.Close()
	buffer := make([]byte, min(max(p.Size, 0), copyChunk))
	for received := int64(0); ; {
		var span sparse.Span
		if err := patiently(func() (err error) { span, err = from.next(body); return err }); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		chunk := buffer[:span.Len()]
		if received += span.Len(); received > copyChunk {
			// Safeguard: the byte budget, for each chunk.
			if err := c.budget.Spend(ctx, len(chunk)/int(factor)); err != nil {
				return err
			}
		}
		if err := patiently(func() error { _, err := io.ReadFull(body, chunk); return err }); err != nil {
			return err
		}
		from.counter.Add(span.Len())
		if err := c.shelf.Add(ticket, p, span.From, chunk); err != nil {
			return err
		}
	}
}
