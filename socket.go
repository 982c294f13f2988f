package sluice

import (
	"context"
	"errors"
	"fmt"
	"unicode/utf8"

	"sluice.dev/sluice/internal/node"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/sockets"
	"sluice.dev/sluice/internal/protocol/link"
)

// Message is a WebSocket message. Unless it is Binary, its Data is UTF-8.
type Message = struct {
	Data   []byte
	Binary bool
}

const (
	// MaxMessageBytes is the size of the largest message that an app can send. A client's may have 1 MiB.
	MaxMessageBytes = link.MaxOutgoingBytes
	// MaxStateBytes is the size of the largest state of a socket.
	MaxStateBytes = 16 << 10
)

var (
	// ErrNotWebSocket is what [Accept] returns for an ordinary request.
	ErrNotWebSocket = sockets.ErrNotWebSocket
	// ErrNoSocket means that the cell has no such socket, or no longer has it.
	ErrNoSocket = celldb.ErrNoSocket
)

// Accept accepts the request's WebSocket handshake, and returns the socket's name,
// which no other socket has. The handler may use the socket at once, and then
// returns without writing an answer. Answering with an error cancels the socket.
//
// The socket belongs to the cell, not to a goroutine or a node. It stays open
// through rollouts and crashes, and no message is lost or repeated.
func Accept(ctx context.Context) (socket string, err error) {
	return fromTransaction(ctx, node.Call.Accept)
}

// Send queues a message for a socket, and never waits for its client. The message
// leaves once the transaction is saved. It is dropped if the socket has closed.
// A client that lacks 64 MiB of its messages is closed with code 1013. So is one whose oldest has been followed
// by more messages, to any of the cell's sockets, than fit in half of the room that the cell has left.
func Send(ctx context.Context, socket string, message Message) error {
	if socket == "" {
		return ErrNoSocket
	}
	return send(ctx, socket, message)
}

// Subscribe makes a socket get every later [Broadcast] of its cell.
func Subscribe(ctx context.Context, socket string) error {
	return inTransaction(ctx, func(c node.Call) error { return c.DB.Subscribe(socket) })
}

// Broadcast is [Send] to every subscribed socket of the cell. The message is stored
// once, however many they are, and not at all if there is none.
func Broadcast(ctx context.Context, message Message) error { return send(ctx, "", message) }

func send(ctx context.Context, socket string, message Message) error {
	if err := checkMessage(message, MaxMessageBytes); err != nil {
		return err
	}
	return inTransaction(ctx, func(c node.Call) error {
		return c.DB.Send(celldb.Message{Socket: socket, Binary: message.Binary, Data: message.Data})
	})
}

func checkMessage(message Message, limit int) error {
	if len(message.Data) > limit {
		return fmt.Errorf("a message of %d bytes is over the limit of %d", len(message.Data), limit)
	}
	if !message.Binary && !utf8.Valid(message.Data) {
		return errors.New("a text message must be UTF-8")
	}
	return nil
}

// AwaitDrain asks for one call of [App.OnDrain], once the socket's client has been
// sent all that is queued for it. Use it to send a long backlog in parts, at the client's pace.
func AwaitDrain(ctx context.Context, socket string) error {
	return inTransaction(ctx, func(c node.Call) error { return c.DB.SetDrain(socket, true) })
}

// CloseSocket closes a socket after the messages that are queued for it, with a code
// and a reason of up to 123 bytes as in RFC 6455. Closing it again does nothing. The client's later messages
// are dropped, and if the gateway has read any of those, the client gets 1013 in place of 1000.
func CloseSocket(ctx context.Context, socket string, code int, reason string) error {
	switch {
	case socket == "":
		return ErrNoSocket
	case code < 1000 || code > 1003 && code < 1007 || code > 1014 && code < 3000 || code > 4999:
		return fmt.Errorf("%d is not a close code that may be sent", code)
	case len(reason) > 123 || !utf8.ValidString(reason):
		return errors.New("a close reason is up to 123 bytes of UTF-8")
	}
	return inTransaction(ctx, func(c node.Call) error {
		return c.DB.Send(celldb.Message{Socket: socket, Close: int64(code), Data: []byte(reason)})
	})
}

// Sockets lists the cell's open sockets.
func Sockets(ctx context.Context) ([]string, error) {
	all, err := fromTransaction(ctx, func(c node.Call) ([]celldb.Socket, error) { return c.DB.Sockets() })
	var open []string
	for _, socket := range all {
		if socket.Phase == celldb.Open {
			open = append(open, socket.ID)
		}
	}
	return open, err
}

// SocketState returns what [SetSocketState] last stored for a socket.
func SocketState(ctx context.Context, socket string) ([]byte, error) {
	return fromTransaction(ctx, func(c node.Call) ([]byte, error) {
		_, state, err := c.DB.Socket(socket)
		return state, err
	})
}

// SetSocketState keeps up to [MaxStateBytes] with a socket, for as long as it lives.
// A later release will read it, and after a rollback an earlier one.
func SetSocketState(ctx context.Context, socket string, state []byte) error {
	if len(state) > MaxStateBytes {
		return fmt.Errorf("a socket's state of %d bytes is over the limit of %d", len(state), MaxStateBytes)
	}
	return inTransaction(ctx, func(c node.Call) error { return c.DB.SetSocketState(socket, state) })
}
