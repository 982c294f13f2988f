package mail

import (
	"context"

	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	KeepWeight = keepWeight
	MaxFlights = maxFlights
)

type Flight = flight

func (s *Service) BytesInFlight() int64 { return s.bytes.Load() }

// TakeFlights reads a cell's letters as its carrier does, which it keeps from starting.
func (s *Service) TakeFlights(ctx context.Context, cell string, landed []*flight) ([]*flight, error) {
	s.mu.Lock()
	if s.carriers[cell] == nil {
		s.carriers[cell] = &carrier{mail: s, cell: cell, notified: make(chan struct{}, 1)}
	}
	c := s.carriers[cell]
	s.mu.Unlock()
	dispatch := func(call *kernel.Call) ([]*flight, error) { return c.dispatch(call, landed, nil) }
	return kernel.Transact(ctx, s.kernel, sched.Due, cell, kernel.Job[[]*flight]{Run: dispatch})
}

func (s *Service) Fly(ctx context.Context, from string, f *flight, opened delivery.Window) {
	f.Receipt = s.sender.Send(ctx, f.to.Name, link.Mail, delivery.Parcel{From: from, Items: f.letters, Stamped: f.stamped}, opened)
}

// Resume ends what TakeFlights began.
func (s *Service) Resume(from string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.carriers, from)
}
