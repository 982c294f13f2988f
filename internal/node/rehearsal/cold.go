package rehearsal

import (
	"math/rand/v2"
	"sync"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/launch"
)

// App.Check looks at every cell that is whole on its holder's disk. It samples the others, since
// each release would otherwise download the fleet: leastCold of them, and more while they fit in a coldParts'th of the disk.
const leastCold, coldParts = 8, 400

// coldSample counts the cold cells that one holder has had checked in one round.
type coldSample struct {
	mu    sync.Mutex
	cells map[string]bool
	bytes int64
}

// takes reports whether a cold cell is in the sample. One that is stays there, however often its trial comes to nothing.
func (s *coldSample) takes(cell cellops.Info, limits launch.Limits) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.cells[cell.Name] && (len(s.cells) < leastCold || s.bytes+cell.Bytes <= limits.DiskBytes/coldParts) {
		if s.cells == nil {
			s.cells = map[string]bool{}
		}
		s.cells[cell.Name], s.bytes = true, s.bytes+cell.Bytes
	}
	return s.cells[cell.Name]
}

// coldLast puts the cold cells after the others, in a random order. So each schema is first tried where that reads nothing, and each round samples other cells.
func coldLast(samples []*sample) []*sample {
	var warm, cold []*sample
	for _, s := range samples {
		if s.Image.Cold {
			cold = append(cold, s)
		} else {
			warm = append(warm, s)
		}
	}
	rand.Shuffle(len(cold), func(i, j int) { cold[i], cold[j] = cold[j], cold[i] })
	return append(warm, cold...)
}
