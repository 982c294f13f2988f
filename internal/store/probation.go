package store

import (
	"context"
	"net/http"
	"slices"
	"strings"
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
)

var (
	errUnwitnessed = fail(http.StatusServiceUnavailable, "ServiceUnavailable", "the store has restarted, and takes no fleet's write until a controller has confirmed that it lacks none: start a controller")
	errHalted      = fail(http.StatusServiceUnavailable, "ServiceUnavailable", "another of the store's processes is empty or older than it was")
)

// probation keeps a store that may have lost commits from acknowledging fleets' writes.
//
// A client's own position is not enough for that. A node that was cut off has seen nothing that an older copy lacks, and that copy lacks its fence.
type probation struct {
	// witnessed ends once a controller has shown a position that the store has reached.
	witnessed context.Context
	witness   context.CancelFunc
	// halted is when another process last said that it is behind, or nil.
	halted atomic.Pointer[time.Time]
}

// beginProbation ends it at once if no controller has ever watched this store. In doubt, one has.
func (s *server) beginProbation() {
	s.probation.witnessed, s.probation.witness = context.WithCancel(context.Background())
	has := func(prefix string) bool {
		page, err := s.disk.List(disk.Query{Prefix: s.config.Prefix + prefix, From: s.config.Prefix + prefix, Limit: 1})
		return err != nil || len(page.Objects) > 0
	}
	if len(s.config.Worth) == 0 || !has(wire.WitnessPrefix) && !has(wire.PartsPrefix) {
		s.probation.witness()
	}
}

// hear is given each request whose position the store has reached.
func (p *probation) hear(r *request) {
	if !p.over() && r.who == root && strings.Contains(r.key, wire.WitnessPrefix) && !strings.HasSuffix(r.key, "/") {
		p.witness()
	}
}

func (p *probation) over() bool { return p.witnessed.Err() != nil }

// admit returns why some keys may not be written now, if so. Other keys than fleets' always may, since a controller writes those as it starts.
func (s *server) admit(ctx context.Context, writes []string) error {
	p := &s.probation
	at := p.halted.Load()
	halted := at != nil && time.Since(*at) < haltTime
	if p.over() && !halted || !slices.ContainsFunc(writes, s.hasWorth) {
		return nil
	}
	if halted {
		return errHalted
	}
	if clock.Wait(ctx, clock.System(), witnessPatience, p.witnessed.Done()) != nil || !p.over() && s.refusal() == nil {
		return errUnwitnessed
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
