package sluice

import (
	"context"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/protocol/sse"
)

// Stream keeps the answer to a request open after its handler returns, and returns the stream's name.
// What the handler writes comes first. Answering with any status but 200 cancels the stream.
//
// A stream is a socket that only sends: the functions for sockets and [App.OnClose] all apply. So it stays
// open through rollouts and crashes, and nothing leaves before it is saved. [CloseSocket] with
// code 1000 ends the answer, and any other end breaks it off.
//
// Unless the handler sets another Content-Type, it is of server-sent events. A text message
// is then one event's data, and [Event] makes others. Any other message is written as it is.
func Stream(ctx context.Context) (stream string, err error) {
	reply, err := ask(ctx, app.Effect{Op: app.Stream})
	return reply.Socket, err
}

// Event is a server-sent event. A browser that reconnects sends the last ID that it saw in Last-Event-ID.
type Event struct {
	// Line breaks and NULs in these two are left out.
	ID, Type string
	Data     string
}

// Message returns the event as a message for a stream.
func (e Event) Message() Message {
	return Message{Data: sse.Event(e.ID, e.Type, e.Data), Binary: true}
}
