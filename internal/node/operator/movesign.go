package operator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// errUnsettled undoes a step whose cell's sign has to be settled first.
var errUnsettled = errors.New("the cell's sign is not settled")

// step runs change in the cell's turn, and announces its effect in the cell's sign before that is committed. The caller then settles the sign by look.
func (m *Mover) step(ctx context.Context, cell string, change func(*kernel.Call, cellmove.State) (cellmove.Effect, error)) error {
	for {
		sign, err := cellmove.ReadSign(ctx, m.kernel.Engine.FleetStore(), cell)
		if err != nil {
			return command.ForOperator(nil, err, false)
		}
		_, refusal, err := command.Operate(ctx, m.kernel, sched.Request, cell, false, func(c *kernel.Call) (none struct{}, _ error) {
			state, err := m.stateOf(c, sign.Value)
			if err != nil {
				return none, err
			} else if !sign.Value.Describes(state.Fence) {
				return none, errUnsettled
			}
			effect, err := change(c, state)
			if err != nil || !effect.Changes {
				return none, err
			}
			return none, m.announce(c, sign, effect)
		})
		if !errors.Is(refusal, errUnsettled) {
			return command.ForOperator(refusal, err, false)
		}
		if _, err := m.look(ctx, cell, false); err != nil {
			return err
		}
	}
}

func (m *Mover) announce(c *kernel.Call, sign cellmove.StoredSign, effect cellmove.Effect) error {
	last := damage.Age{Second: max(c.Calendar.Now().Unix(), c.View.Stamped()), Commit: c.View.Info().Commit}
	c.View.StampNoEarlier(last.Second)
	var overtaken error
	err := c.View.AwaitStore(func(ctx context.Context) error {
		// Safeguard: a step is in the sign before its commit.
		err := cellmove.SwapSign(ctx, m.kernel.Engine.FleetStore(), c.Cell, sign, sign.Value.Announcing(effect, last))
		if errors.Is(err, record.ErrConflict) {
			overtaken, err = errUnsettled, nil
		}
		return err
	})
	return cmp.Or(err, overtaken)
}

// look returns a cell's state, once that is saved and its sign has it. A cell that has never been in a move gets no sign, unless a turn ends.
func (m *Mover) look(ctx context.Context, cell string, endsTurn bool) (none cellmove.State, _ error) {
	store := m.kernel.Engine.FleetStore()
	for {
		sign, err := cellmove.ReadSign(ctx, store, cell)
		if err != nil {
			return none, command.ForOperator(nil, err, false)
		}
		state, refusal, err := command.Operate(ctx, m.kernel, sched.Request, cell, false, func(c *kernel.Call) (cellmove.State, error) { return m.stateOf(c, sign.Value) })
		if err := command.ForOperator(refusal, err, false); err != nil || sign.Revision == 0 && state.Fence.Phase == "" && !endsTurn {
			return state, err
		}
		settled := sign.Value.Settled(state.Fence)
		if endsTurn {
			settled.Turn++
		}
		state.Turn = settled.Turn
		if err := cellmove.SwapSign(ctx, store, cell, sign, settled); !errors.Is(err, record.ErrConflict) {
			return state, command.ForOperator(nil, err, false)
		}
	}
}

// stateOf has the size that the cell had before the call. It shows no arrival while the cell's range is known to be damaged.
func (m *Mover) stateOf(c *kernel.Call, sign cellmove.Sign) (s cellmove.State, err error) {
	if s.Fence, err = c.Fence(); err != nil {
		return s, err
	}
	sign = sign.Settled(s.Fence)
	hasCell := func(span keyspace.Range) bool { return span.Contains(keyspace.HashOf(c.Cell)) }
	if s.Turn = sign.Turn; !slices.ContainsFunc(m.kernel.Engine.Damaged(), hasCell) {
		s.Arrived = sign.Arrived
	}
	if !kernel.IsEmpty(c.View.Info()) {
		s.Bytes = c.View.Info().Bytes
	} else if s.Fence.Phase == "" {
		s.HasPast, err = m.hasPast(c, sign.Standing)
	}
	return s, err
}

// hasPast reports whether an empty cell's history has a state with data, other than those that a move is purging.
func (m *Mover) hasPast(c *kernel.Call, standing cellmove.Standing) (bool, error) {
	history, err := m.kernel.Engine.History(c.Context(), c.Cell)
	if err != nil || len(history.Writers) == 0 {
		return false, command.AboutPast(err)
	}
	since := time.Unix(max(history.Writers[0].First.Unix(), history.Since.Unix()+1, 1), 0)
	steps, err := m.kernel.Engine.Steps(c.Context(), c.Cell, cellops.Point{At: since})
	return slices.ContainsFunc(steps, func(s cellops.Step) bool {
		return s.Existed && !standing.Voids(damage.Age{Second: s.At, Commit: s.From})
	}), command.AboutPast(err)
}
