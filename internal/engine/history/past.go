package history

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/lease"
)

// parallelReads is how many blocks of volumes are read, and held in memory, at once.
const parallelReads = 32

// Past says how to make a cell as it was: apply Pieces, and then Finish.
type Past struct {
	Info cellops.Info
	// Next is the stamp of the commit that followed, if one has.
	Next   *cellops.Stamp
	Pieces []pack.Piece

	// At most one of these is set.
	undone []episode
	partly replay
	tail   []patch.Patch
}

// replay stands for the first count steps of a piece.
type replay struct {
	piece freshDelta
	steps []pack.Step
	count int
}

// PiecesOf returns the Pieces that a window needs. There are none if Finish keeps nothing of them.
func (p Past) PiecesOf(number int64) []pack.Piece {
	offset := number * pack.BlockSize
	if slices.ContainsFunc(p.tail, func(t patch.Patch) bool { return t.Keep <= offset }) ||
		slices.ContainsFunc(p.partly.steps[:p.partly.count], func(s pack.Step) bool { return s.Keep <= offset }) {
		return nil
	}
	return p.Pieces
}

// Finish makes a window of the past from that of Pieces, cut or filled to the size that it is to have.
func (p Past) Finish(window []byte, number int64, fetch pack.Fetch, read Read) error {
	patches := p.tail
	if p.partly.count > 0 {
		all, err := p.partly.piece.withWindow(number).Replay(p.partly.steps, number, fetch)
		if err != nil {
			return err
		}
		patches = all[:p.partly.count]
	}
	if len(patches) > 0 {
		patch.Merge(patches).ApplyWindow(window, number*pack.BlockSize)
	}
	return p.undo(window, number, read)
}

// undoBlock is a block of the episode at some place in undone.
type undoBlock struct {
	episode int
	part    lease.Archive
	pack.Block
}

// undo goes back one step at a time. Each puts back the bytes that it replaced, and takes away those that it appended.
func (p Past) undo(window []byte, number int64, read Read) error {
	var blocks []undoBlock
	for i, e := range p.undone {
		for _, s := range e.parts {
			for _, b := range pack.OfWindow(s.blocks, number) {
				blocks = append(blocks, undoBlock{i, s.part, b})
			}
		}
	}
	slices.Reverse(blocks)
	r := rewinder{episodes: p.undone, window: window, offset: number * pack.BlockSize}
	for batch := range slices.Chunk(blocks, parallelReads) {
		strokes := make([][]pack.Stroke, len(batch))
		var group errgroup.Group
		for i, b := range batch {
			group.Go(func() (err error) {
				strokes[i], err = read.strokes(b.part, b.Block)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for i, b := range batch {
			r.leave(b.episode + 1)
			for _, s := range slices.Backward(strokes[i]) {
				if s.Lost && r.reaches(s) {
					return damaged(b.part, "the cell was damaged when it was replaced, so its past before that is lost")
				}
				r.undo(s)
			}
		}
	}
	r.leave(0)
	return nil
}

// rewinder undoes the steps of episodes in one window, the last first.
type rewinder struct {
	episodes []episode
	// done counts the steps of the last episode that have been undone.
	done   int
	window []byte
	offset int64
}

// leave undoes all but the first n episodes, given that their strokes have been.
func (r *rewinder) leave(n int) {
	for ; len(r.episodes) > n; r.episodes, r.done = r.episodes[:len(r.episodes)-1], 0 {
		r.cut(len(r.episodes[len(r.episodes)-1].steps))
	}
}

// cut takes away what the last count steps of the last episode appended.
func (r *rewinder) cut(count int) {
	e := r.episodes[len(r.episodes)-1]
	for ; r.done < count; r.done++ {
		size := e.before.Bytes
		if i := len(e.steps) - 1 - r.done; i > 0 {
			size = e.steps[i-1].Size
		}
		patch.Patch{Keep: size}.ApplyWindow(r.window, r.offset)
	}
}

// reaches is false for a stroke from before the last episode's first step, which is not undone.
func (r *rewinder) reaches(s pack.Stroke) bool {
	return s.Back < len(r.episodes[len(r.episodes)-1].steps)
}

func (r *rewinder) undo(s pack.Stroke) {
	if r.reaches(s) {
		r.cut(s.Back + 1)
		patch.Patch{Keep: r.offset + pack.BlockSize, Extents: s.Extents}.ApplyWindow(r.window, r.offset)
	}
}
