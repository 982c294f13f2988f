package pack

import (
	"fmt"
	"io"
	"math"
	"slices"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// MaxLayers is the most reads that a block should take to fetch.
	MaxLayers = 8
	// floodLayers takes its place during a flood.
	floodLayers = 4 * MaxLayers
	// Below this much waste, a rewrite costs more in requests than it frees in bytes.
	worthRewriting = 64 << 10
	// overdueSlack is how far packs may pass twice their cells' size before writes wait for their merge. A preview's quota in the store has room for it.
	overdueSlack = 256 << 20
)

// CompactFrom decides whether the packs of l from some position on should be
// merged. liveBytes is the size of the range's cells. During a flood of writes a merge
// would slow them and soon be merged again, so it waits for as long as it can.
func CompactFrom(l lease.Lease, liveBytes int64, flood bool) (int, bool) {
	runs := runsOf(l.Packs)
	if len(runs) == 0 {
		return 0, false
	}
	total := sizeOf(l.Packs)
	newer := total - runs[0].size
	inherited := l.Packs[0].Range != l.Range
	doubled := newer >= max(runs[0].size, worthRewriting)
	shrunk := len(runs) > 1 && Shrunk(l, liveBytes)
	if flood && !shrunk && len(runs) <= floodLayers {
		return 0, false
	}
	if inherited || doubled || shrunk {
		return 0, true
	}
	if len(runs) <= MaxLayers {
		return 0, false
	}
	// A run joins the merge once the newer ones are half its size, so each byte is rewritten only a few times.
	from := 0
	for from < len(runs)-2 && runs[from].size > 2*newer {
		from++
		newer -= runs[from].size
	}
	return runs[from].first, true
}

// Shrunk reports whether most of what the packs of l have has been overwritten or deleted, by commits in them or in the log.
func Shrunk(l lease.Lease, liveBytes int64) bool {
	return sizeOf(l.Packs) >= 2*liveBytes+worthRewriting
}

// run is a fresh pack, or the packs that one merge wrote. A block takes at most one read from each run.
type run struct {
	// first is the position of its first pack.
	first int
	size  int64
}

func runsOf(packs []lease.Pack) (runs []run) {
	for i, p := range packs {
		// Safeguard: counting the packs of one merge as one.
		if i == 0 || !p.MergedWith(packs[i-1]) {
			runs = append(runs, run{first: i})
		}
		runs[len(runs)-1].size += p.Size
	}
	return runs
}

// Bloated reports whether merging the packs of l is less work than copying them to another node.
func Bloated(l lease.Lease, liveBytes int64) bool {
	return len(runsOf(l.Packs)) > floodLayers || ownSize(l) >= 3*liveBytes+1<<20
}

// Overdue reports whether l has too many packs, or too many overwritten bytes, for their merge to wait any longer.
func Overdue(l lease.Lease, liveBytes int64) bool {
	return len(runsOf(l.Packs)) > floodLayers || ownSize(l) >= 2*liveBytes+overdueSlack
}

// ownSize leaves out the packs from before a split, which have other ranges' cells too.
func ownSize(l lease.Lease) int64 {
	return sizeOf(slices.DeleteFunc(slices.Clone(l.Packs), func(p lease.Pack) bool { return p.Range != l.Range }))
}

func sizeOf(packs []lease.Pack) (size int64) {
	for _, p := range packs {
		size += p.Size
	}
	return size
}

// Divide returns the cells of r that the layers mention, in one group for each pack of their merge. A group's
// blocks take about mostBytes at most, unless it has only one cell with any. Zero is no limit. There is always a group.
func Divide(layers []Layer, r keyspace.Range, mostBytes int64) (groups [][]string) {
	cells := Cells(layers, r)
	var stored int64
	for _, l := range layers {
		stored += l.Pack.Size
	}
	if mostBytes == 0 || stored <= mostBytes {
		return [][]string{cells}
	}
	first, filled := 0, int64(0)
	for i, cell := range cells {
		bytes := mergedSize(Pieces(layers, cell))
		if bytes > 0 && filled > 0 && filled+bytes > mostBytes {
			groups, first, filled = append(groups, cells[first:i]), i, 0
		}
		filled += bytes
	}
	return append(groups, cells[first:])
}

// mergedSize is about the most that a cell's blocks take once they are merged.
func mergedSize(pieces []Piece) int64 {
	var stored int64
	for _, p := range pieces {
		for _, b := range p.Blocks {
			stored += int64(b.Length)
		}
	}
	return min(stored, pieces[len(pieces)-1].Size)
}

// Compact writes one pack with the effect of layers on a group of cells from Divide, for
// the revision that follows after. It holds one block of each layer in memory at a time.
// If those are all the range's layers, it leaves out the cells that are gone.
func Compact(to io.Writer, after lease.Record, layers []Layer, cells []string, fetch Fetch) (Layer, error) {
	w, whole := writer{to: to, since: math.MaxInt64}, len(layers) == len(after.Value.Packs)
	for _, l := range layers {
		w.since = min(w.since, l.Pack.Since)
	}
	for _, cell := range cells {
		pieces := Pieces(layers, cell)
		if whole && pieces[len(pieces)-1].Gone() {
			continue
		}
		if err := w.compactCell(pieces, fetch); err != nil {
			return Layer{}, err
		}
	}
	p, index, err := w.finish(after)
	return Layer{p, index}, err
}

func (w *writer) compactCell(pieces []Piece, fetch Fetch) error {
	heads := make([]patch.Delta, len(pieces))
	var numbers []int64
	for i, p := range pieces {
		heads[i] = p.Delta
		for _, b := range p.Blocks {
			numbers = append(numbers, b.Number)
		}
	}
	head, err := patch.Fold(heads)
	if err != nil {
		return fmt.Errorf("%w: %w", record.ErrDamaged, err)
	}
	head.Tag = patch.Tag{} // A volume has the origins now.
	w.beginCell(Entry{Delta: head, Hash: pieces[0].Hash})
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		block, err := compactBlock(pieces, number, fetch)
		if err == nil {
			err = w.addBlock(number, block)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// compactBlock returns the encoded merge of one window.
func compactBlock(pieces []Piece, number int64, fetch Fetch) (encoded, error) {
	has := func(p Piece) bool { _, ok := p.Block(number); return ok }
	pieces = pieces[slices.IndexFunc(pieces, has):]
	end := min((number+1)*BlockSize, pieces[0].Size)
	changed := slices.ContainsFunc(pieces[1:], func(p Piece) bool { return has(p) || p.Keep < end })
	if block, _ := pieces[0].Block(number); !changed && !block.Unwieldy() {
		data, err := fetch(pieces[0].Pack, block)
		return encoded{data, block.Checksum, block.Slices}, err
	}
	windows := make([]patch.Patch, len(pieces))
	for i, p := range pieces {
		var err error
		if windows[i], err = p.Window(number, fetch); err != nil {
			return encoded{}, err
		}
	}
	return encodeBlock(patch.Merge(windows).Extents), nil
}
