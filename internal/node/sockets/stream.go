package sockets

import (
	"errors"

	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/sse"
)

var (
	errNoRequest  = errors.New("only the handler of an ordinary request can begin a stream")
	errCompressed = errors.New("a stream cannot have a Content-Encoding: keep compressing middleware off its route")
)

const errNoRoomInGateway = kernel.Refusal("the gateway has too many sockets and streams for this cell or fleet")

// Stream implements sluice.Stream.
func (hs *Hubs) Stream(c *kernel.Call) (string, error) {
	if c.Request == nil || c.Request.Socket.Op != 0 {
		return "", errNoRequest
	}
	if c.Request.NoStream {
		c.Refuse(errNoRoomInGateway)
		return "", errNoRoomInGateway
	}
	return hs.open(c, c.Request.ID)
}

// asStream makes an answer the beginning of a stream.
func asStream(a reply.Answer) (reply.Answer, error) {
	h := a.Header
	if h["Content-Encoding"] != nil {
		return reply.Answer{}, errCompressed
	}
	for name, value := range map[string]string{"Content-Type": sse.ContentType, "Cache-Control": "no-store", "X-Accel-Buffering": "no"} {
		if h[name] == nil {
			h.Set(name, value)
		}
	}
	h[link.StreamHeader] = []string{"true"}
	return a, nil
}
