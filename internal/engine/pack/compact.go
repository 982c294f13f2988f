package pack

import (
	"fmt"
	"io"
	"math"
	"slices"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/patch"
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
	// A range may have one run over floodLayers for each bytesPerLateRun, up to mostLateRuns. Each makes its lease longer.
	bytesPerLateRun, mostLateRuns = 8 << 20, 1024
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

// Lean reports whether the packs of l are its own, are few, and may have nothing that has been overwritten. Merging them is then not worth a download.
func Lean(l lease.Lease, liveBytes int64) bool {
	size := sizeOf(l.Packs)
	return ownSize(l) == size && len(runsOf(l.Packs)) <= MaxLayers && size <= liveBytes+liveBytes/8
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

// Backlog says how far the merging of l's packs has fallen behind, by their number or by their overwritten bytes. From one
// on, writes must wait for it. A large range may fall further behind, since its merge takes longer, unless it has a quota.
func Backlog(l lease.Lease, liveBytes int64, quota bool) float64 {
	size, slack, lateRuns := ownSize(l), int64(overdueSlack), int64(1)
	if !quota {
		slack, lateRuns = slack+liveBytes, min(1+size/bytesPerLateRun, mostLateRuns)
	}
	runs := float64(len(runsOf(l.Packs))-floodLayers) / float64(lateRuns)
	return max(runs, float64(size-2*liveBytes)/float64(slack), 0)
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

// Compact writes one pack with the effect of layers on a group from Divide, for
// the revision that follows after. It holds one block of each layer in memory at a time.
// If those are all the range's layers, it leaves out the cells that are gone.
func Compact(to io.Writer, after lease.Record, layers []Layer, group Group, fetch Fetch) (Layer, error) {
	w, whole := writer{to: to, since: math.MaxInt64}, len(layers) == len(after.Value.Packs)
	for _, l := range layers {
		w.since = min(w.since, l.Pack.Since)
	}
	for place, cell := range group.Cells {
		pieces := Pieces(layers, cell)
		if whole && pieces[len(pieces)-1].Gone() {
			continue
		}
		first, end := group.windowsOf(place)
		if err := w.compactCell(pieces, first, end, fetch); err != nil {
			return Layer{}, err
		}
	}
	p, index, err := w.finish(after)
	return Layer{p, index}, err
}

// compactCell writes the cell's windows in [first, end).
func (w *writer) compactCell(pieces []Piece, first, end int64, fetch Fetch) error {
	if pieces[0].IsSequel() {
		return fmt.Errorf("a merge cannot begin with %s, which goes on from the pack before", pieces[0].Pack.Key())
	}
	heads := make([]patch.Delta, 0, len(pieces))
	for _, p := range pieces {
		if !p.IsSequel() {
			heads = append(heads, p.Delta)
		}
	}
	head, err := patch.Fold(heads)
	if err != nil {
		return fmt.Errorf("%w: %w", record.ErrDamaged, err)
	}
	head.Tag = patch.Tag{} // A volume has the origins now.
	w.beginCell(Entry{Delta: head, Hash: pieces[0].Hash}.from(first))
	for _, window := range mergedWindows(pieces) {
		if window.number < first || window.number >= end {
			continue
		}
		block, err := compactBlock(pieces, window.number, fetch)
		if err == nil {
			err = w.addBlock(window.number, block)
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
	pieces = Surviving(pieces, number*BlockSize)
	first := slices.IndexFunc(pieces, has)
	if first < 0 {
		return encoded{}, nil
	}
	pieces = pieces[first:]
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
