package rehearsal

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/protocol/control"
)

// The past is kept in slices of sliceTime, so that it is forgotten without a look at each sample.
const (
	sliceTime  = time.Second
	pastSlices = int(control.RehearsalPast/sliceTime) + 1
)

// past keeps samples of the last seconds' reads, so that a rehearsal need not wait for as many new ones.
type past struct {
	// sliceBytes is the room of each slice. With zero, nothing is kept.
	sliceBytes int
	// newest takes the samples. It is nil from the end of its time until the next read.
	newest atomic.Pointer[sampler]

	mu     sync.Mutex
	slices []pastSlice
	// since is when the reads began of which none is missing, but for those of slices that have expired.
	since time.Time
	// served says that the node has had a read.
	served bool
}

type pastSlice struct {
	*sampler
	began time.Time
}

func newPast(maxBytes int64) *past {
	return &past{sliceBytes: int(maxBytes) / pastSlices, since: time.Now()}
}

// present returns the sampler for a read that begins now, or nil if nothing is kept.
func (p *past) present() *sampler {
	if newest := p.newest.Load(); newest != nil || p.sliceBytes == 0 {
		return newest
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if newest := p.newest.Load(); newest != nil {
		return newest
	}
	slice := pastSlice{newPastSampler(p.sliceBytes), time.Now()}
	if !p.served { // Until now its cells' reads went to another node.
		p.served, p.since = true, slice.began
	}
	p.slices = append(p.slices, slice)
	p.newest.Store(slice.sampler)
	time.AfterFunc(sliceTime, func() { p.newest.CompareAndSwap(slice.sampler, nil) })
	time.AfterFunc(control.RehearsalPast+sliceTime, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.slices = slices.DeleteFunc(p.slices, func(s pastSlice) bool { return s.sampler == slice.sampler })
	})
	return slice.sampler
}

// moveTo gives a sampler the samples of up to the wanted time, and returns for how long none is missing.
func (p *past) moveTo(to *sampler, wanted time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sliceBytes == 0 || wanted <= 0 {
		return 0
	}
	now := time.Now()
	covered := min(wanted, control.RehearsalPast, now.Sub(p.since))
	for _, slice := range p.slices {
		age := now.Sub(slice.began) - sliceTime
		// Safeguard: a past that lacked room stands for no time.
		if age < wanted && !to.adopt(slice.sampler) {
			covered = min(covered, max(age, 0))
		}
	}
	p.slices, p.since = nil, now
	p.newest.Store(nil)
	return covered
}

// resume is for the end of a time in which reads went to another sampler.
func (p *past) resume() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.since = time.Now()
}

func (p *past) forget(purged func(cell string) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, slice := range p.slices {
		slice.forget(purged)
	}
}

// pinnedBytes bounds the memory that a slice's samples keep alive.
type pinnedBytes struct {
	most, bytes, samples int
	// tails has the bytes that are counted for each cell. Its samples share the commits that they have in common.
	tails map[string]int
	// overflowed says that a sample lacked room which a rehearsal would have had the time to try.
	overflowed bool
}

// admit counts a sample, if it has room. A quarter of that is kept for new statuses and shapes.
// Tails get only the first quarter. A sample without room for its own loses its image, and will meet its cell as that is by then.
func (p *pinnedBytes) admit(s *sample, kind novelty) bool {
	const besides = 1 << 10
	bytes := besides + len(s.Request.URI) + len(s.Request.Body)
	for name, values := range s.Request.Header {
		for _, value := range values {
			bytes += len(name) + len(value)
		}
	}
	if p.bytes+bytes > p.most || kind > newShape && p.bytes+bytes > p.most/4*3 {
		p.overflowed = p.overflowed || kind <= newShape || kind == newCell && p.samples < sampleRate
		return false
	}
	p.bytes, p.samples = p.bytes+bytes, p.samples+1
	cell, tail := s.Image.Info.Name, int(s.Image.Tail.Bytes())
	added := tail
	if counted := p.tails[cell]; counted <= tail {
		added -= counted
	}
	if added > 0 && p.bytes+added > p.most/4 {
		s.Image, s.imageless = engine.Image{Info: s.Image.Info}, true
	} else {
		p.bytes, p.tails[cell] = p.bytes+added, tail
	}
	return true
}
