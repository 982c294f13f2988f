package pack

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sort"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/patch"
)

// Step is a run of a cell's commits of one second and one release, whose tags join, and which
// all leave the cell existing or all do not. A commit that empties the cell ends a step.
type Step struct {
	patch.Delta
	Commits uint64
}

// Trail keeps apart the steps that an entry of a fresh pack has merged, if there are several.
type Trail struct {
	Steps EncodedSteps
	// Blocks are from EncodeStrokes, by ascending Number. Several may have the same.
	Blocks []Block
}

// Stroke is what one step wrote in one window.
type Stroke struct {
	// Lost, in history, says that what the step replaced was damaged. Only a window's first stroke can have it.
	Lost bool
	// Back counts the steps that follow it.
	Back    int
	Extents []patch.Extent
	// kept has only the places of more extents, whose bytes are those that the entry ends with.
	kept []patch.Extent
}

const (
	// worthKeeping is the shortest run that a stroke refers to and does not repeat.
	worthKeeping = 16
	// Shorter blocks of strokes are not worth the time that a recovery would spend on compressing them.
	compressStrokesFrom = 8 << 10
)

// StepsOf merges a cell's commits into steps, and fails if one is missing between them.
func StepsOf(commits []patch.Delta) ([]Step, error) {
	steps := make([]Step, 0, len(commits))
	for len(commits) > 0 {
		n, tag := firstStep(commits)
		folded, err := patch.Fold(commits[:n])
		if err != nil {
			return nil, err
		}
		folded.Tag = tag
		steps, commits = append(steps, Step{folded, uint64(n)}), commits[n:]
	}
	return steps, nil
}

// HeadsOf returns the steps that StepsOf would, without their extents.
func HeadsOf(commits []patch.Delta) (steps []Step) {
	for len(commits) > 0 {
		n, tag := firstStep(commits)
		head := commits[n-1]
		head.From, head.Tag, head.Patch = commits[0].From, tag, patch.Patch{Size: head.Size}
		steps, commits = append(steps, Step{head, uint64(n)}), commits[n:]
	}
	return steps
}

// firstStep returns how many of the commits make the first step, and its tag. Wherever a checkpoint cuts a
// cell's commits, every boundary that this finds among all of them is still found. So a position stays right.
func firstStep(commits []patch.Delta) (count int, tag patch.Tag) {
	first := commits[0]
	for count, tag = 1, first.Tag; count < len(commits); count++ {
		next := commits[count]
		joined, joins := tag.Join(next.Tag)
		// Safeguard: a step for each release.
		if !joins || next.Stamp != first.Stamp || commits[count-1].Size == 0 || next.Exists() != first.Exists() {
			break
		}
		tag = joined
	}
	return count, tag
}

// EncodedSteps are one or more steps without their extents and their cell's name. They are decoded only when they are needed.
type EncodedSteps struct {
	// Format is that of the object that they are in.
	Format int
	Data   []byte
}

// EncodeSteps encodes steps in the present format.
func EncodeSteps(steps []Step) EncodedSteps {
	var b []byte
	for _, s := range steps {
		s.Cell, s.SchemaID = "", 0 // Only a cell's present schema is asked for.
		b = codec.AppendInt(s.AppendHead(b), s.Commits)
	}
	return EncodedSteps{Format, b}
}

func (e EncodedSteps) readStep(r *codec.Reader) Step {
	return Step{patch.ReadHead(r, e.Format), r.Uint()}
}

// Without returns the steps after the first so many, in the format that they have. Decode must have succeeded.
func (e EncodedSteps) Without(first int) EncodedSteps {
	r := codec.NewReader(e.Data)
	for range first {
		e.readStep(r)
	}
	return EncodedSteps{e.Format, e.Data[len(e.Data)-r.Left():]}
}

// Decode parses the steps.
func (e EncodedSteps) Decode() (steps []Step, _ error) {
	r := codec.NewReader(e.Data)
	for r.Require(r.More()); r.More(); {
		steps = append(steps, e.readStep(r))
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: a cell's steps: %w", record.ErrDamaged, err)
	}
	return steps, nil
}

// EncodeStrokes returns as many blocks as the strokes of one window take.
func EncodeStrokes(strokes []Stroke) (blocks [][]byte) {
	raw := append(make([]byte, 0, min(128*len(strokes), BlockSize)), plain)
	if len(strokes) > 0 && strokes[0].Lost {
		blocks, strokes = append(blocks, codec.AppendInt([]byte{lost}, strokes[0].Back)), strokes[1:]
	}
	for _, s := range strokes {
		end := len(raw)
		raw = patch.AppendSparse(patch.AppendSparse(codec.AppendInt(raw, s.Back), s.Extents), s.kept)
		if len(raw) > BlockSize && end > 1 {
			blocks, raw = append(blocks, shrink(raw[:end], compressStrokesFrom)), append([]byte{plain}, raw[end:]...)
		}
	}
	if len(raw) > 1 {
		blocks = append(blocks, shrink(raw, compressStrokesFrom))
	}
	return blocks
}

// Strokes parses the verified bytes of a block from EncodeStrokes.
func (b Block) Strokes(data []byte) (strokes []Stroke, _ error) {
	if data[0] == lost {
		r := codec.NewReader(data[1:])
		strokes = []Stroke{{Back: int(r.Int()), Lost: true}}
		return strokes, b.finish(r)
	}
	r := expand(data)
	for r.More() {
		strokes = append(strokes, Stroke{Back: int(r.Int()), Extents: b.readExtents(r), kept: b.readExtents(r)})
	}
	return strokes, b.finish(r)
}

// strokesOf returns the strokes of each window, for steps whose merge has the given extents.
func strokesOf(steps []Step, final []patch.Extent) map[int64][]Stroke {
	strokes := map[int64][]Stroke{}
	for i, step := range steps {
		for number, extents := range patch.Windows(step.Extents, BlockSize) {
			s := Stroke{Back: len(steps) - 1 - i, Extents: make([]patch.Extent, 0, len(extents))}
			for _, e := range extents {
				s.add(e, final)
			}
			strokes[number] = append(strokes[number], s)
		}
	}
	return strokes
}

// add repeats only the bytes of e that a later step has changed, so a trail's size follows the bytes overwritten.
func (s *Stroke) add(e patch.Extent, final []patch.Extent) {
	at := e.Offset
	repeat := func(to int64) {
		if at < to {
			s.Extents = append(s.Extents, patch.Extent{Offset: at, Data: e.Data[at-e.Offset : to-e.Offset]})
		}
	}
	if len(e.Data) >= worthKeeping {
		for _, f := range final[sort.Search(len(final), func(i int) bool { return final[i].End() > e.Offset }):] {
			from, to := max(f.Offset, e.Offset), min(f.End(), e.End())
			if from >= to {
				break
			}
			if to-from >= worthKeeping && bytes.Equal(f.Data[from-f.Offset:to-f.Offset], e.Data[from-e.Offset:to-e.Offset]) {
				repeat(from)
				s.kept, at = patch.Clear(s.kept, from, to-from), to
			}
		}
	}
	repeat(e.End())
}

// addSteps writes the blocks of the last cell that was begun, each window's strokes after its extents.
func (w *writer) addSteps(steps []Step, final []patch.Extent) error {
	e := &w.index[len(w.index)-1]
	windows, strokes := maps.Collect(patch.Windows(final, BlockSize)), map[int64][]Stroke(nil)
	if len(steps) > 1 {
		e.Trail, strokes = &Trail{Steps: EncodeSteps(steps)}, strokesOf(steps, final)
	}
	numbers := slices.AppendSeq(slices.Collect(maps.Keys(windows)), maps.Keys(strokes))
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		if extents, ok := windows[number]; ok {
			if err := w.addBlock(number, encodeBlock(extents)); err != nil {
				return err
			}
		}
		for _, data := range EncodeStrokes(strokes[number]) {
			if err := w.write(&e.Trail.Blocks, number, unsliced(data)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Steps returns the steps of a fresh pack's piece, without their extents.
func (p Piece) Steps() ([]Step, error) {
	if p.Trail == nil {
		return []Step{{p.Delta, p.Commits}}, nil
	}
	return p.Trail.Steps.Decode()
}

// Replay returns the patch of each of the piece's steps, with only the extents of one window.
func (p Piece) Replay(steps []Step, number int64, fetch Fetch) ([]patch.Patch, error) {
	final, err := p.Window(number, fetch)
	if err != nil || p.Trail == nil {
		return []patch.Patch{final}, err
	}
	patches := make([]patch.Patch, len(steps))
	for i, s := range steps {
		patches[i] = s.Patch
	}
	for _, b := range OfWindow(p.Trail.Blocks, number) {
		data, err := fetch(p.Pack, b)
		var strokes []Stroke
		if err == nil {
			strokes, err = b.Strokes(data)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", p.Pack.Key(), err)
		}
		for _, s := range strokes {
			if s.Back >= len(steps) {
				return nil, fmt.Errorf("%w: %s has a stroke of no step", record.ErrDamaged, p.Pack.Key())
			}
			patches[len(steps)-1-s.Back].Extents = s.resolve(final.Extents)
		}
	}
	return patches, nil
}

func (s Stroke) resolve(final []patch.Extent) []patch.Extent {
	var kept []patch.Extent
	for _, place := range s.kept {
		kept = append(kept, patch.Clip(final, place.Offset, place.End())...)
	}
	return patch.Overlay(kept, s.Extents)
}
