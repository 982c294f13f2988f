package history

import (
	"errors"
	"slices"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/workers"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Archiver turns the fresh packs of a lease into a volume, for the revision that follows it.
type Archiver struct {
	After lease.Record
	// Layers are all the lease's packs.
	Layers []pack.Layer
	Fetch  pack.Fetch
	// Save is called for each part. A part ends with the first window that takes it past PartBytes.
	Save      func(lease.Archive, []byte) error
	PartBytes int
	// Loses says whether a cell's past up to some second is given up, if it is damaged. Otherwise the damage is an error.
	Loses func(cell string, until int64) bool

	volume Volume
	draft  draft
}

// Extend returns the lease's catalog with the new volume. If all of that ends before the second horizon, it saves
// no part, since Revise will drop the volume. It holds one part, and one window of each layer, in memory at a time.
func (a *Archiver) Extend(c Catalog, horizon int64) (Catalog, error) {
	err := eachFresh(a.Layers, a.After.Value.Range, func(_ string, s pack.Step) { a.volume.Newest = a.volume.Newest.Max(s.Stamp) })
	if err == nil && max(a.volume.Newest.At, a.After.Value.History.Newest.At) >= horizon {
		err = a.write()
	}
	return append(slices.Clip(c), a.volume), err
}

func (a *Archiver) write() error {
	for _, cell := range pack.Cells(a.Layers[a.After.Value.FirstFresh():], a.After.Value.Range) {
		workers.Yield()
		s, err := tell(cell, pack.Pieces(a.Layers, cell))
		if err == nil {
			err = a.writeChapter(s)
		}
		if err != nil {
			return err
		}
	}
	return a.finishPart()
}

// eachFresh visits the steps that fresh layers have of the cells in r, in order for each cell.
func eachFresh(layers []pack.Layer, r keyspace.Range, visit func(cell string, s pack.Step)) error {
	for _, l := range layers {
		if !l.Pack.Fresh {
			continue
		}
		for _, e := range l.Index.Within(r) {
			if e.IsSequel() {
				continue
			}
			steps, err := pack.Piece{Entry: e}.Steps()
			if err != nil {
				return err
			}
			for _, s := range steps {
				visit(e.Cell, s)
			}
		}
	}
	return nil
}

func (a *Archiver) writeChapter(s packed) error {
	steps := slices.Concat(s.steps...)
	c := Chapter{Before: s.before, Steps: pack.EncodeSteps(steps)}
	open := func() (err error) {
		if a.draft.size >= a.PartBytes {
			err = a.finishPart()
		}
		if n := len(a.draft.chapters); n == 0 || a.draft.chapters[n-1].Before.Name != c.Before.Name {
			a.draft.begin(c)
		}
		return err
	}
	if err := open(); err != nil {
		return err
	}
	for _, number := range s.overwritten() {
		strokes, err := s.undo(number, a.Fetch)
		if errors.Is(err, record.ErrDamaged) {
			strokes, err = a.undoDamaged(s, number, err)
		}
		if err == nil && len(strokes) > 0 {
			err = open()
			a.draft.add(number, pack.EncodeStrokes(strokes)...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Archiver) finishPart() error {
	d := a.draft
	if a.draft = (draft{}); len(d.chapters) == 0 {
		return nil
	}
	d.format = pack.Format
	index := d.index()
	name := nameFor(a.After, index)
	data := d.encode(name.Sum, index)
	a.volume.Parts, a.volume.Bytes = append(a.volume.Parts, name), a.volume.Bytes+int64(len(data))
	return a.Save(name, data)
}

// packed is what a lease's packs have of one cell.
type packed struct {
	merged []pack.Piece
	// before is the cell after merged.
	before cellops.Info
	fresh  []freshDelta
	steps  [][]pack.Step // of each of fresh
}

// freshDelta is a fresh pack's piece, and its sequels.
type freshDelta []pack.Piece

// withWindow returns one piece that does to a window what the whole delta does.
func (d freshDelta) withWindow(number int64) pack.Piece {
	p := d[0]
	for _, sequel := range d[1:] {
		if sequel.FirstWindow <= number {
			p = sequel
		}
	}
	// Safeguard: history of what a commit in several packs cuts off.
	p.Keep = d[0].Keep
	return p
}

func tell(cell string, pieces []pack.Piece) (packed, error) {
	s := packed{before: cellops.Info{Name: cell}}
	for _, p := range pieces {
		if !p.Pack.Fresh {
			s.merged, s.before = append(s.merged, p), after(cell, p.Delta)
			continue
		}
		// Safeguard: one step for a commit in several packs.
		if last := len(s.fresh) - 1; p.IsSequel() && last >= 0 {
			s.fresh[last] = append(s.fresh[last], p)
			continue
		}
		steps, err := p.Steps()
		if err != nil {
			return s, err
		}
		s.fresh, s.steps = append(s.fresh, freshDelta{p}), append(s.steps, steps)
	}
	return s, nil
}

func after(cell string, d patch.Delta) cellops.Info {
	return cellops.Info{Name: cell, Bytes: d.Size, Commit: d.To, Wake: d.Wake, Schema: d.Schema}
}

// overwritten lists the windows in which a step may have replaced or cut off bytes. Appended bytes replace none.
func (s packed) overwritten() (numbers []int64) {
	size := s.before.Bytes
	for i, pieces := range s.fresh {
		var largest int64
		for _, step := range s.steps[i] {
			for number := step.Keep / pack.BlockSize; step.Keep < size && number < pack.Blocks(size); number++ {
				numbers = append(numbers, number)
			}
			largest, size = max(largest, size), step.Size
		}
		for _, p := range pieces {
			blocks := p.Blocks
			if p.Trail != nil {
				blocks = p.Trail.Blocks
			}
			for _, b := range blocks {
				if b.Number < pack.Blocks(largest) {
					numbers = append(numbers, b.Number)
				}
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// undo replays one window, and returns the bytes that each step replaced in it.
func (s packed) undo(number int64, fetch pack.Fetch) (strokes []pack.Stroke, _ error) {
	var steps []patch.Patch
	for i, p := range s.fresh {
		patches, err := p.withWindow(number).Replay(s.steps[i], number, fetch)
		if err != nil {
			return nil, err
		}
		steps = append(steps, patches...)
	}
	f, touched := frame{offset: number * pack.BlockSize}, touchedSlices(s.before.Bytes, steps)
	for _, p := range s.merged {
		window, err := p.Read(number, touched, fetch)
		if err != nil {
			return nil, err
		}
		f.apply(window)
	}
	for i, step := range steps {
		if replaced := f.replacedBy(step); len(replaced) > 0 {
			strokes = append(strokes, pack.Stroke{Back: len(steps) - 1 - i, Extents: replaced})
		}
		f.apply(step)
	}
	return strokes, nil
}

// undoDamaged is undo for a damaged window, whose past it marks as lost if Loses agrees. If a step has
// kept nothing of the window, and the rest is sound, that is only the past before that step.
func (a *Archiver) undoDamaged(s packed, number int64, damage error) ([]pack.Stroke, error) {
	for i, steps := range slices.Backward(s.steps) {
		cut := slices.IndexFunc(steps, func(step pack.Step) bool { return step.Keep <= number*pack.BlockSize })
		if cut < 0 {
			continue
		}
		if !a.Loses(s.before.Name, steps[cut].At) {
			return nil, damage
		}
		since := packed{fresh: s.fresh[i:], steps: s.steps[i:]}
		lost := pack.Stroke{Back: len(slices.Concat(since.steps...)) - 1 - cut, Lost: true}
		strokes, err := since.undo(number, a.Fetch)
		if errors.Is(err, record.ErrDamaged) {
			break
		}
		strokes = slices.DeleteFunc(strokes, func(stroke pack.Stroke) bool { return stroke.Back >= lost.Back })
		return slices.Insert(strokes, 0, lost), err
	}
	if steps := slices.Concat(s.steps...); a.Loses(s.before.Name, steps[len(steps)-1].At) {
		return []pack.Stroke{{Lost: true}}, nil
	}
	return nil, damage
}

// touchedSlices returns the slices of a window in which its steps may replace bytes, in a cell that had the given size.
// Those were read before they were written, so they are likely to be on the disk even if the rest of the window is cold.
func touchedSlices(size int64, steps []patch.Patch) (touched pack.SliceSet) {
	for _, step := range steps {
		// Safeguard: history of all the slices that a step cuts off.
		if step.Keep < size {
			return pack.AllSlices
		}
		for _, e := range step.Extents {
			touched |= pack.SlicesOf(e.Offset, e.End())
		}
		size = step.Size
	}
	return touched
}

// frame is as much of one window as its file has.
type frame struct {
	offset int64
	data   []byte
}

func (f *frame) within(size int64) int { return int(min(max(size-f.offset, 0), pack.BlockSize)) }

func (f *frame) apply(p patch.Patch) {
	f.data = patch.Resize(f.data[:min(len(f.data), f.within(p.Keep))], f.within(p.Size))
	for _, e := range p.Extents {
		copy(f.data[e.Offset-f.offset:], e.Data)
	}
}

// replacedBy returns the bytes that p would change. One that it cuts off counts as changed to zero.
func (f *frame) replacedBy(p patch.Patch) (replaced []patch.Extent) {
	if f.within(p.Keep) < len(f.data) {
		next := slices.Clone(f.data)
		p.ApplyWindow(next, f.offset)
		return patch.Diff(nil, f.offset, next, f.data)
	}
	for _, e := range patch.Clip(p.Extents, f.offset, f.offset+int64(len(f.data))) {
		replaced = patch.Diff(replaced, e.Offset, e.Data, f.data[e.Offset-f.offset:][:len(e.Data)])
	}
	return replaced
}
