package admin

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

const (
	// bulkCalls bounds a command's calls under way, each of which has a connection.
	bulkCalls = 200
	// pagesInMemory bounds the bytes of the pages that have arrived, and wait to be seen.
	pagesInMemory = 64 << 20
)

// Bulk is one command for all of a fleet's cells. It outlasts splits, and the loss of a node or of the leader.
type Bulk struct {
	// See is called with each page, one at a time. No cell is in two. An error ends the command.
	See func(keyspace.Range, cellops.Page) error
	// Progress, if set, is called as the command goes on.
	Progress func(sweep.Progress)

	transfer Transfer
	layout   Layout
	memory   *semaphore.Weighted
	// mu is held during See.
	mu sync.Mutex
}

// Bulk returns one that has yet to be given its See.
func (c *Client) Bulk(ctx context.Context, name string) (*Bulk, error) {
	layout, err := GetLayout.Call(ctx, c, Ref{name})
	return &Bulk{transfer: c.Transfer(name, layout.ID), layout: layout, memory: semaphore.NewWeighted(pagesInMemory)}, err
}

func callFor[T any](b *Bulk, order T) bulkCall[T] {
	return bulkCall[T]{b.transfer.ref, b.transfer.pin, order}
}

// pathOf has all of a command's calls recorded as one.
func (b *Bulk) pathOf(path string) string { return path + "?" + callParameter + "=" + b.transfer.call }

// Weigh checks a query, and says what it would read. It asks each node about all of its ranges at once.
func (b *Bulk) Weigh(ctx context.Context, q cellops.BatchQuery) (total cellops.Weight, err error) {
	weighed := sweep.NewSet()
	visit := func(ctx context.Context, o sweep.Order) ([]keyspace.Range, error) {
		order := cellops.Weighing{BatchQuery: q}
		b.mu.Lock()
		order.Range, order.Ranges = o.Range, slices.DeleteFunc(slices.Clone(b.layout.Holders[o.Node.Name]), weighed.Covers)
		b.mu.Unlock()
		var w cellops.Weight
		err := b.transfer.client.do(ctx, func(ctx context.Context, addr string) (err error) {
			w, err = rpc.Call[cellops.Weight](ctx, b.transfer.client.rpc, addr, b.pathOf(weighPath), callFor(b, order))
			return err
		})
		if err != nil {
			return nil, asSplit(err)
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		weighed.Add(w.Ranges...)
		total = cellops.Weight{Cells: total.Cells + w.Cells, Bytes: total.Bytes + w.Bytes, ColdBytes: total.ColdBytes + w.ColdBytes, Columns: w.Columns, Lacks: w.Lacks}
		return w.Ranges, nil
	}
	_, err = sweep.Run(ctx, clock.System(), sweep.Job{
		Plan: sweep.Plan{PerNode: 1, AtOnce: bulkCalls}, Layout: b.layout.ForSweep, Visit: visit, Skip: func(keyspace.Range, string) {},
	})
	return total, err
}

// Query runs a statement in each cell that has the query's prefix.
func (b *Bulk) Query(ctx context.Context, q cellops.BatchQuery) error {
	return b.inPages(ctx, sweep.OrdersPerNode, queryRangePath, func(span keyspace.Range, after string) any {
		order := q
		order.Range, order.After = span, after
		return order
	})
}

// Mail gives a letter to each cell that has its prefix. A node takes one page of letters at a time.
func (b *Bulk) Mail(ctx context.Context, letter cellops.Circular) error {
	return b.inPages(ctx, 1, mailRangePath, func(span keyspace.Range, after string) any {
		order := letter
		order.Range, order.After = span, after
		return order
	})
}

// inPages asks for each range's pages in turn. The halves of a range that is split go on after the last name that it has reached.
func (b *Bulk) inPages(ctx context.Context, perNode int, path string, orderFor func(span keyspace.Range, after string) any) error {
	var mu sync.Mutex
	reached := map[keyspace.Range]string{}
	return b.run(ctx, sweep.Plan{PerNode: perNode}, func(ctx context.Context, span keyspace.Range) (err error) {
		mu.Lock()
		_, after, _ := keyspace.Lookup(reached, span.First(), span.Depth())
		mu.Unlock()
		for more := true; more && err == nil; more = after != "" {
			err = b.fetch(ctx, b.opener(path, orderFor(span, after)), func(page cellops.Page) error {
				after = page.Next
				return b.see(span, page)
			})
		}
		mu.Lock()
		defer mu.Unlock()
		// Safeguard: the halves of a range go on where it stopped.
		reached[span] = after
		return err
	})
}

// run is the sweep of a command. A range that no node can serve gets a page that says so.
func (b *Bulk) run(ctx context.Context, plan sweep.Plan, visit func(context.Context, keyspace.Range) error) error {
	plan.AtOnce = bulkCalls
	var unseen error
	_, err := sweep.Run(ctx, clock.System(), sweep.Job{
		Plan: plan, Layout: b.layout.ForSweep, Fixed: true,
		Visit: func(ctx context.Context, o sweep.Order) ([]keyspace.Range, error) { return nil, visit(ctx, o.Range) },
		Skip: func(span keyspace.Range, cause string) {
			unseen = cmp.Or(unseen, b.see(span, cellops.Page{Damage: cause}))
		},
		See: func(p sweep.Progress) error {
			if b.Progress != nil {
				b.Progress(p)
			}
			return unseen
		},
	})
	return cmp.Or(err, unseen)
}

func (b *Bulk) see(span keyspace.Range, page cellops.Page) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.See(span, page)
}

// pageOpener makes one attempt at a call whose answer is a page.
type pageOpener func(ctx context.Context, addr string) (io.ReadCloser, error)

func (b *Bulk) opener(path string, order any) pageOpener {
	return func(ctx context.Context, addr string) (io.ReadCloser, error) {
		return rpc.Open(ctx, b.transfer.client.rpc, addr, b.pathOf(path), callFor(b, order))
	}
}

// fetch repeats a call until a whole page has arrived, and gives only that one to use.
func (b *Bulk) fetch(ctx context.Context, open pageOpener, use func(cellops.Page) error) error {
	return asSplit(b.transfer.client.do(ctx, func(ctx context.Context, addr string) error {
		answer, err := open(ctx, addr)
		if err != nil {
			return err
		}
		defer answer.Close()
		var reserved int64
		defer func() { b.memory.Release(reserved) }()
		page, err := cellops.ReceivePage(answer, func(bytes int64) error {
			err := b.memory.Acquire(ctx, min(bytes, pagesInMemory))
			if err == nil {
				reserved = min(bytes, pagesInMemory)
			}
			return err
		})
		if err != nil {
			return err
		}
		_, _ = io.Copy(io.Discard, answer) // Only a connection that has been read to its end is used again.
		if err := use(page); err != nil {
			return final{err}
		}
		return nil
	}))
}
