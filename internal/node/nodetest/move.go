package nodetest

import (
	"bytes"
	"context"

	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/launch"
)

// Elsewhere returns another fleet of the same app, with a store of its own.
func (w *World) Elsewhere(adjust ...func(*launch.Limits)) *World {
	other := newWorld(w.T, w.App, w.simulated, adjust)
	other.IDs.Store(1 << 20) // No two requests have one ID, in any cluster.
	return other
}

// MoveEnd is a cellmove.End in a world.
type MoveEnd struct {
	*World
	Name, Cell string
	// Around, if set, makes each call, which it is given the name of.
	Around func(name string, call func(context.Context) error) error
}

func (e MoveEnd) Place() cellmove.Place { return cellmove.Place{Fleet: e.Name, ID: e.Name} }

func (e MoveEnd) call(name string, call func(context.Context) error) error {
	if e.Around == nil {
		return call(e.T.Context())
	}
	return e.Around(name, call)
}

func (e MoveEnd) Do(_ context.Context, o cellmove.Order) (state cellmove.State, _ error) {
	err := e.call(string(o.Step), func(ctx context.Context) (err error) {
		state, err = e.Operator.Mover.Do(ctx, cellmove.Call{Cell: e.Cell, Order: o})
		return err
	})
	return state, err
}

// Look is not seen by Around.
func (e MoveEnd) Look() cellmove.State {
	return Must(e.Operator.Mover.Do(e.T.Context(), cellmove.Call{Cell: e.Cell, Order: cellmove.Order{Step: cellmove.Look}}))
}

// MoveTo returns a move whose command is the test.
func (e MoveEnd) MoveTo(to MoveEnd) cellmove.Move {
	return cellmove.Move{From: e, To: to, Check: func(context.Context) error { return nil }, Carry: func(_ context.Context, copied cellmove.Copy) error {
		var file bytes.Buffer
		err := e.call("send", func(ctx context.Context) error {
			return e.Operator.Mover.Send(ctx, cellmove.Call{Cell: e.Cell, Order: cellmove.Order{Move: copied.Move}}, &file)
		})
		if err != nil {
			return err
		}
		return to.call("take", func(ctx context.Context) error {
			return to.Operator.Mover.Take(ctx, cellmove.Delivery{Cell: to.Cell, Copy: copied}, bytes.NewReader(file.Bytes()))
		})
	}}
}
