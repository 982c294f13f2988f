package nodelog

import (
	"context"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/lane"
)

// salvageKept is how long a sealed lane stays in memory. Nodes that are lost together are fenced within seconds of each other.
const salvageKept = 30 * time.Second

// Salvager seals lanes whose relays do not answer, and reads each once for all the nodes that are asked for.
type Salvager struct {
	ctx   context.Context
	store record.Store

	mu    sync.Mutex
	lanes map[string]*salvage
	// ahead has the lanes that are read without being sealed.
	ahead map[string]*salvage
}

type salvage struct {
	read  chan struct{}
	cargo *cargo
	err   error
}

// NewSalvager returns one whose work goes on, whoever gives up, until ctx ends.
func NewSalvager(ctx context.Context, s record.Store) *Salvager {
	return &Salvager{ctx: ctx, store: s, lanes: map[string]*salvage{}, ahead: map[string]*salvage{}}
}

// Close is lane.Relay's, for a lane that this process does not write.
func (s *Salvager) Close(ctx context.Context, o lane.CloseOrder) (lane.Closed, error) {
	s.mu.Lock()
	work := s.lanes[o.Lane]
	if work == nil {
		work = &salvage{read: make(chan struct{})}
		s.lanes[o.Lane] = work
		go s.salvage(o.Lane, work)
	}
	s.mu.Unlock()
	select {
	case <-work.read:
	case <-ctx.Done():
		return lane.Closed{}, context.Cause(ctx)
	}
	if work.err != nil {
		return lane.Closed{}, work.err
	}
	return work.cargo.of(o.Node), nil
}

func (s *Salvager) salvage(id string, work *salvage) {
	view, err := sealLane(s.ctx, s.store, id)
	if err == nil {
		work.cargo, err = view.unload(s.ctx, s.store, s.takeAhead(id))
	}
	forget := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.lanes, id)
	}
	if work.err = err; err != nil {
		forget()
	} else {
		s.store.Clock.AfterFunc(salvageKept, forget)
	}
	close(work.read)
}
