package owner

import (
	"context"
	"io"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// maxCopyBlocks bounds what a copy keeps of the cell's bytes, to 8 MiB.
const maxCopyBlocks = 32

// image lacks its pieces, which are in the holding's present layers. The caller has mu.
func (h *holding) image(l *life, c *cell) engine.Image {
	return engine.Image{Info: c.info(), Age: l.clock.Now() - h.origin, Holder: l.Node, Tail: slices.Clip(c.tail), Stamped: c.stamped, Begun: min(c.begun, c.stamped)}
}

func (t *txn) Image() (engine.Image, bool) {
	h := t.holding.lockHolderOf(t.info.Name)
	t.holding = h
	image, layers, ok := h.image(t.books.life, t.cell), h.layers, !h.closed() && !t.overtaken()
	h.mu.Unlock()
	image.Pieces = engine.PiecesOf(layers, t.info.Name)
	return image, ok
}

// Images implements engine.Engine. They are in the order of their names.
func (e *Engine) Images(ctx context.Context, of keyspace.Range, wanted func(cellops.Info) bool) ([]engine.Image, error) {
	images, shown, err := e.UnsavedImages(ctx, of, wanted)
	if err != nil {
		return nil, err
	}
	if err := shown.Wait(ctx); err != nil {
		return nil, err
	}
	return images, nil
}

// UnsavedImages implements engine.Engine.
func (e *Engine) UnsavedImages(ctx context.Context, of keyspace.Range, wanted func(cellops.Info) bool) (images []engine.Image, _ engine.Proof, _ error) {
	held := e.table.of([]keyspace.Range{of})
	if len(held) == 0 {
		return nil, nil, e.table.movedError()
	}
	h, shown := held[0], proof{journal: e.books.journal}
	if err := e.books.load(ctx, h); err != nil {
		return nil, nil, err
	}
	h.mu.Lock()
	layers, closed, partial := h.layers, h.closed(), h.stock.partial
	for _, c := range h.cells {
		// A cell that is left out shows something too: that it is gone, or is not as wanted.
		// Safeguard: an image that is saved.
		shown.savedBy = max(shown.savedBy, c.savedBy)
		if c.size > 0 && wanted(c.info()) {
			images = append(images, h.image(e.life, c))
		}
	}
	h.mu.Unlock()
	if closed {
		return nil, nil, e.table.movedError()
	}
	slices.SortFunc(images, func(a, b engine.Image) int { return strings.Compare(a.Info.Name, b.Info.Name) })
	for i := range images {
		images[i].Pieces = engine.PiecesOf(layers, images[i].Info.Name)
		images[i].Cold = partial && !e.books.library.hasAll(images[i].Pieces)
	}
	shown.committedAt = e.clock.Wary()
	return images, h.proofOf(shown), nil
}

// hasAll reports whether all of a cell's pieces are on the disk.
func (l *library) hasAll(pieces []engine.Piece) bool {
	for _, p := range pieces {
		for _, b := range p.Entry.Blocks {
			if !l.shelf.Covers(p.Pack, spanOf(b)) {
				return false
			}
		}
	}
	return true
}

// Lend implements engine.Engine.
func (e *Engine) Lend(ctx context.Context, of keyspace.Range, to lease.Node) error {
	return e.giver.granter.notify(ctx, to, e.giver.offer(ctx, Offer{Ranges: []keyspace.Range{of}}))
}

// Vacant implements engine.Engine.
func (e *Engine) Vacant() bool {
	e.table.mu.RLock()
	defer e.table.mu.RUnlock()
	return len(e.table.held) == 0
}

// Open implements engine.Engine.
func (e *Engine) Open(ctx context.Context, image engine.Image) engine.ImageCopy {
	library := e.books.library
	if dir := e.receiver.dirOf(image.Holder); dir != "" {
		for _, piece := range image.Pieces {
			library.shelf.Link(dir, piece.Pack)
		}
	}
	if image.Holder.Name != e.Node.Name {
		ctx = context.WithValue(ctx, forTrial{}, true)
	}
	image.Tail = slices.Clip(image.Tail)
	c := &copyOfCell{ctx: context.WithValue(ctx, inPassing{}, true), image: image, read: library.cellBytes, ahead: lookAhead{disk: library}}
	for _, piece := range image.Pieces {
		c.pieces = append(c.pieces, piece.Readable())
	}
	return c
}

// copyOfCell knows nothing of the engine but how to read a block. A read that fails is
// damage only if a lease still names the pack: the image may only be older than the packs that are left.
type copyOfCell struct {
	ctx    context.Context
	image  engine.Image
	pieces []pack.Piece
	read   func(ctx context.Context, pieces []pack.Piece, tail []patch.Patch, from, to int64) ([]byte, error)
	ahead  lookAhead
	// blocks may overlap. The one that was read last is last.
	blocks  []patch.Extent
	fetched int64
}

func (c *copyOfCell) Info() cellops.Info      { return c.image.Info }
func (c *copyOfCell) Age() time.Duration      { return c.image.Age }
func (c *copyOfCell) Stamped() int64          { return 0 }
func (c *copyOfCell) Tenure() context.Context { return c.ctx }
func (c *copyOfCell) Fetched() int64          { return c.fetched }

func (c *copyOfCell) ReadAt(p []byte, offset int64) (read int, _ error) {
	for read < len(p) {
		at := offset + int64(read)
		if at < 0 || at >= c.image.Info.Bytes {
			return read, io.EOF
		}
		block, err := c.block(at, int64(len(p)-read))
		if err != nil {
			return read, err
		}
		read += copy(p[read:], block.Data[at-block.Offset:])
	}
	return read, nil
}

// block returns one that has the byte at an offset, for a read of some length.
func (c *copyOfCell) block(at, length int64) (patch.Extent, error) {
	for i, block := range slices.Backward(c.blocks) {
		if block.Offset <= at && at < block.End() {
			c.blocks = append(slices.Delete(c.blocks, i, i+1), block)
			return block, nil
		}
	}
	size := c.image.Info.Bytes
	from, to := c.ahead.around(c.pieces, at, length, size)
	data, err := c.read(c.ctx, c.pieces, c.image.Tail, from, min(to, size))
	if err != nil {
		return patch.Extent{}, err
	}
	c.fetched += int64(len(data))
	if len(c.blocks) == maxCopyBlocks {
		c.blocks = slices.Delete(c.blocks, 0, 1)
	}
	c.blocks = append(c.blocks, patch.Extent{Offset: from, Data: data})
	return c.blocks[len(c.blocks)-1], nil
}

func (c *copyOfCell) Apply(p patch.Patch) {
	c.image.Tail, c.image.Info.Bytes = append(c.image.Tail, p), p.Size
	c.image.Info.Commit++
	c.image.Info.SchemaID = 0
	for i, block := range c.blocks {
		end := max(min(roundUp(block.End(), pack.SliceSize), p.Size), block.Offset)
		c.blocks[i].Data = patch.Resize(block.Data, int(end-block.Offset))
		p.ApplyWindow(c.blocks[i].Data, block.Offset)
	}
}
