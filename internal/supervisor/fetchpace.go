package supervisor

import (
	"time"

	"sluice.dev/sluice/internal/base/hostcpu"
)

const (
	// Unless its host is idle, a fetch rests for a second for each gentleFetchBytes that arrive.
	gentleFetchBytes = 16 << 20
	// Its rests add up to mostFetchRest at most, since a rollout or a repair is waiting.
	mostFetchRest = time.Second
)

// fetchPace spreads out the work of unpacking a program. All hosts do that at the same moment, and
// at full speed it takes the cores that requests need. journal/busy-machine.md has the figures.
type fetchPace struct{ rested time.Duration }

// restAfter returns for how long to rest once so many more bytes have arrived.
func (p *fetchPace) restAfter(bytes int, load hostcpu.Load) time.Duration {
	if load == hostcpu.Idle {
		return 0
	}
	rest := min(time.Duration(bytes)*time.Second/gentleFetchBytes, mostFetchRest-p.rested)
	p.rested += rest
	return rest
}
