package supervisor

import (
	"context"
	"path/filepath"
	"time"

	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/rollcall"
)

func (h home) rollSocket() string { return filepath.Join(string(h), "roll") }

// CallRoll implements host.Host.
func (s *Supervisor) CallRoll(_ context.Context, o host.RollOrder) (rollcall.Answers, error) {
	if err := s.admit(o.Order); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(rollcall.Patience)
	return rollcall.Take(o.Question(), o.Nodes, func(name string, q rollcall.Question) func() rollcall.Answer {
		if n, _ := s.find(name); n != nil {
			return n.roll.Ask(n.home.rollSocket(), q, deadline)
		}
		return func() rollcall.Answer { return rollcall.Answer{} }
	}), nil
}
