// Package quota shares a pool of something, such as memory, between cells, so that none can starve the rest.
package quota

import (
	"container/list"
	"context"
	"sync"
)

// Claimant says whose share a claim counts against.
type Claimant struct {
	// Group is what the cell shares a second limit with, such as its fleet.
	Group string
	// Cell is never empty.
	Cell    string
	Preview bool
	// Socket keeps sockets, which stay, from using up the share of requests.
	Socket bool
}

func (c Claimant) wholeGroup() Claimant {
	c.Cell = ""
	return c
}

// usage is how much a claimant's cell and group, and all previews together, hold already.
type usage struct{ cell, group, previews int64 }

// fair decides whether a claimant may have more. Each limit is a multiple of what
// is free, so one cell alone can fill half of a pool, one group 16/17, one preview
// 1/9 and all previews 1/5, and every share shrinks as others arrive.
func fair(held usage, preview bool, free int64) bool {
	if preview {
		return held.group*8 < free && held.previews*4 < free
	}
	return held.cell < free && held.group < free*16
}

// Pool is what is shared.
type Pool struct {
	size int64
	// headroom is what a share of over small must leave free.
	headroom, small int64

	mu       sync.Mutex
	used     int64
	previews int64
	totals   map[Claimant]int64
	// lines has each claimant's *waiters, in order of arrival. No line is empty.
	lines map[Claimant]*list.List
}

type waiter struct {
	share   *Share
	wants   int64
	granted chan struct{}
}

// New returns a pool of which nothing is used.
func New(size int64) *Pool {
	return &Pool{size: size, totals: map[Claimant]int64{}, lines: map[Claimant]*list.List{}}
}

// NewWithHeadroom is New for shares that stay for the longer the larger they are. Those of over 1/128 of
// the pool must leave an eighth of it free, so that small ones fit and are fair however many large ones stay.
// That binds only a group that holds an eighth already, so that no group's small shares keep out another's large ones.
func NewWithHeadroom(size int64) *Pool {
	p := New(size)
	p.headroom, p.small = size/8, size/128
	return p
}

// fits reports whether there is room for a share of n, beside what its group holds.
func (p *Pool) fits(n, group, free int64) bool {
	if n > p.small && group >= p.headroom {
		free -= p.headroom
	}
	return n <= free
}

// Size is the size that the pool was given.
func (p *Pool) Size() int64 { return p.size }

// Used is what all shares hold.
func (p *Pool) Used() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used
}

// Crowded reports whether a claimant's group holds seven times what is free. Claims
// that are sure to stay long should stop there, which leaves the group room for the others.
func (p *Pool) Crowded(who Claimant) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.totals[who.wholeGroup()] >= 7*(p.size-p.used)
}

// Admits reports whether a new share of n would be granted now.
func (p *Pool) Admits(who Claimant, n int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	free := p.size - p.used
	return p.fits(n, p.totals[who.wholeGroup()], free) && fair(usage{p.totals[who], p.totals[who.wholeGroup()], p.previews}, who.Preview, free)
}

// Share returns a share that holds nothing yet.
func (p *Pool) Share(who Claimant) Share { return Share{pool: p, who: who} }

// Share is one request's part of a pool. It is for one goroutine at a time.
type Share struct {
	pool *Pool
	who  Claimant
	held int64
}

// Held is how much the share counts as.
func (s *Share) Held() int64 { return s.held }

// Move returns a share that holds what s did, and leaves s with nothing.
func (s *Share) Move() Share {
	moved := *s
	s.held = 0
	return moved
}

// Reassign has what the share holds count against another claimant, whether that is fair or not.
func (s *Share) Reassign(to Claimant) {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	held := s.held
	s.add(-held)
	s.who = to
	s.add(held)
}

// Grow raises the share to n, if that is fair. Whatever n is, a share counts as at
// most half the pool, so that any body within its fleet's limit can get through.
func (s *Share) Grow(n int64) bool {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	return s.grow(n)
}

func (s *Share) grow(n int64) bool {
	p := s.pool
	n = min(n, p.size/2)
	if n <= s.held {
		return true
	}
	others := usage{p.totals[s.who] - s.held, p.totals[s.who.wholeGroup()] - s.held, p.previews - s.held}
	if free := p.size - p.used + s.held; !p.fits(n, others.group, free) || !fair(others, s.who.Preview, free) {
		return false
	}
	s.add(n - s.held)
	return true
}

// Await is Grow that waits, behind its own claimant's earlier claims and no others.
// The share should be empty: holders that each wait for more could block one another.
func (s *Share) Await(ctx context.Context, n int64) error {
	p := s.pool
	p.mu.Lock()
	line := p.lines[s.who]
	if n <= s.held || line == nil && s.grow(n) {
		p.mu.Unlock()
		return nil
	}
	if line == nil {
		line = list.New()
		p.lines[s.who] = line
	}
	// The pool keeps a copy, so that shares which never wait need not be on the heap.
	w := &waiter{new(*s), n, make(chan struct{})}
	place := line.PushBack(w)
	p.mu.Unlock()

	select {
	case <-w.granted:
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-w.granted:
		s.held = w.share.held
		return nil
	default:
		line.Remove(place)
		p.serve(s.who, line)
		return context.Cause(ctx)
	}
}

// serve grants the claims at the front of a line.
func (p *Pool) serve(who Claimant, line *list.List) {
	for line.Len() > 0 {
		w := line.Front().Value.(*waiter)
		if !w.share.grow(w.wants) {
			return
		}
		line.Remove(line.Front())
		close(w.granted)
	}
	delete(p.lines, who)
}

// Wanted reports whether the share keeps somebody waiting who holds no more than its own
// claimant does. A preview has a claim only on its own shares.
func (s *Share) Wanted() bool {
	p := s.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	for who := range p.lines {
		if p.totals[who] <= p.totals[s.who] && (!who.Preview || who.Group == s.who.Group) {
			return s.held > 0
		}
	}
	return false
}

// Shrink lowers the share to at most n.
func (s *Share) Shrink(n int64) {
	if s.held <= n {
		return
	}
	p := s.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	s.add(n - s.held)
	// Lines are served in no fixed order, and the one that has just made room comes last.
	for who, line := range p.lines {
		if who != s.who {
			p.serve(who, line)
		}
	}
	if line := p.lines[s.who]; line != nil {
		p.serve(s.who, line)
	}
}

// Release empties the share, which may grow again.
func (s *Share) Release() { s.Shrink(0) }

func (s *Share) add(n int64) {
	p := s.pool
	s.held, p.used = s.held+n, p.used+n
	if s.who.Preview {
		p.previews += n
	}
	for _, key := range [...]Claimant{s.who, s.who.wholeGroup()} {
		if total := p.totals[key] + n; total != 0 {
			p.totals[key] = total
		} else {
			delete(p.totals, key)
		}
	}
}
