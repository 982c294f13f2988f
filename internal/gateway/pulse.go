package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
)

const (
	// defaultPingTime keeps a quiet socket inside the idle limit of a proxy, which is often a minute.
	defaultPingTime = 20 * time.Second
	// deadPings is how many pings in a row a client may leave unanswered.
	deadPings = 3
	// deadTime is how long a socket or a stream may seem to take nothing. Its backlog is in its cell, so waiting costs
	// no more than for a quiet one.
	deadTime = (deadPings + 1) * defaultPingTime
)

// pulse is what is known of whether a client is alive. Silence is counted in ticks, not by
// the clock, so a gateway that was itself paused does not blame its clients.
type pulse struct {
	// heard says that there was a sign of life since the last tick.
	heard atomic.Bool
	// deaf says that the gateway is not reading, because the cell is behind.
	deaf atomic.Bool
	// writeTicks is zero between writes of messages, and otherwise one more than the ticks that the write has lasted.
	writeTicks atomic.Int64
}

// watchPulse pings a silent client, and drops one that stays so. Its first tick is late by offset,
// or clients that connected together, as after a restart, would all be pinged together for good.
func (s *socket) watchPulse(offset time.Duration) (stop func()) {
	var (
		mu      sync.Mutex
		timer   *time.Timer
		stopped bool
		silent  int
	)
	tick := func() {
		mu.Lock()
		alive, deaf := s.pulse.heard.Swap(false), s.pulse.deaf.Load()
		if silent++; alive || deaf {
			silent = 0
		}
		dead := silent > deadPings
		if !stopped {
			timer.Reset(s.gateway.pingTime)
		}
		mu.Unlock()
		switch {
		case dead:
			s.note(websocket.StatusAbnormalClosure, "the client stopped answering pings")
			s.client.cut()
		case alive:
		case deaf:
			// The client may be stuck in a frame, and some libraries hang up if they cannot answer a ping. A pong needs no answer, and keeps a proxy awake too.
			s.client.out.post(opcodePong, nil)
		default:
			s.client.out.post(opcodePing, nil)
		}
		if ticks := s.pulse.writeTicks.Load(); ticks > 0 && s.pulse.writeTicks.CompareAndSwap(ticks, ticks+1) && ticks > 1 {
			s.vouch(s.gateway.life)
		}
	}
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(s.gateway.pingTime+offset, tick)
	return func() {
		mu.Lock()
		defer mu.Unlock()
		stopped = true
		timer.Stop()
	}
}

// pinged answers a ping, and tells the library not to.
func (s *socket) pinged(_ context.Context, payload []byte) bool {
	s.pulse.heard.Store(true)
	s.client.out.post(opcodePong, payload)
	return false
}

func (s *socket) ponged(context.Context, []byte) {
	s.pulse.heard.Store(true)
	s.client.out.allow()
}
