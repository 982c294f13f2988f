package bulk

import (
	"sync"
	"time"
)

const (
	// coldCredit is how much unused budget a node may spend at once. It lets the time of a read count toward its bytes.
	coldCredit = 250 * time.Millisecond
	// longestColdRest keeps one large cell from holding up the rest for minutes.
	longestColdRest = 30 * time.Second
)

// coldPace keeps all of a node's queries to a budget for the bytes of cold cells. They rest between cells, so a rest takes none of a statement's time.
type coldPace struct {
	mu sync.Mutex
	// paid is when the budget will have allowed for all that has been read.
	paid time.Time
}

// restAt returns how long to wait before the next cold cell.
func (p *coldPace) restAt(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(p.paid.Sub(now), 0)
}

// charge counts bytes that have been read.
func (p *coldPace) charge(bytes, bytesPerSecond int64, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	seconds := min(float64(bytes)/float64(bytesPerSecond), longestColdRest.Seconds())
	p.paid = now.Add(max(p.paid.Sub(now), -coldCredit) + time.Duration(seconds*float64(time.Second)))
}
