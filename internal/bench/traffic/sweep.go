package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/bench/check"
)

const (
	// maxPage is the most notes that the app returns at once.
	maxPage = 1000
	// A cell is seeded with notes of up to bigNote bytes, the last of them of at most lastNote.
	bigNote, lastNote = 512 << 10, 8 << 10
	// bigPage is how many notes are read at once if they may be big.
	bigPage = 16
	// patience is how long a sweep waits for one cell to answer.
	patience = 2 * time.Minute
)

// Size is a class of cells. Their sizes are spread evenly from half of Bytes to one and a half times.
type Size struct {
	// Every so many cells, one is of this class, unless it is of an earlier one.
	Every int `json:"every"`
	Bytes int `json:"bytes"`
}

// Sizes says how much text cells are seeded with. A cell of no class gets one short note.
type Sizes []Size

// Of returns a cell's size.
func (s Sizes) Of(cell uint32) int {
	for _, class := range s {
		if int(cell)%class.Every == class.Every/3 {
			return class.Bytes/2 + int(scramble(^uint64(cell))%uint64(class.Bytes+1))
		}
	}
	return minText
}

// Total returns the size of the first so many cells.
func (s Sizes) Total(cells int) (bytes int) {
	for cell := range uint32(cells) {
		bytes += s.Of(cell)
	}
	return bytes
}

// Largest returns a cell of the first class.
func (s Sizes) Largest() uint32 { return uint32(s[0].Every / 3) }

func scramble(n uint64) uint64 { return rand.NewPCG(n, n).Uint64() }

// Seed writes to every cell, width of them at once.
func (c *Client) Seed(ctx context.Context, sizes Sizes, width int) error {
	return c.sweep(ctx, width, func(ctx context.Context, cell uint32) error {
		for left := sizes.Of(cell); left > 0; {
			size := left
			if left > lastNote {
				size = min(left-noteBytes, bigNote)
			}
			if _, err := insist(ctx, func() Answer { return c.Write(ctx, cell, size) }); err != nil {
				return fmt.Errorf("seeding: %w", err)
			}
			left -= size
		}
		return nil
	})
}

// Touch reads the newest notes of every cell, width of them at once.
func (c *Client) Touch(ctx context.Context, width int) error {
	return c.sweep(ctx, width, func(ctx context.Context, cell uint32) error {
		_, err := insist(ctx, func() Answer { return c.Read(ctx, cell) })
		return err
	})
}

// ReadBack reads every note of every cell, width cells at once, and waits for
// cells that do not answer yet. The sizes are those that they were seeded with.
func (c *Client) ReadBack(ctx context.Context, sizes Sizes, width int) error {
	return c.sweep(ctx, width, func(ctx context.Context, cell uint32) error {
		for op := (check.Op{Cell: cell}); ; op.After += uint32(op.Limit) {
			if op.Limit = maxPage; sizes.Of(cell)/bigNote > int(op.After)+bigPage {
				op.Limit = bigPage
			}
			a, err := insist(ctx, func() Answer {
				op.Due = Now()
				return c.read(ctx, op, "&settled=1")
			})
			if err != nil {
				return fmt.Errorf("reading back: %w", err)
			}
			if op.After+uint32(op.Limit) >= a.Seq {
				return nil
			}
		}
	})
}

func (c *Client) sweep(ctx context.Context, width int, visit func(context.Context, uint32) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range width {
		group.Go(func() error {
			for cell := next.Add(1) - 1; cell < int64(c.target.Cells); cell = next.Add(1) - 1 {
				if !c.target.owns(uint32(cell)) {
					continue
				}
				if err := visit(ctx, uint32(cell)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// insist makes attempts until one succeeds.
func insist(ctx context.Context, attempt func() Answer) (Answer, error) {
	deadline := time.Now().Add(patience)
	for {
		a := attempt()
		if a.Outcome == check.OK || a.Outcome == check.Malformed || time.Now().After(deadline) {
			return a, a.Err()
		}
		if !sleep(ctx, retryPause) {
			return a, fmt.Errorf("%w, after %w", context.Cause(ctx), a.Err())
		}
	}
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
