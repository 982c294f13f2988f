package sluice

import (
	"context"

	"sluice.dev/sluice/internal/node/app"
)

// Message is a WebSocket message. Unless it is Binary, its Data is UTF-8.
type Message = struct {
	Data   []byte
	Binary bool
}

const (
	// MaxMessageBytes is the size of the largest message that an app can send, unless the fleet's limits.message is larger.
	MaxMessageBytes = app.MaxMessageBytes
	// MaxStateBytes is the size of the largest state of a socket.
	MaxStateBytes = app.MaxStateBytes
)

var (
	// ErrNotWebSocket is what [Accept] returns for an ordinary request.
	ErrNotWebSocket = app.ErrNotWebSocket
	// ErrNoSocket means that the cell has no such socket, or no longer has it.
	ErrNoSocket = app.ErrNoSocket
)

// Accept accepts the request's WebSocket handshake, and returns the socket's name,
// which no other socket has. The handler may use the socket at once, and then
// returns without writing an answer. Answering with an error cancels the socket.
//
// The socket belongs to the cell, not to a goroutine or a node. It stays open
// through rollouts and crashes, and no message is lost or repeated.
func Accept(ctx context.Context) (socket string, err error) {
	reply, err := ask(ctx, app.Effect{Op: app.Accept})
	return reply.Socket, err
}

// Send queues a message for a socket, and never waits for its client. The message
// leaves once the transaction is saved. It is dropped if the socket has closed.
// A client that lacks 64 MiB of its messages is closed with code 1013. So is one whose oldest has been followed
// by more messages, to any of the cell's sockets, than fit in half of the room that the cell has left.
func Send(ctx context.Context, socket string, message Message) error {
	return do(ctx, app.Effect{Op: app.Send, Name: socket, Data: message.Data, Binary: message.Binary})
}

// Subscribe makes a socket get every later [Broadcast] of its cell.
func Subscribe(ctx context.Context, socket string) error {
	return do(ctx, app.Effect{Op: app.Subscribe, Name: socket})
}

// Broadcast is [Send] to every subscribed socket of the cell. The message is stored
// once, however many they are, and not at all if there is none.
func Broadcast(ctx context.Context, message Message) error {
	return do(ctx, app.Effect{Op: app.Broadcast, Data: message.Data, Binary: message.Binary})
}

// AwaitDrain asks for one call of [App.OnDrain], once the socket's client has been
// sent all that is queued for it. Use it to send a long backlog in parts, at the client's pace.
func AwaitDrain(ctx context.Context, socket string) error {
	return do(ctx, app.Effect{Op: app.AwaitDrain, Name: socket})
}

// CloseSocket closes a socket after the messages that are queued for it, with a code
// and a reason of up to 123 bytes as in RFC 6455. Closing it again does nothing. The client's later messages
// are dropped, and if the gateway has read any of those, the client gets 1013 in place of 1000.
func CloseSocket(ctx context.Context, socket string, code int, reason string) error {
	return do(ctx, app.Effect{Op: app.CloseSocket, Name: socket, Code: code, Data: []byte(reason)})
}

// Sockets lists the cell's open sockets.
func Sockets(ctx context.Context) ([]string, error) {
	reply, err := ask(ctx, app.Effect{Op: app.Sockets})
	return reply.Sockets, err
}

// SocketState returns what [SetSocketState] last stored for a socket.
func SocketState(ctx context.Context, socket string) ([]byte, error) {
	reply, err := ask(ctx, app.Effect{Op: app.SocketState, Name: socket})
	return reply.State, err
}

// SetSocketState keeps up to [MaxStateBytes] with a socket, for as long as it lives.
// A later release will read it, and after a rollback an earlier one.
func SetSocketState(ctx context.Context, socket string, state []byte) error {
	return do(ctx, app.Effect{Op: app.SetSocketState, Name: socket, Data: state})
}
