package history

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Record is what is known of a range at one moment, oldest first.
type Record struct {
	// Volumes has the parts of each of the catalog's last volumes.
	Volumes [][]Part
	Layers  []pack.Layer
	Tail    []patch.Delta
}

// StepsIn yields the cells of a range that have commits after a point, in the order of an index, each with its steps from
// there on. It decodes one cell's at a time: a busy range has half a million steps in a week. It ends after an error.
func (r Record) StepsIn(of keyspace.Range, since cellops.Point) iter.Seq2[cellops.CellSteps, error] {
	return func(yield func(cellops.CellSteps, error) bool) {
		tails := map[string][]patch.Delta{}
		for _, d := range r.Tail {
			if of.Contains(keyspace.HashOf(d.Cell)) {
				tails[d.Cell] = append(tails[d.Cell], d)
			}
		}
		for _, cell := range r.cellsIn(of, tails) {
			story, err := Record{r.Volumes, r.Layers, tails[cell]}.read(cell)
			if err != nil {
				yield(cellops.CellSteps{}, err)
				return
			}
			if steps := story.Steps(since); len(steps) > 0 && !yield(cellops.CellSteps{Cell: cell, Steps: steps}, nil) {
				return
			}
		}
	}
}

// cellsIn lists the cells of a range that have any step, in the order of an index.
func (r Record) cellsIn(of keyspace.Range, tails map[string][]patch.Delta) []string {
	hashes := map[string]keyspace.Hash{}
	for _, part := range slices.Concat(r.Volumes...) {
		for _, c := range keyspace.Within(part.Chapters, of, func(c Chapter) keyspace.Hash { return c.Hash }) {
			hashes[c.Before.Name] = c.Hash
		}
	}
	fresh := slices.DeleteFunc(slices.Clone(r.Layers), func(l pack.Layer) bool { return !l.Pack.Fresh })
	for _, cell := range slices.AppendSeq(pack.Cells(fresh, of), maps.Keys(tails)) {
		hashes[cell] = keyspace.HashOf(cell)
	}
	return slices.SortedFunc(maps.Keys(hashes), func(a, b string) int { return cmp.Or(cmp.Compare(hashes[a], hashes[b]), strings.Compare(a, b)) })
}

// Story is what a Record has of one cell.
type Story struct {
	episodes []episode
	packed
	tail []patch.Delta
}

// episode is what one volume has of a cell.
type episode struct {
	before cellops.Info
	steps  []pack.Step
	parts  []source
}

type source struct {
	part   lease.Archive
	blocks []pack.Block
}

// Story fails if a commit is missing between the volumes and the packs.
func (r Record) Story(cell string) (Story, error) {
	s, err := r.read(cell)
	if err != nil {
		return s, err
	}
	next := s.before
	for _, e := range slices.Backward(s.episodes) {
		if last := e.steps[len(e.steps)-1]; last.Size != next.Bytes || last.Size > 0 && last.To != next.Commit {
			return s, fmt.Errorf("%w: the history of the cell with hash %d stops at commit %d, and goes on from %d", record.ErrDamaged, keyspace.HashOf(cell), last.To, next.Commit)
		}
		next = e.before
	}
	return s, nil
}

// read is Story without its check, which one cell that is being erased would fail for a whole range.
func (r Record) read(cell string) (s Story, err error) {
	if s.packed, err = tell(cell, pack.Pieces(r.Layers, cell)); err != nil {
		return s, err
	}
	for _, d := range r.Tail {
		if d.Cell == cell {
			s.tail = append(s.tail, d)
		}
	}
	for _, parts := range r.Volumes {
		e, err := episodeOf(cell, parts)
		if err != nil {
			return s, err
		}
		if len(e.steps) > 0 {
			s.episodes = append(s.episodes, e)
		}
	}
	return s, nil
}

func episodeOf(cell string, parts []Part) (e episode, err error) {
	// An erasure cuts the first steps from one part after another. Strokes count from the last, so the shortest list suits all.
	var shortest Chapter
	for _, part := range parts {
		if i, ok := part.find(cell); ok {
			c := part.Chapters[i]
			if e.parts = append(e.parts, source{part.Name, c.Blocks}); shortest.Steps.Data == nil || len(c.Steps.Data) < len(shortest.Steps.Data) {
				shortest = c
			}
		}
	}
	if e.before = shortest.Before; shortest.Steps.Data != nil {
		e.steps, err = shortest.Steps.Decode()
	}
	return e, err
}

// Steps returns the cell's steps from the first that is after a point. The zero point stands for all that the story has.
func (s Story) Steps(since cellops.Point) cellops.Steps {
	list := stepList{since: since}
	for _, e := range s.episodes {
		list.begin(e.before)
		list.add(e.steps...)
	}
	list.begin(s.before)
	for _, steps := range s.steps {
		list.add(steps...)
	}
	list.add(pack.HeadsOf(s.tail)...)
	return list.steps
}

// At returns the cell as it was at a point. It fails with cellops.ErrNoSuchPosition.
func (s Story) At(at cellops.Point) (Past, error) {
	steps := s.Steps(cellops.Point{})
	count, err := at.Find(steps)
	if err != nil {
		return Past{}, err
	}
	past := s.after(steps[:count].Commits())
	if count < len(steps) {
		past.Next = &steps[count].Stamp
	}
	return past, nil
}

// after returns the cell as it was after so many of the story's commits, which must be where a step ends.
func (s Story) after(commits uint64) Past {
	past := Past{Pieces: slices.Clip(s.merged)}
	// pass goes through as many of the steps as the commits that are left make up, and returns how many that is.
	pass := func(before cellops.Info, steps []pack.Step) (count int) {
		past.Info = before
		for ; count < len(steps) && commits > 0; count++ {
			past.Info, commits = after(before.Name, steps[count].Delta), commits-steps[count].Commits
		}
		return count
	}
	for n, e := range s.episodes {
		if i := pass(e.before, e.steps); i < len(e.steps) {
			e.before, e.steps = past.Info, e.steps[i:]
			past.undone = append([]episode{e}, s.episodes[n+1:]...)
			return past
		}
	}
	past.Info = s.before
	for n, p := range s.fresh {
		if i := pass(past.Info, s.steps[n]); i < len(s.steps[n]) {
			past.partly = replay{p, s.steps[n], i}
			return past
		}
		past.Pieces = append(past.Pieces, p...)
	}
	for _, d := range s.tail[:commits] {
		past.Info, past.tail = after(past.Info.Name, d), append(past.tail, d.Patch)
	}
	return past
}
