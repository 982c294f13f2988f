package admission

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"strings"

	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/logs"
)

// logIfFailed leaves a line for each request that gets a 5xx, or an error of the node's own. A gateway tells of the requests that get no answer.
// Unlike complaints, these lines are never dropped: each may be the one that a user asks about.
// It counts those that the node found invalid.
func (s *Server) logIfFailed(r *link.Request, response *link.Response) {
	if response.Status < http.StatusBadRequest || r.Errand != 0 || r.Socket.Op > link.SocketOpen || response.Header[link.TicketHeader] != nil {
		return
	}
	level, message, own := slog.LevelError, "a request failed", response.Header.Get("Sluice-Error")
	if reply.IsClientError(response.Status) {
		if own == "" {
			return
		}
		s.Counts.UsersInvalid.Add(1)
		level, message = slog.LevelInfo, logs.RefusedByNode
	}
	_, target := request.SplitURI(r)
	path, _, _ := strings.Cut(target, "?")
	attrs := append(r.Cause().AppendAttrs([]slog.Attr{slog.String(logs.CellKey, r.Cell)}),
		slog.String("handler", kernel.Event{Kind: r.Method, Name: path}.String()), slog.Int("status", response.Status))
	if why := cmp.Or(own, reply.Answer{Status: response.Status, Header: response.Header, Body: response.Body}.Said()); why != "" {
		attrs = append(attrs, slog.String("error", why))
	}
	slog.LogAttrs(context.Background(), level, message, attrs...)
}
