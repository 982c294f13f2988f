package courier

import (
	"context"
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/routes"
)

// poll is an attempt that waits without end, as a quiet socket's does. A gateway has tens of thousands, so
// one has neither a timer nor a goroutine to supervise it. Nothing runs for it until its route changes or its node is silent.
type poll struct {
	courier *Courier
	hash    keyspace.Hash
	sent    *routes.Hint
	began   time.Time
	// attempt ends with abandon.
	attempt context.Context
	abandon context.CancelCauseFunc

	mu       sync.Mutex
	unfollow func() bool
}

// watch supervises the poll until stop is called, which must be after its attempt's context has ended.
func (p *poll) watch() (stop func()) {
	p.follow(p.sent)
	p.courier.polls.add(p)
	return func() {
		p.courier.polls.remove(p)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.unfollow()
	}
}

// follow looks at the route again once the hint may have changed.
func (p *poll) follow(hint *routes.Hint) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.attempt.Err() == nil || p.unfollow == nil {
		p.unfollow = context.AfterFunc(hint.Current, p.reconsider)
	}
}

func (p *poll) reconsider() {
	hint := p.courier.view.Find(p.hash)
	if !p.courier.rerouted(p.sent, hint) {
		p.follow(hint)
		return
	}
	p.courier.awaitLastReply(p.attempt, p.sent)
	p.abandon(errRerouted)
}

// doubt has the route checked, since the node has been silent for so long.
func (p *poll) doubt(silence time.Duration) {
	if hint := p.courier.view.Find(p.hash); time.Since(p.began) >= superviseAfter && !p.courier.rerouted(p.sent, hint) {
		p.courier.view.Doubt(hint, p.hash, silence)
	}
}

// polls looks at each node that has any, once in superviseAfter.
type polls struct {
	silence func(addr string) time.Duration

	mu     sync.Mutex
	byAddr map[string]map[*poll]struct{}
	// looking says that a look is due.
	looking bool
}

func (s *polls) add(p *poll) {
	s.mu.Lock()
	defer s.mu.Unlock()
	addr := p.sent.Node.Addr
	if s.byAddr[addr] == nil {
		s.byAddr[addr] = map[*poll]struct{}{}
	}
	s.byAddr[addr][p] = struct{}{}
	if !s.looking {
		s.looking = true
		time.AfterFunc(superviseAfter, s.look)
	}
}

func (s *polls) remove(p *poll) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byAddr[p.sent.Node.Addr], p)
}

func (s *polls) look() {
	for p, silence := range s.ofSilentNodes() {
		p.doubt(silence)
	}
}

// ofSilentNodes also forgets the nodes that have no polls, and plans the next look unless that was all of them.
func (s *polls) ofSilentNodes() map[*poll]time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	silent := map[*poll]time.Duration{}
	for addr, waiting := range s.byAddr {
		if len(waiting) == 0 {
			delete(s.byAddr, addr)
		} else if silence := s.silence(addr); silence >= liveSilence {
			for p := range waiting {
				silent[p] = silence
			}
		}
	}
	s.looking = len(s.byAddr) > 0
	if s.looking {
		time.AfterFunc(superviseAfter, s.look)
	}
	return silent
}
