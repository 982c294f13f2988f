package sluice

import (
	"context"

	"sluice.dev/sluice/internal/node/sockets"
)

// MaxSignalBytes is the size of the largest signal that an app can send.
const MaxSignalBytes = sockets.MaxSignalBytes

// Signal is [Broadcast] for a message that is not saved. It leaves as soon as [App.OnSignal] returns,
// and may pass messages that wait for the store. Anywhere else it fails, since a transaction can know what is unsaved.
//
// A signal may be lost or repeated when its cell moves, and a client that is 64 KiB behind loses the oldest.
// So let each say all that there is to know, such as where a cursor is, and not how far it went.
func Signal(ctx context.Context, message Message) error { return signal(ctx, "", message) }

// SignalTo is [Signal] for one socket.
func SignalTo(ctx context.Context, socket string, message Message) error {
	if socket == "" {
		return ErrNoSocket
	}
	return signal(ctx, socket, message)
}

func signal(ctx context.Context, socket string, message Message) error {
	if err := checkMessage(message, MaxSignalBytes); err != nil {
		return err
	}
	c := call(ctx)
	return c.WhileAppRuns(func() error { return c.Signal(socket, message) })
}
