package traffic

import (
	"math/rand/v2"
	"sync"
	"time"

	"sluice.dev/sluice/internal/bench/check"
)

const (
	// One request in residentEvery goes to a working set's resident, and one read in recallEvery recalls an old row.
	residentEvery, recallEvery = 100, 200
	// coolsAfter is how long a cell stays warm without a request.
	coolsAfter = time.Minute
)

// WorkingSet confines a load to a run of neighbouring cells, which drifts through the fleet. The busiest cells are in
// its middle, so a cell's traffic rises, peaks and fades.
type WorkingSet struct {
	// Cells is its size. With none, the load is spread over the whole fleet.
	Cells int `json:"cells"`
	// Turnover is the time in which all its cells are replaced. If that is zero, it stands still and no old row is recalled.
	Turnover time.Duration `json:"turnover"`
	// Age is how long it has drifted when the load begins.
	Age time.Duration `json:"age"`
	// Resident is a cell that is always in it.
	Resident uint32 `json:"resident"`
}

// draw picks the cell of a request that is due at some time since the load began, in a fleet of so many cells.
func (w WorkingSet) draw(random *rand.Rand, at time.Duration, cells int) uint32 {
	if random.IntN(residentEvery) == 0 {
		return w.Resident % uint32(cells)
	}
	middle := w.Cells / 2
	if w.Turnover > 0 {
		middle += int(float64(w.Age+at) / float64(w.Turnover) * float64(w.Cells))
	}
	rank := zipf(random, w.Cells)
	offset := (rank + 1) / 2
	if rank%2 == 1 {
		offset = -offset
	}
	return uint32((middle + offset) % cells)
}

func (w WorkingSet) recalls(random *rand.Rand) bool {
	return w.Turnover > 0 && random.IntN(recallEvery) == 0
}

// warmth tells cold cells from warm ones by a load's own requests, and so alike for any version of Sluice.
// A cell is warm from when a write to it is answered, until it has had no answer for coolsAfter.
type warmth struct {
	mu    sync.Mutex
	until map[uint32]check.Time
}

func (w *warmth) isCold(cell uint32, at check.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.until[cell] < at
}

func (w *warmth) note(op check.Op) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if op.Outcome == check.OK && (op.Kind == check.Write || w.until[op.Cell] >= op.End) {
		w.until[op.Cell] = op.End.Add(coolsAfter)
	}
}
