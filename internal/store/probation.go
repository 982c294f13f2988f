package store

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/store/disk"
)

const (
	// witnessPatience is how long a write waits for a witness. A client would give a silent call up soon after.
	witnessPatience = 1500 * time.Millisecond
	// A halt lasts for haltTime, and is repeated every haltPeriod. So it ends by itself once the process that is behind has stopped.
	haltTime, haltPeriod = 2 * time.Second, 250 * time.Millisecond
	complainEvery        = 10 * time.Second
)

var errHalted = fail(http.StatusServiceUnavailable, "ServiceUnavailable", "another of the store's processes is empty or older than it was")

// probation keeps a store that may have lost commits from acknowledging fleets' writes.
//
// A client's own position is not enough for that. A node that was cut off has seen nothing that an older copy lacks, and that copy lacks its fence.
// Nor is any one controller's, which may have been cut off too, or have a new directory.
type probation struct {
	// witnessed ends once each witness on the roll has shown a position that the store has reached, or a person has answered for them.
	witnessed context.Context
	witness   context.CancelFunc
	// halted is when another process last said that it is behind, or nil.
	halted atomic.Pointer[time.Time]

	dir  string
	mu   sync.Mutex
	roll roll
	// heard is when each witness on the roll last called, in this life.
	heard map[string]time.Time
}

// beginProbation ends it at once if no controller has ever watched this store, or a person has just vouched. In doubt, one has watched.
func (s *server) beginProbation(r roll, vouched bool) {
	p := &s.probation
	p.witnessed, p.witness = context.WithCancel(context.Background())
	p.dir, p.roll, p.heard = s.config.Dir, r, map[string]time.Time{}
	has := func(prefix string) bool {
		page, err := s.disk.List(disk.Query{Prefix: s.config.Prefix + prefix, From: s.config.Prefix + prefix, Limit: 1})
		return err != nil || len(page.Objects) > 0
	}
	if vouched || len(s.config.Worth) == 0 || len(r.Witnesses) == 0 && !has(wire.WitnessPrefix) && !has(wire.PartsPrefix) {
		p.witness()
	}
	go func() {
		for ctx := s.injector.serving; clock.Sleep(ctx, clock.System(), complainEvery) == nil && !p.over() && s.refusal() == nil; {
			s.config.Log.Error(p.refusal().Message)
		}
	}()
}

// witnessOf returns the witness that has made a request, if one has. Anyone with the root key may read a witness's object, and knows nothing.
func witnessOf(r *request) (witness string, isOwnCall bool) {
	_, witness, _ = strings.Cut(r.key, wire.WitnessPrefix)
	isMarked := r.Header[wire.WitnessHeader] != nil || r.Header[wire.NewWitnessHeader] != nil
	// A witness of version 0.6.0 marks nothing until its first swap has passed. Nobody else swaps its count.
	isSwap := r.op == Put && r.Header.Get("If-Match") != ""
	return witness, (isMarked || isSwap) && witness != "" && r.who == root
}

// hear is given each request whose position the store has reached.
func (p *probation) hear(r *request) {
	witness, isOwnCall := witnessOf(r)
	if !isOwnCall {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now, before := time.Now(), p.heard[witness]
	_, listed := p.roll.Witnesses[witness]
	if listed {
		p.heard[witness] = now
	}
	if !p.over() {
		if len(p.absent().Witnesses) == 0 {
			p.witness()
		}
		return
	}
	next := p.roll
	if controller := r.Header.Get(wire.WitnessHeader); !listed && controller != "" && r.Header.Get(wire.PositionHeader) != "" {
		next, p.heard[witness] = next.with(witness, controller), now
	} else if listed && now.Sub(before) < steadyGap {
		next = next.without(func(other string) bool { return now.Sub(p.heard[other]) > excusedAfter })
	}
	_ = p.change(next) // The witness's next call tries again. Until then the last roll stands.
}

// absent returns the part of the roll that has not called in this life. The caller holds mu.
func (p *probation) absent() roll {
	return p.roll.without(func(witness string) bool { return !p.heard[witness].IsZero() })
}

// change saves another roll. The caller holds mu.
func (p *probation) change(next roll) error {
	if maps.Equal(next.Witnesses, p.roll.Witnesses) {
		return nil
	}
	if err := next.write(p.dir); err != nil {
		return err
	}
	p.roll = next
	return nil
}

// vouch ends the probation on a person's word, and takes those who are absent off the roll.
func (p *probation) vouch() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	err := p.change(p.roll.without(func(witness string) bool { return p.heard[witness].IsZero() }))
	if err == nil {
		p.witness()
	}
	return err
}

func (p *probation) over() bool { return p.witnessed.Err() != nil }

func (p *probation) standing() wire.Standing {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.over() {
		return wire.Standing{Accepted: p.roll.Accepted}
	}
	return wire.Standing{Accepted: p.roll.Accepted, Waiting: true, Awaited: p.absent().controllers()}
}

func (p *probation) refusal() *failure {
	who := "a controller"
	if awaited := p.standing().Awaited; len(awaited) > 0 {
		who = "each controller (still missing: " + strings.Join(awaited, ", ") + ")"
	}
	return fail(http.StatusServiceUnavailable, wire.CodeWaiting, "the store has restarted, and takes no fleet's write until "+who+
		" has confirmed that it lacks none. If one is gone or has lost its directory, and this is the store's newest data, run `sluice store accept`")
}

// admit returns why some keys may not be written now, if so. A witness's count waits as a fleet's keys do: raised in an older copy, it would have the right one refused.
func (s *server) admit(ctx context.Context, writes []string) error {
	p := &s.probation
	at := p.halted.Load()
	halted := at != nil && time.Since(*at) < haltTime
	if p.over() && !halted || !slices.ContainsFunc(writes, func(key string) bool { return s.hasWorth(key) || strings.Contains(key, wire.WitnessPrefix) }) {
		return nil
	}
	if halted {
		return errHalted
	}
	if clock.Wait(ctx, clock.System(), witnessPatience, p.witnessed.Done()) != nil || !p.over() && s.refusal() == nil {
		return p.refusal()
	}
	return s.refusal()
}

// haltOthers returns once the store's other processes have been told that this one is behind, and goes on telling them while it serves.
func (s *server) haltOthers() {
	if s.config.Halt == nil {
		return
	}
	ctx := s.injector.serving
	tell := func() {
		ctx, cancel := context.WithTimeout(ctx, haltTime/2)
		defer cancel()
		_ = s.config.Halt(ctx) // One that is down hears a repeat.
	}
	tell()
	go func() {
		for clock.Sleep(ctx, clock.System(), haltPeriod) == nil {
			tell()
		}
	}()
}
