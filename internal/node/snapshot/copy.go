package snapshot

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/engine/spool"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
)

// A copy holds its cell for about TurnTime at a time, and reads it Chunk at a time.
const (
	TurnTime = 20 * time.Millisecond
	Chunk    = 256 << 10
)

// While the disk is full, each spool may take a spoolShare'th of the node's memory, up to mostSpoolMemory.
const spoolShare, mostSpoolMemory = 64, 32 << 20

// Feed is an engine that tells the copies which are being made of their cells' commits. The kernel must be given it in place of the engine.
type Feed struct {
	engine.Engine
	count  atomic.Int64
	copies sync.Map // has each *cellCopy as a key
}

// Copier makes copies of a node's cells.
type Copier struct {
	kernel *kernel.Live
	feed   *Feed
	// Dir is the node's, where the spools are.
	Dir string
	// CreateIn makes a spool's file.
	CreateIn func(dir string) (spool.Local, error)
}

// NewCopier keeps its spools in dir.
func NewCopier(k *kernel.Live, feed *Feed, dir string) *Copier {
	return &Copier{kernel: k, feed: feed, Dir: dir, CreateIn: spool.CreateIn}
}

// cellCopy brings a file up to date with a cell that goes on serving. It reads the
// cell in short turns, and each turn first applies the commits made since the last.
type cellCopy struct {
	cell string
	file celldb.Spool

	mu      sync.Mutex
	pending []*engine.Change

	// work keeps out a turn that was abandoned. The file is right below copied and zero from there on, as of a commit of a tenure.
	work   sync.Mutex
	copied int64
	commit uint64
	tenure context.Context
}

// Begin lets the copies of a cell hear of its commits.
func (f *Feed) Begin(ctx context.Context, cell string) (engine.Txn, error) {
	txn, err := f.Engine.Begin(ctx, cell)
	if err != nil || f.count.Load() == 0 {
		return txn, err
	}
	return followed{txn, f}, nil
}

type followed struct {
	engine.Txn
	feed *Feed
}

func (f followed) Commit(change *engine.Change) (engine.Proof, error) {
	proof, err := f.Txn.Commit(change)
	if err != nil || change == nil || change.File != nil { // A copy that misses a commit starts again.
		return proof, err
	}
	for key := range f.feed.copies.Range {
		if c := key.(*cellCopy); c.cell == f.Info().Name {
			c.mu.Lock()
			c.pending = append(c.pending, change)
			c.mu.Unlock()
		}
	}
	return proof, nil
}

// Copy returns a spool that has the cell as it was at some moment of the call.
func (cp *Copier) Copy(ctx context.Context, class sched.Class, cell string) (celldb.Spool, int64, error) {
	type spooled struct {
		file celldb.Spool
		size int64
	}
	whole, err := command.Scan(ctx, cp.kernel, class, cell, func(c *kernel.Call) (spooled, error) {
		size := c.View.Info().Bytes
		attempt, discard := context.WithCancel(ctx)
		file, err := cp.NewSpool(attempt)
		chunk := make([]byte, min(Chunk, size))
		for at := int64(0); at < size && err == nil; at += Chunk {
			err = copyChunk(file, c.View, chunk[:min(Chunk, size-at)], at)
		}
		if err != nil {
			discard() // The job may run again, with a spool of its own.
			return spooled{}, err
		}
		context.AfterFunc(ctx, discard)
		return spooled{file, size}, file.Truncate(size)
	})
	return whole.file, whole.size, err
}

// copyChunk writes nothing for zeros, so free pages take no disk.
func copyChunk(to io.WriterAt, from io.ReaderAt, chunk []byte, at int64) error {
	if read, err := from.ReadAt(chunk, at); read < len(chunk) {
		return err
	}
	if patch.IsZero(chunk) {
		return nil
	}
	_, err := to.WriteAt(chunk, at)
	return err
}

// WithCopy copies a cell to a spool, and calls f in the cell's turn when the two are equal. It returns once that turn is proved.
func (cp *Copier) WithCopy(ctx context.Context, class sched.Class, cell string, file celldb.Spool, f func(*kernel.Call, *io.SectionReader) error) (err error) {
	c := &cellCopy{cell: cell, file: file}
	cp.feed.copies.Store(c, nil)
	cp.feed.count.Add(1)
	defer cp.feed.count.Add(-1)
	defer cp.feed.copies.Delete(c)
	for whole := false; !whole && err == nil; {
		whole, err = command.Examine(ctx, cp.kernel, class, cell, func(call *kernel.Call) (bool, error) {
			if whole, err := c.advance(call.View); !whole || err != nil {
				return false, err
			}
			defer call.View.HoldUp()() // Comparing two copies of a large cell takes seconds.
			return true, f(call, io.NewSectionReader(file, 0, call.View.Info().Bytes))
		})
	}
	return err
}

// NewSpool returns a scratch file, which lasts until ctx ends.
func (cp *Copier) NewSpool(ctx context.Context) (*spool.File, error) {
	overflow := spool.Overflow{Store: cp.feed.FleetStore(), Node: cp.kernel.Name, MemoryBytes: min(cp.kernel.Limits.MemoryBytes/spoolShare, mostSpoolMemory)}
	return spool.New(ctx, func() (spool.Local, error) { return cp.CreateIn(cp.Dir) }, overflow)
}

// advance takes one turn, and reports whether the copy is whole.
func (c *cellCopy) advance(txn engine.Reading) (bool, error) {
	c.work.Lock()
	defer c.work.Unlock()
	if err := c.catchUp(txn); err != nil {
		return false, err
	}
	size := txn.Info().Bytes
	chunk := make([]byte, min(Chunk, size))
	for began := time.Now(); c.copied < size && time.Since(began) < TurnTime; c.copied += int64(len(chunk)) {
		chunk = chunk[:min(int64(len(chunk)), size-c.copied)]
		if err := copyChunk(c.file, txn, chunk, c.copied); err != nil {
			return false, err
		}
	}
	c.tenure = txn.Tenure()
	return c.copied == size, c.file.Truncate(size)
}

// catchUp applies the commits made since the last turn to what has been copied. If it lacks one, the copy starts again.
func (c *cellCopy) catchUp(txn engine.Reading) error {
	c.mu.Lock()
	pending := c.pending
	c.pending = nil
	c.mu.Unlock()
	follows := c.tenure == txn.Tenure() && c.commit+uint64(len(pending)) == txn.Info().Commit
	c.commit, c.tenure = txn.Info().Commit, nil // If this turn fails, the next one starts again.
	if !follows {
		c.copied = 0
		return c.file.Truncate(0)
	}
	for _, change := range pending {
		c.copied = min(c.copied, change.Size)
		p := patch.Patch{Keep: change.Keep, Size: change.Size, Extents: patch.Clip(change.Extents, 0, c.copied)}
		if err := celldb.Apply(c.file, p); err != nil {
			return err
		}
	}
	return nil
}
