package history

import (
	"slices"

	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Outline is that of the cell's chapter, or zero if the part has none.
func (p Part) Outline(cell string) (Outline, error) {
	if i, ok := p.find(cell); ok {
		return p.Chapters[i].Outline()
	}
	return Outline{}, nil
}

// Outline is what an erasure needs of a chapter to place it without a catalog.
type Outline struct {
	// First is the state before its first step, and LastLife that before the first since the cell was last emptied, if there is such a step.
	First, LastLife cellops.Position
	// Empties says that a step leaves the cell empty, and Deletes that one deletes it without a purge doing so then or later in the chapter.
	Empties, Deletes bool
}

// Outline reads the chapter's steps.
func (c Chapter) Outline() (o Outline, _ error) {
	steps, err := c.Steps.Decode()
	if err != nil || len(steps) == 0 {
		return o, err
	}
	life := lastLife(steps)
	o.First, o.Empties = cellops.Position{Commit: steps[0].From, At: steps[0].At}, len(life) < len(steps)
	if len(life) > 0 {
		o.LastLife = cellops.Position{Commit: life[0].From, At: life[0].At}
	}
	last := patch.Delta{Schema: c.Before.Schema, Patch: patch.Patch{Size: c.Before.Bytes}}
	for i, s := range steps {
		// A purge empties its cell, and leaves a remnant by a commit with the same origin.
		purged := i > 0 && last.Size == 0 && s.Size > 0 && !s.Exists() && s.Tag == last.Tag && s.Stamp == last.Stamp
		o.Deletes = !purged && (o.Deletes || last.Exists() && !s.Exists())
		last = s.Delta
	}
	return o, nil
}

// lastLife returns the steps after the last that left the cell empty.
func lastLife(steps []pack.Step) []pack.Step {
	n := len(steps)
	for n > 0 && steps[n-1].Size > 0 {
		n--
	}
	return steps[n:]
}

// Erase returns the bytes of a part without the cell's chapter, or nil if that changes nothing.
// With spare, it leaves the steps that came after the cell was last emptied.
func Erase(name lease.Archive, data []byte, cell string, spare bool) ([]byte, error) {
	read := Read(func(_ lease.Archive, offset, length int64) ([]byte, error) {
		return data[min(offset, int64(len(data))):min(offset+length, int64(len(data)))], nil
	})
	part, err := OpenPart(name, read)
	if err != nil || !part.Mentions(cell) {
		return nil, err
	}
	// A part keeps its format. Its other chapters are copied as they are.
	d := draft{format: part.format}
	for _, c := range part.Chapters {
		if c.Before.Name != cell {
			err = d.copy(name, c, read)
		} else if spare {
			err = d.copyLastLife(name, c, read)
		}
		if err != nil {
			return nil, err
		}
	}
	if erased := d.encode(name.Sum, d.index()); !slices.Equal(erased, data) {
		return erased, nil
	}
	return nil, nil
}

func (d *draft) copy(part lease.Archive, c Chapter, read Read) error {
	d.begin(c)
	for _, b := range c.Blocks {
		data, err := read.block(part, b)
		if err != nil {
			return err
		}
		d.add(b.Number, data)
	}
	return nil
}

func (d *draft) copyLastLife(part lease.Archive, c Chapter, read Read) error {
	steps, err := c.Steps.Decode()
	life := lastLife(steps)
	if err != nil || len(life) == 0 {
		return err
	}
	if len(life) == len(steps) {
		return d.copy(part, c, read)
	}
	c.Before, c.Steps = cellops.Info{Name: c.Before.Name}, c.Steps.Without(len(steps)-len(life))
	d.begin(c)
	for _, b := range c.Blocks {
		strokes, err := read.strokes(part, b)
		if err != nil {
			return err
		}
		d.add(b.Number, pack.EncodeStrokes(slices.DeleteFunc(strokes, func(s pack.Stroke) bool { return s.Back >= len(life) }))...)
	}
	return nil
}
