package sluice

import (
	"context"

	"sluice.dev/sluice/internal/node/app"
)

var (
	// ErrNoCell is the failure of a question to a cell that does not exist. A question never makes a cell.
	ErrNoCell = app.ErrNoCell
	// ErrNoOnAsk is the failure of a question to a cell whose release has no App.OnAsk. Deploy OnAsk one release before the code that asks.
	ErrNoOnAsk = app.ErrNoOnAsk
)

// Ask has [App.OnAsk] called in a cell of the fleet, and returns its answer. That shows every write of the other cell's that was
// answered before the call, and none that is later undone or lost. It never waits for the other cell's handler, so two cells may ask each other.
// A cell that asks itself does not see the writes of its present transaction.
//
// Any of the app's functions may ask, but OnAsk. The payload and the answer may each have [MaxPayloadBytes]. The
// other cell may change as soon as it has answered, so do not keep an answer in a [Memo].
//
// The error is [ErrNoCell], [ErrNoOnAsk], or has the text of OnAsk's. Ask waits up to 20 seconds for a cell that is between nodes. If no
// answer comes, the handler is undone whatever it does next: its client gets 503, and a timer or a letter comes again. A task only gets
// an error. To go on without an answer, give ctx an earlier deadline.
func Ask(ctx context.Context, cell string, payload []byte) (answer []byte, err error) {
	reply, err := host(ctx).Do(ctx, app.Effect{Op: app.Ask, Name: cell, Data: payload})
	return reply.Answer, err
}
